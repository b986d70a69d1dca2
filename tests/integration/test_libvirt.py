"""The QEMU and libvirt recipes of docs/block.md, with a Linux guest that writes throughout."""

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
MANUAL = (REPOSITORY / "docs/block.md").read_text()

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


def test_libvirt_resizes_throttles_and_backs_up_the_disk(cluster, session):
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
    recipe = re.search(r"(?s)qemu-system-x86_64 \.\.\.(.*?)```", MANUAL)[1].replace("\\", "")
    arguments = recipe.replace("/run/fhv-nbd/socket", str(gateway.path)).replace("/run/vm1.qmp", str(monitor_path))
    with Guest(cluster.root, SCRIPT, arguments=arguments.split()) as guest:
        wait_for_write(guest.read_output, 16 << 20)
        cluster.run("volume", "resize", "vm1-root", "--size", "64M")
        assert len(cluster.get_volume("vm1-root")["shards"]) > 1
        gateway.kill()
        gateway.start()
        subprocess.run([REFRESH_DISKS, "--qmp", monitor_path], check=True)
        wait_for_write(guest.read_output, 64 << 20)
    failure = subprocess.run([REFRESH_DISKS, "--qmp", monitor_path], capture_output=True, text=True)
    assert failure.returncode == 1 and str(monitor_path) in failure.stderr
