"""A local cluster, gateways and QEMU guests for the reproduction scripts.

run_script executes a scenario in private network, mount and PID namespaces, which requires root.
Exit status: 1 if the scenario returns True (the bug shows), 0 if it returns False, 2 on a harness error.

FHV_BINARY is the program. The guest kernel is cached as in tests/harness/guest.py.
"""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

MIB = 1 << 20
KERNEL_PACKAGE = "linux-image-cloud-amd64"
KERNEL_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "fhv" / KERNEL_PACKAGE
BASE_MODULES = ("virtio_pci", "virtio_blk", "virtio_net", "crc32c_generic")
# The options of docs/nfs.md. BusyBox passes them to the kernel, which also needs `addr`.
NFS_OPTIONS = "vers=3,proto=tcp,port=2049,mountport=2049,mountproto=tcp,nolock,addr=10.0.2.2"
INIT_PROLOGUE = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /proc /sys /mnt /tmp
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
for module in /modules/*; do insmod "$module"; done
ip link set lo up
ip link set eth0 up 2>/dev/null && ip address add 10.0.2.15/24 dev eth0
"""
COMMAND_LOOP = """#!/bin/sh
dmesg -n 1
stty -echo
echo "@status 0 0@"
while read -r index command; do eval "$command" </dev/null 2>&1; echo "@status $index $?@"; done
"""


def log_message(text):
    print(f"{time.strftime('%H:%M:%S')} {text}\n", end="", flush=True)


def wait_until(predicate, description, timeout=30):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not occur within {timeout} s")
        time.sleep(0.05)
    return result


def run_program(*arguments, check=True, timeout=120, **options):
    if "input" not in options:
        options["stdin"] = subprocess.DEVNULL
    result = subprocess.run(
        list(map(str, arguments)), text=True, errors="replace", capture_output=True, timeout=timeout, **options
    )
    if check and result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result


class Server:
    """An fhv gateway or mount, which prints one line when it serves."""

    def __init__(self, cluster, arguments):
        self.cluster, self.arguments = cluster, list(map(str, arguments))
        self.start_process()

    def start_process(self):
        log_path = self.cluster.directory / "logs/servers.log"
        with log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                [self.cluster.binary, *self.arguments],
                env=self.cluster.environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log_file,
            )
        if not self.process.stdout.readline():
            raise RuntimeError(f"fhv {self.arguments} did not start: {log_path.read_text()[-1000:]}")

    def stop_process(self, is_crash=False):
        self.process.kill() if is_crash else self.process.terminate()
        self.process.wait()

    def restart_process(self, is_crash=False):
        self.stop_process(is_crash)
        self.start_process()


class Cluster:
    def __init__(self, root_directory):
        self.binary = os.path.abspath(os.environ["FHV_BINARY"])
        self.root_directory = Path(root_directory)
        self.directory = self.root_directory / "cluster"
        self.environment = {**os.environ, "FHV_CLUSTER": str(self.directory)}

    def run_command(self, *arguments, **options):
        return run_program(self.binary, *arguments, env=self.environment, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def start_nodes(self, node_count, *arguments):
        self.run_command("cluster", "up", "--nodes", node_count, *arguments)

    def start_node(self, name, *arguments):
        """Runs a stopped node with further options, and returns its process."""
        process = subprocess.Popen(
            [
                self.binary,
                "node",
                "run",
                "--name",
                name,
                "--data-directory",
                self.directory / "data" / name,
                *arguments,
            ],
            env=self.environment,
            stderr=subprocess.DEVNULL,
        )
        wait_until(
            lambda: re.search(rf"(?m)^{name} .* active", self.run_command("node", "list").stdout),
            f"the start of {name}",
        )
        return process

    def start_server(self, *arguments):
        return Server(self, arguments)

    def mount_tree(self, name):
        mountpoint = Path(tempfile.mkdtemp(prefix="mount-", dir=self.root_directory))
        self.last_mount = self.start_server("mount", name, mountpoint, "--retry-timeout", "60s")
        return mountpoint

    def get_volume(self, name):
        return next(volume for volume in self.run_json("scan", check=False)["volumes"] if volume["name"] == name)

    def get_node_pid(self, name):
        return next(node["pid"] for node in self.run_json("cluster", "ps")["nodes"] if node["name"] == name)


def fetch_kernel():
    if KERNEL_DIRECTORY.exists():
        return
    KERNEL_DIRECTORY.parent.mkdir(parents=True, exist_ok=True)
    package = re.search(r"linux-image-\d\S+", run_program("apt-cache", "depends", KERNEL_PACKAGE).stdout)[0]
    with tempfile.TemporaryDirectory(dir=KERNEL_DIRECTORY.parent) as directory:
        run_program("apt-get", "download", package, cwd=directory)
        run_program("dpkg-deb", "-x", *Path(directory).glob("*.deb"), "root", cwd=directory)
        Path(directory, "root").rename(KERNEL_DIRECTORY)


def get_kernel_image():
    return next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*"))


def resolve_modules(names):
    """Returns the files of `names` and of their dependencies in load order."""
    files = {path.stem.replace("-", "_"): path for path in KERNEL_DIRECTORY.rglob("*.ko")}
    ordered = []

    def add_module(name):
        path = files.get(name.replace("-", "_"))
        if path and path not in ordered:
            for dependency in re.search(rb"\0depends=([^\0]*)", path.read_bytes())[1].decode().split(","):
                add_module(dependency)
            ordered.append(path)

    for name in names:
        add_module(name)
    return ordered


def build_initramfs(directory, modules=(), files=None, init_command="exec /command-loop"):
    """`files` maps guest paths to their contents as bytes."""
    root = directory / "root"
    contents = {
        "init": (INIT_PROLOGUE + init_command + "\n").encode(),
        "command-loop": COMMAND_LOOP.encode(),
        "bin/busybox": Path(shutil.which("busybox")).read_bytes(),
        **{str(name).lstrip("/"): content for name, content in (files or {}).items()},
        **{
            f"modules/{index:02}-{path.name}": path.read_bytes()
            for index, path in enumerate(resolve_modules([*BASE_MODULES, *modules]))
        },
    }
    for name, content in contents.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content)
        (root / name).chmod(0o755 if content.startswith((b"#!", b"\x7fELF")) else 0o644)
    run_program("sh", "-c", "find . | cpio --quiet --create --format=newc --owner=0:0 > ../initramfs", cwd=root)
    shutil.rmtree(root)
    return directory / "initramfs"


class Console:
    """Runs one-line shell commands in a guest whose serial port is the Unix socket `path`."""

    def __init__(self, path):
        self.path, self.output, self.command_index = path, "", 0
        self.connect_socket()

    def connect_socket(self):
        self.connection = socket.socket(socket.AF_UNIX)
        wait_until(lambda: self.connection.connect_ex(str(self.path)) == 0, f"a connection to {self.path}")

    def start_command(self, command):
        self.command_index += 1
        self.connection.sendall(f"{self.command_index} {command}\n".encode())

    def finish_command(self, timeout=150):
        """Returns the exit status and the output of the last command, or of the boot."""
        deadline = time.monotonic() + timeout
        while not (match := re.search(rf"@status {self.command_index} (\d+)@", self.output)):
            self.connection.settimeout(max(deadline - time.monotonic(), 0.01))
            try:
                data = self.connection.recv(65536)
            except TimeoutError:
                raise TimeoutError(f"no exit status from the guest within {timeout} s: {self.output[-3000:]}") from None
            if not data:
                raise RuntimeError(f"the guest exited: {self.output[-3000:]}")
            self.output += data.decode(errors="replace").replace("\r", "")
        output, self.output = self.output[: match.start()], self.output[match.end() :]
        return int(match[1]), output.strip()

    def try_command(self, command, timeout=150):
        self.start_command(command)
        return self.finish_command(timeout)

    def run_command(self, command, timeout=150):
        status, output = self.try_command(command, timeout)
        if status != 0:
            raise RuntimeError(f"{command!r} exited with {status} in the guest: {output}")
        return output


class Guest(Console):
    """Debian's kernel with BusyBox, under software emulation. 10.0.2.2 is the host's loopback address."""

    def __init__(self, cluster, arguments=(), memory_mib=384, **initramfs_options):
        directory = Path(tempfile.mkdtemp(prefix="guest-", dir=cluster.root_directory))
        self.process = subprocess.Popen(
            [
                "qemu-system-x86_64",
                "-accel",
                "tcg",
                "-cpu",
                "Nehalem",
                "-m",
                str(memory_mib),
                "-nodefaults",
                "-no-reboot",
                "-display",
                "none",
                "-serial",
                f"unix:{directory}/console,server=on",
                "-kernel",
                get_kernel_image(),
                "-initrd",
                build_initramfs(directory, **initramfs_options),
                "-append",
                "console=ttyS0 quiet panic=-1 no_timer_check mitigations=off",
                "-nic",
                "user,model=virtio-net-pci,ipv6=off",
                *arguments,
            ],
            stdin=subprocess.DEVNULL,
            stderr=(directory / "qemu.log").open("wb"),
        )
        super().__init__(directory / "console")
        self.finish_command()


def run_script(run_scenario, needs_guest=True):
    """Calls run_scenario(cluster, is_control) and exits."""
    try:
        root_directory = os.environ.get("FHV_SCENARIO_DIRECTORY")
        if root_directory is None:
            if needs_guest:
                fetch_kernel()
            root_directory = tempfile.mkdtemp(prefix="fhv-")
            os.chmod(root_directory, 0o755)
            try:
                # The shell is process 1 of the namespace, and reaps the nodes that a scenario kills.
                status = subprocess.run(
                    [
                        "unshare",
                        "--net",
                        "--mount",
                        "--pid",
                        "--fork",
                        "--kill-child",
                        "--mount-proc",
                        "bash",
                        "-c",
                        'ip link set lo up && "$@"; exit $?',
                        "bash",
                        sys.executable,
                        "-B",
                        *sys.argv,
                    ],
                    env={**os.environ, "FHV_SCENARIO_DIRECTORY": root_directory},
                ).returncode
            finally:
                shutil.rmtree(root_directory, ignore_errors=True)
            status = {10: 0, 11: 1}.get(status, 2)
        else:
            has_bug = run_scenario(Cluster(root_directory), "--control" in sys.argv)
            log_message("RESULT: the bug shows" if has_bug else "RESULT: the bug does not show")
            status = 11 if has_bug else 10
    except Exception:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    os._exit(status)


class Proxy:
    """Forwards TCP connections from 127.0.0.1:`port` to `target`. It discards replies if `drops_replies`."""

    def __init__(self, port, target):
        self.target, self.drops_replies = target, False
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(self.target)
            except OSError:
                time.sleep(1)  # Limits the client's reconnection rate.
                client.close()
                continue
            for arguments in ((client, server, False), (server, client, True)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_data, args=arguments, daemon=True).start()

    def forward_data(self, source, destination, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                if not (is_reply and self.drops_replies):
                    destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
