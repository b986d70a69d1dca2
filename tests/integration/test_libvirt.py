"""The QEMU and libvirt recipes of docs/reference/block.md, with a Linux guest that writes throughout."""

import os
import pwd
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import REPOSITORY, wait_until
from harness.gateway import Server
from harness.guest import Guest, build_initramfs, fetch_kernel

REFRESH_DISKS = REPOSITORY / "packaging/libvirt/fhv-refresh-disks"
MANUAL = (REPOSITORY / "docs/reference/block.md").read_text()

# Writes the round's number to the disk's last block, whatever the size, and reads it back.
SCRIPT = """
round=0
while true; do
  round=$((round + 1))
  size=$(blockdev --getsize64 /dev/vda)
  yes $round | head -c 4096 > /tmp/block
  dd if=/tmp/block of=/dev/vda bs=4096 seek=$((size / 4096 - 1)) oflag=direct conv=notrunc status=none
  dd if=/dev/vda bs=4096 skip=$((size / 4096 - 1)) count=1 iflag=direct status=none | cmp - /tmp/block
  echo "wrote at the end of $size bytes"
done
"""


class UnixGateway(Server):
    def __init__(self, cluster, path):
        self.path = path
        arguments = ["gateway", "nbd", "--listen", f"unix:{path}", "--retry-timeout", "60s", "--exclusive", "host17"]
        super().__init__(cluster, "nbd-unix", arguments)

    def is_ready(self):
        if subprocess.run(["nbdinfo", "--list", f"nbd+unix://?socket={self.path}"], capture_output=True).returncode:
            return False
        self.path.chmod(0o666)
        return True


class Session:
    """A libvirtd of an unprivileged user, with all its files in `directory`."""

    def __init__(self, directory):
        self.directory = directory
        self.user = pwd.getpwnam("nobody") if os.geteuid() == 0 else pwd.getpwuid(os.geteuid())
        os.chown(directory, self.user.pw_uid, self.user.pw_gid)
        self.environment = {"PATH": os.environ["PATH"], "LIBVIRT_DEFAULT_URI": "qemu:///session",
                            "LIBVIRT_AUTOSTART": "0",
                            **{name: str(directory) for name in ("HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME",
                                                                 "XDG_CACHE_HOME")}}
        self.prefix = [] if os.geteuid() != 0 else [
            "setpriv", f"--reuid={self.user.pw_uid}", f"--regid={self.user.pw_gid}", "--clear-groups"]
        self.run("mkdir", "libvirt")
        (directory / "libvirt/qemu.conf").write_text('stdio_handler = "file"\nmax_core = 0\n')
        self.daemon = subprocess.Popen([*self.prefix, "/usr/sbin/libvirtd"], env=self.environment, cwd=directory)
        wait_until((directory / "libvirt/libvirt-sock").exists, "libvirtd")

    def run(self, *command, check=True):
        result = subprocess.run([*self.prefix, *map(str, command)], env=self.environment, cwd=self.directory,
                                capture_output=True, text=True, timeout=120)
        assert not check or result.returncode == 0, result.stderr
        return result

    def close(self):
        for pid_file in self.directory.glob("libvirt/qemu/run/vm1.pid"):
            os.kill(int(pid_file.read_text()), signal.SIGKILL)
        self.daemon.terminate()
        self.daemon.wait()


@pytest.fixture
def session():
    with tempfile.TemporaryDirectory(prefix="fhv-libvirt-") as directory:
        session = Session(Path(directory))
        yield session
        session.close()


def wait_for_write(read_output, size):
    offset = len(read_output())

    def has_written():
        assert "guest script exited" not in read_output(), read_output()[-2000:]
        return read_output()[offset:].count(f"the end of {size} bytes") > 1

    wait_until(has_written, f"the guest to write at the end of {size} bytes", 300)


def prepare_domain(cluster, session):
    """Creates the volume vm1-root and the file vm1.xml. Returns the gateway and the <disk> element."""
    cluster.create_volume("vm1-root", size="16M")
    directory = session.directory
    gateway = UnixGateway(cluster, directory / "socket").start()
    kernel_directory = fetch_kernel()
    shutil.copy(next(kernel_directory.glob("boot/vmlinuz-*")), directory / "kernel")
    shutil.copy(REFRESH_DISKS, directory)
    disk = re.search(r"(?s)<disk .*?</disk>", MANUAL)[0].replace("/run/fhv-nbd/socket", str(gateway.path))
    (directory / "vm1.xml").write_text(f"""
        <domain type='qemu'>
          <name>vm1</name><memory unit='MiB'>256</memory><features><acpi/></features>
          <os>
            <type>hvm</type><kernel>{directory}/kernel</kernel>
            <initrd>{build_initramfs(directory, kernel_directory, SCRIPT, (), {})}</initrd>
            <cmdline>console=ttyS0 quiet panic=-1 no_timer_check</cmdline>
          </os>
          <devices>{disk}<serial type='file'><source path='{directory}/console'/></serial></devices>
        </domain>""")
    return gateway, disk


def list_conversion_scripts(heading):
    section = (REPOSITORY / "docs/reference/shards.md").read_text().split(f"\n### {heading}\n")[1].split("\n##")[0]
    return re.findall(r"(?s)```sh\n(.*?)```", section)


def get_qemu_arguments(gateway, monitor_path):
    recipe = re.search(r"(?s)qemu-system-x86_64 \.\.\.(.*?)```", MANUAL)[1].replace("\\", "")
    return recipe.replace("/run/fhv-nbd/socket", str(gateway.path)).replace("/run/vm1.qmp", str(monitor_path)).split()


def test_libvirt_resizes_throttles_and_backs_up_the_disk(cluster, session):
    directory = session.directory
    gateway, _ = prepare_domain(cluster, session)
    session.run("virsh", "create", "vm1.xml")
    read_output = (directory / "console").read_text
    wait_for_write(read_output, 16 << 20)
    if "<reconnect" not in session.run("virsh", "dumpxml", "vm1").stdout:
        gateway.kill()
        wait_until(lambda: "paused" in session.run("virsh", "domstate", "vm1").stdout, "the guest to pause")
        gateway.start()
        output_length = len(read_output())

        def resume_guest():
            """The request that makes QEMU reconnect can itself fail, and pause the guest again."""
            session.run("virsh", "resume", "vm1", check=False)
            return len(read_output()) > output_length + 100

        wait_until(resume_guest, "the guest to resume")
        wait_for_write(read_output, 16 << 20)
        session.run("./fhv-refresh-disks", "vm1")

    gateway.kill()
    gateway.start()
    wait_for_write(read_output, 16 << 20)
    session.run("virsh", "blkdeviotune", "vm1", "vda", "--total-iops-sec", "500")
    assert re.search(r"total_iops_sec\s*: 500", session.run("virsh", "blkdeviotune", "vm1", "vda").stdout)

    cluster.run("volume", "resize", "vm1-root", "--size", "48M")
    assert "Cannot grow NBD nodes" in session.run("virsh", "blockresize", "vm1", "vda", "48M", check=False).stderr
    assert session.run("./fhv-refresh-disks", "vm1").stdout == f"vm1-root: {48 << 20} bytes\n"
    wait_for_write(read_output, 48 << 20)
    session.run("virsh", "blockresize", "vm1", "vda", "48M")
    assert re.search(rf"Capacity:\s+{48 << 20}", session.run("virsh", "domblkinfo", "vm1", "vda").stdout)

    (directory / "backup.xml").write_text(f"""
        <domainbackup><disks>
          <disk name='vda' type='file'><target file='{directory}/backup.raw'/><driver type='raw'/></disk>
        </disks></domainbackup>""")
    session.run("virsh", "backup-begin", "vm1", "backup.xml")
    wait_until(lambda: "Completed" in session.run("virsh", "domjobinfo", "vm1", "--completed").stdout, "the backup")
    backup = (directory / "backup.raw").read_bytes()
    assert len(backup) == 48 << 20
    assert all(re.match(rb"(\d+\n)\1+", backup[end - 4096:end]) for end in (16 << 20, 48 << 20))
    wait_for_write(read_output, 48 << 20)


def test_resize_that_adds_shards_reaches_a_guest_without_libvirt(cluster):
    cluster.run("volume", "create", "vm1-root", "--kind", "block", "--size", "16M", "--shard-size", "8M")
    gateway = UnixGateway(cluster, cluster.root / "socket").start()
    monitor_path = cluster.root / "qmp"
    with Guest(cluster.root, SCRIPT, arguments=get_qemu_arguments(gateway, monitor_path)) as guest:
        wait_for_write(guest.read_output, 16 << 20)
        cluster.run("volume", "resize", "vm1-root", "--size", "64M")
        assert len(cluster.get_volume("vm1-root")["shards"]) > 1
        gateway.kill()
        gateway.start()
        subprocess.run([REFRESH_DISKS, "--qmp", monitor_path], check=True)
        wait_for_write(guest.read_output, 64 << 20)
    failure = subprocess.run([REFRESH_DISKS, "--qmp", monitor_path], capture_output=True, text=True)
    assert failure.returncode == 1 and str(monitor_path) in failure.stderr


def test_conversion_with_libvirt_updates_the_definition_that_a_migration_uses(cluster, session):
    _, disk = prepare_domain(cluster, session)
    session.run("virsh", "define", "vm1.xml")
    session.run("virsh", "start", "vm1")
    read_output = (session.directory / "console").read_text
    wait_for_write(read_output, 16 << 20)
    cluster.run("volume", "create", "vm1-root-2", "--kind", "block", "--size", "16M", "--shard-size", "4M")
    (session.directory / "disk.xml").write_text(disk.replace("vm1-root", "vm1-root-2"))
    # The session's user has no credential, so the test runs the fhv command that the script reaches.
    script = 'fhv() { echo "$@"; }; PATH=$PWD:$PATH\n' + list_conversion_scripts("With libvirt")[0]
    cluster.run(*session.run("bash", "-c", script).stdout.splitlines()[-1].split())
    assert cluster.get_volume("vm1-root") is None
    for option in "--migratable", "--inactive":
        assert re.findall(r"vm1-root[^']*", session.run("virsh", "dumpxml", "vm1", option).stdout) == ["vm1-root-2"]
    wait_for_write(read_output, 16 << 20)


def test_disk_that_was_converted_without_libvirt_grows(cluster):
    cluster.create_volume("vm1-root", size="16M")
    cluster.run("volume", "create", "vm1-root-2", "--kind", "block", "--size", "16M", "--shard-size", "4M")
    gateway = UnixGateway(cluster, cluster.root / "socket").start()
    monitor_path = cluster.root / "qmp"
    script = "".join(list_conversion_scripts("Without libvirt"))
    script = script.replace("/run/fhv-nbd/socket", str(gateway.path)).replace("/run/vm1.qmp", str(monitor_path))

    def run_request(command):
        output = subprocess.check_output(["bash", "-c", f"{script.splitlines()[0]}\n{command}"], text=True)
        assert output.count('"return"') == 2, output
        return output

    with Guest(cluster.root, SCRIPT, arguments=get_qemu_arguments(gateway, monitor_path)) as guest:
        wait_for_write(guest.read_output, 16 << 20)
        job_query = """qmp '{"execute": "query-block-jobs"}'"""
        for command in re.findall(r"(?ms)^qmp '.*?'", script):
            run_request(command)
            if command == job_query:
                wait_until(lambda: '"ready": true' in run_request(job_query), "the mirror job to be ready")
            elif "block-job-complete" in command:
                wait_until(lambda: '"return": []' in run_request(job_query), "the end of the mirror job")
        cluster.run("volume", "delete", "vm1-root")
        cluster.run("volume", "resize", "vm1-root-2", "--size", "32M")
        subprocess.run([REFRESH_DISKS, "--qmp", monitor_path], check=True)
        wait_for_write(guest.read_output, 32 << 20)
