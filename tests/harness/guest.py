"""A QEMU guest under software emulation: Debian's kernel and a BusyBox initramfs that runs one shell script.

The guest's network is QEMU's user mode, in which HOST_ADDRESS is the host's loopback address.
"""

import fcntl
import lzma
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.environment import wait_until

HOST_ADDRESS = "10.0.2.2"
KERNEL_PACKAGE = "linux-image-cloud-amd64"
RECENT_KERNEL_PACKAGE = "linux-image-6.12-cloud-amd64"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "fhv"
BASE_MODULES = ("virtio_pci", "virtio_blk", "virtio_net", "crc32c_generic")
EXIT_PATTERN = re.compile(r"^guest script exited with (\d+)", re.MULTILINE)

INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /proc /sys /mnt /tmp
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
for module in /modules/*; do insmod "$module"; done
ip link set lo up
ip link set eth0 up 2>/dev/null && ip address add 10.0.2.15/24 dev eth0
sh -e /script
echo "
guest script exited with $?"
poweroff -f
"""


def fetch_package(name, resolve_name=str):
    """Returns the directory of an unpacked Debian package. It is downloaded once, and not installed on the host."""
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    package_directory = CACHE_DIRECTORY / name
    with (CACHE_DIRECTORY / "kernel.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not package_directory.exists():
            with tempfile.TemporaryDirectory(dir=CACHE_DIRECTORY) as directory:
                subprocess.run(["apt-get", "download", resolve_name(name)], cwd=directory, check=True)
                subprocess.run(["dpkg-deb", "-x", *Path(directory).glob("*.deb"), "root"], cwd=directory, check=True)
                Path(directory, "root").rename(package_directory)
    return package_directory


def fetch_kernel():
    def resolve_name(name):
        return re.search(r"linux-image-\d\S+", subprocess.check_output(["apt-cache", "depends", name], text=True))[0]

    return fetch_package(KERNEL_PACKAGE, resolve_name)


def fetch_recent_kernel():
    def resolve_name(name):
        dependencies = subprocess.check_output(["apt-cache", "depends", name], text=True)
        return re.search(r"Depends: (linux-image-\S+)", dependencies)[1]

    return fetch_package(RECENT_KERNEL_PACKAGE, resolve_name)


def read_module(path):
    return lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()


def resolve_modules(kernel_directory, names):
    """Returns the files of `names` and of their dependencies in load order. Built-in modules have no file."""
    files = {path.name.split(".")[0].replace("-", "_"): path for path in kernel_directory.rglob("*.ko*")}
    ordered = []

    def add_module(name):
        path = files.get(name.replace("-", "_"))
        if path and path not in ordered:
            for dependency in re.search(rb"\0depends=([^\0]*)", read_module(path))[1].decode().split(","):
                add_module(dependency)
            ordered.append(path)

    for name in names:
        add_module(name)
    return ordered


def build_initramfs(directory, kernel_directory, script, modules, files):
    root = directory / "root"
    contents = {"init": INIT_SCRIPT.encode(), "script": script.encode(),
                "bin/busybox": Path(shutil.which("busybox")).read_bytes(),
                **{name.lstrip("/"): Path(source).read_bytes() for name, source in files.items()},
                **{f"modules/{index:02}-{path.stem}": read_module(path)
                   for index, path in enumerate(resolve_modules(kernel_directory, [*BASE_MODULES, *modules]))}}
    for name, content in contents.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content)
        (root / name).chmod(0o755)
    subprocess.run("find . | cpio --quiet --create --format=newc --owner=0:0 > ../initramfs", shell=True, cwd=root,
                   check=True)
    return directory / "initramfs"


def format_nbd_drive(gateway, export_name):
    return (f"driver=raw,file.driver=nbd,file.server.type=inet,file.server.host={gateway.host},"
            f"file.server.port={gateway.port},file.export={export_name},file.reconnect-delay=120,discard=unmap,"
            "werror=report,rerror=report")


def format_shared_memory_arguments(size_mib):
    """For vhost-user devices, whose back ends map the guest's memory."""
    return ["-m", str(size_mib), "-object", f"memory-backend-memfd,id=memory,size={size_mib}M,share=on",
            "-numa", "node,memdev=memory"]


class Guest:
    """Boots at construction, runs `script` with `sh -e`, and powers off. Use it as a context manager.

    `directory` holds its files. `drives` are values of QEMU's -drive option, and become /dev/vda, /dev/vdb and so on.
    `modules` are further kernel modules, such as "nfsv3". `files` maps guest paths to host files, such as static
    programs. The script's standard input and output are the console: see send_line and wait_for_output. `arguments`
    are further options of QEMU. Each of `forwarded_ports` leads from the host's loopback address to the guest.
    """

    def __init__(self, directory, script, *, drives=(), modules=(), files=None, has_network=False, arguments=(),
                 forwarded_ports=(), kernel_directory=None):
        kernel_directory = kernel_directory or fetch_kernel()
        directory = Path(tempfile.mkdtemp(prefix="guest-", dir=directory))
        self.console_file = directory / "console.log"
        network = "user,model=virtio-net-pci,ipv6=off" + "".join(
            f",hostfwd=tcp:127.0.0.1:{port}-:{port}" for port in forwarded_ports)
        # With a thread for each CPU, a guest can panic when its kernel patches code that another CPU executes.
        accelerator = "tcg,thread=single" if "-smp" in arguments else "tcg"
        command = ["qemu-system-x86_64", "-accel", accelerator, "-m", "512", "-nodefaults", "-no-reboot",
                   "-display", "none", "-serial", "stdio", "-kernel", next(kernel_directory.glob("boot/vmlinuz-*")),
                   "-initrd", build_initramfs(directory, kernel_directory, script, modules, files or {}),
                   "-append", "console=ttyS0 quiet panic=-1 no_timer_check",
                   "-nic", network if has_network else "none", *arguments]
        for drive in drives:
            command += ["-drive", f"{drive},if=virtio"]
        with self.console_file.open("wb") as console:
            self.process = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command], stdin=subprocess.PIPE,
                                            stdout=console, stderr=console, bufsize=0)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        print(self.read_output()[-4000:])

    def read_output(self):
        return self.console_file.read_text(errors="replace")

    def send_line(self, line):
        self.process.stdin.write(f"{line}\n".encode())

    def wait_for_output(self, text, timeout=300):
        def has_output():
            is_running = self.process.poll() is None
            is_found = text in self.read_output()
            assert is_found or is_running, f"the guest exited before it printed {text!r}"
            return is_found

        wait_until(has_output, f"the guest to print {text!r}", timeout)

    def wait_for_success(self, timeout=300):
        """Returns the console output once the script has exited with status 0."""
        self.process.wait(timeout)
        output = self.read_output()
        match = EXIT_PATTERN.search(output)
        assert match and match[1] == "0", f"the guest script failed:\n{output[-4000:]}"
        return output
