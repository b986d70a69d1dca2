"""Debian 12 machines with systemd, under QEMU's software emulation. Building their image needs root.

Each is controlled through SSH on a loopback port. Two machines share a private link, and neither has a route out.
"""

import fcntl
import hashlib
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.environment import reserve_port, wait_until
from harness.guest import CACHE_DIRECTORY, KERNEL_PACKAGE

PACKAGES = (f"{KERNEL_PACKAGE},systemd-sysv,udev,dbus,kmod,iproute2,sudo,openssh-server,rsync,rclone,e2fsprogs,"
            "apparmor,libvirt-daemon-system,libvirt-clients,qemu-system-x86,qemu-utils,nfs-common,jq,man-db,python3")
SSH_OPTIONS = "StrictHostKeyChecking no\nUserKnownHostsFile /dev/null\nLogLevel error\nBatchMode yes\n"
CONFIGURE_SCRIPT = """
ssh-keygen -q -t ed25519 -N '' -f key
install -D -m 600 key root/root/.ssh/id_ed25519
cp key.pub root/root/.ssh/authorized_keys
cp ssh_config root/root/.ssh/config
configure_network() {
  printf '[Match]\\nMACAddress=52:54:00:00:%s\\n[Network]\\nAddress=%s/24\\n' $2 $3 >root/etc/systemd/network/$1.network
}
configure_network ssh 00:01 10.0.2.15
configure_network storage 01:01 10.1.0.1
configure_network hv17 01:02 10.1.0.2
printf '127.0.0.1 localhost\\n10.1.0.1 storage\\n10.1.0.2 hv17\\n' >root/etc/hosts
rm -f root/etc/hostname root/etc/resolv.conf
chroot root systemctl enable systemd-networkd
cp root/boot/vmlinuz-* kernel
cp root/boot/initrd.img-* initramfs
mkfs.ext4 -q -d root disk 6G
rm -r root
"""
HOST_NAMES = ("storage", "hv17")


def build_image():
    """Returns a directory with a disk, a kernel and an SSH key. It is built once, from this machine's APT sources."""
    digest = hashlib.sha256((PACKAGES + CONFIGURE_SCRIPT).encode()).hexdigest()
    image_directory = CACHE_DIRECTORY / f"debian-{digest[:12]}"
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (CACHE_DIRECTORY / "debian.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not image_directory.exists():
            sources = [path for pattern in ("sources.list", "sources.list.d/debian.sources")
                       for path in Path("/etc/apt").glob(pattern)]
            directory = Path(tempfile.mkdtemp(dir=CACHE_DIRECTORY))
            subprocess.run(["mmdebstrap", "--quiet", "--variant=minbase", f"--include={PACKAGES}", "bookworm",
                            directory / "root", *sources], check=True)
            (directory / "ssh_config").write_text(SSH_OPTIONS)
            subprocess.run(["sh", "-ec", CONFIGURE_SCRIPT], cwd=directory, check=True)
            directory.rename(image_directory)
    return image_directory


class DebianHost:
    """Boots one of HOST_NAMES, with an empty /dev/vdb. The first must be created first. Use it as a context manager."""

    def __init__(self, name, directory):
        self.image_directory = build_image()
        self.port = reserve_port()
        index = HOST_NAMES.index(name) + 1
        root_disk, data_disk, link = directory / f"{name}.qcow2", directory / f"{name}-data", directory / "link"
        subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", self.image_directory / "disk",
                        root_disk], check=True)
        with data_disk.open("wb") as file:
            file.truncate(4 << 30)
        self.process = subprocess.Popen([
            "setpriv", "--pdeathsig", "KILL", shutil.which("qemu-system-x86_64"), "-accel", "tcg", "-smp", "2",
            "-m", "2048", "-nodefaults", "-display", "none", "-serial", f"file:{directory}/{name}.log",
            "-kernel", self.image_directory / "kernel", "-initrd", self.image_directory / "initramfs",
            "-append", f"root=/dev/vda rw console=ttyS0 no_timer_check systemd.hostname={name}",
            "-drive", f"file={root_disk},if=virtio,cache=unsafe",
            "-drive", f"file={data_disk},if=virtio,format=raw,cache=unsafe", "-device", "virtio-rng-pci",
            "-netdev", f"user,id=ssh,restrict=on,hostfwd=tcp:127.0.0.1:{self.port}-10.0.2.15:22",
            "-device", "virtio-net-pci,netdev=ssh,mac=52:54:00:00:00:01",
            "-netdev", f"stream,id=link,server={'on' if index == 1 else 'off'},addr.type=unix,addr.path={link}",
            "-device", f"virtio-net-pci,netdev=link,mac=52:54:00:00:01:0{index}"], stdin=subprocess.DEVNULL)
        wait_until(link.exists, "QEMU's socket")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def run_ssh(self, command, **options):
        return subprocess.run(["ssh", "-F", self.image_directory / "ssh_config", "-i", self.image_directory / "key",
                               "-o", "ConnectTimeout=20", "-p", str(self.port), "root@127.0.0.1", command], **options)

    def is_successful(self, command):
        return self.run_ssh(command, capture_output=True, stdin=subprocess.DEVNULL).returncode == 0

    def wait_for_success(self, command, timeout=600):
        wait_until(lambda: self.is_successful(command), repr(command), timeout, interval=2)

    def copy_file(self, source, destination):
        with open(source, "rb") as file:
            self.run_ssh(f"cat >{destination}", stdin=file, check=True)

    def run_script(self, script):
        """Runs `script` with bash as root, fails at its first error, and returns its standard output."""
        result = self.run_ssh('bash --norc -euxo pipefail -c "$(cat)"', input=script, text=True,
                              stdout=subprocess.PIPE)
        print(result.stdout)
        assert result.returncode == 0, f"exit status {result.returncode} from:\n{script}"
        return result.stdout
