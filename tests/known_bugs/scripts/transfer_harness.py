"""A cluster of separate fhv processes in private network, mount and PID namespaces. Needs root."""
import errno
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback

import nbd

KIB, MIB = 1 << 10, 1 << 20
BINARY = os.environ.get("FHV_BINARY", "")
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


def log_message(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, flush=True)


def wait_until(predicate, timeout, description=None):
    """Returns the first true result. At the timeout, raises if `description` is set and otherwise returns None."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.2)
    if description:
        raise TimeoutError(f"timeout of {timeout} s while waiting for {description}")
    return None


class Cluster:
    def __init__(self, directory, node_count, node_options=(), has_orchestrator=True, retry_timeout="30s"):
        self.directory = directory
        self.environment = dict(os.environ, FHV_CLUSTER=f"{directory}/cluster")
        self.node_names = [f"n{index}" for index in range(node_count)]
        self.node_options = {name: list(node_options) for name in self.node_names}
        self.orchestrator_options = [] if has_orchestrator else None
        self.retry_timeout = retry_timeout
        self.command_prefixes = {}
        self.processes = {}
        os.makedirs(f"{directory}/data", exist_ok=True)
        self.run_command("cluster", "init", "--orchestrator-address", "127.0.0.1:7400")
        for index, name in enumerate(self.node_names):
            self.run_command("cluster", "add-node", name, "--address", f"127.0.0.1:{7401 + index}",
                             "--rack", f"r{index}", "--host", f"h{index}")

    def start_all(self):
        for name in self.node_names:
            self.start_node(name)
        wait_until(lambda: all(node["reachable"] for node in self.list_nodes().values()), 30, "the nodes")
        if self.orchestrator_options is not None:
            self.start_process("orchestrator", "orchestrator", "run", *self.orchestrator_options)
        self.start_process("nbd", "gateway", "nbd", "--listen", "127.0.0.1:10809", "--threads", "1",
                           "--retry-timeout", self.retry_timeout)
        time.sleep(0.5)
        return self

    def start_process(self, name, *arguments):
        with open(f"{self.directory}/{name}.log", "ab") as output:
            self.processes[name] = subprocess.Popen([*self.command_prefixes.get(name, []), BINARY, *arguments],
                                                    env=self.environment, stdout=output, stderr=output,
                                                    stdin=subprocess.DEVNULL)

    def get_data_directory(self, name):
        return f"{self.directory}/data/{name}/store"

    def start_node(self, name):
        os.makedirs(f"{self.directory}/data/{name}", exist_ok=True)
        self.start_process(name, "node", "run", "--name", name, "--data-directory", self.get_data_directory(name),
                           "--metrics-listen", "127.0.0.1:+100", *self.node_options[name])

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        return process.wait(60)

    def read_log(self, name):
        with open(f"{self.directory}/{name}.log", errors="replace") as log_file:
            return log_file.read()

    def run_command(self, *arguments, check=True, timeout=120):
        """A command that exceeds `timeout` is killed and gets the exit status 124."""
        try:
            result = subprocess.run([BINARY, *map(str, arguments)], env=self.environment, text=True,
                                    capture_output=True, timeout=timeout, stdin=subprocess.DEVNULL)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, 124, "", f"timeout of {timeout} s")
        if check and result.returncode != 0:
            raise RuntimeError(f"fhv {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def get_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json", check=False).stdout or "{}")

    def get_volume(self, name):
        return self.get_json("volume", "show", name)

    def describe_volume(self, name):
        volume = self.get_volume(name)
        keys = "name generation state owner mirror witness complete_copies damage move".split()
        return {key: volume.get(key) for key in keys}

    def list_nodes(self):
        return {node["name"]: node for node in self.get_json("node", "list")["nodes"]}

    def create_volume(self, name, size, owner, mirror, kind="block"):
        self.run_command("volume", "create", name, "--kind", kind, "--size", size, "--owner", owner, "--mirror", mirror)

    def open_disk(self, name):
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://127.0.0.1:10809/{name}")
        return handle

    def mount_tree(self, name):
        path = f"{self.directory}/mount-{name}"
        os.makedirs(path, exist_ok=True)
        self.start_process(f"mount-{name}", "mount", name, path, "--retry-timeout", self.retry_timeout)
        wait_until(lambda: os.path.ismount(path), 60, f"the mount of {name}")
        return path


def run_test(test_function):
    """Calls test_function(directory) in new namespaces. Exits with 1 if it returns true, 0 if not, 2 if it raises."""
    if directory := os.environ.get("FHV_TEST_DIRECTORY"):
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            has_bug = test_function(directory)
            log_message("RESULT:", "the bug shows" if has_bug else "the bug does not show")
            os._exit(11 if has_bug else 10)
        except BaseException:
            traceback.print_exc()
            os._exit(2)
    if not BINARY:
        print("FHV_BINARY is not set", file=sys.stderr)
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = tempfile.mkdtemp(prefix="fhv-")
    try:
        status = subprocess.run(["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
                                 sys.executable, "-B", *sys.argv],
                                env=dict(os.environ, FHV_TEST_DIRECTORY=directory)).returncode
    finally:
        time.sleep(0.3)
        shutil.rmtree(directory, ignore_errors=True)
    sys.exit({10: 0, 11: 1}.get(status, 2))


def fill_disk(handle, start_mib, end_mib):
    """Writes one random MiB to each MiB of the range, and returns it."""
    data = os.urandom(MIB)
    for index in range(start_mib, end_mib):
        handle.pwrite(data, index * MIB)
    return data


def try_write(handle, data, offset):
    """Returns the name of the error, or None."""
    try:
        handle.pwrite(data, offset)
    except nbd.Error as error:
        return error.errno or str(error)
    return None


def describe_space(cluster):
    return {name: f"{node['allocated_bytes'] // MIB} MiB allocated, {node['free_bytes'] // MIB} MiB free"
            for name, node in cluster.list_nodes().items() if node["reachable"]}


class FaultyDisk:
    """An ext4 file system on a loop device, whose image is a FUSE file that fails the reads of one range with EIO."""

    def __init__(self, directory, mount_path, size):
        self.image_path, self.range_path, fuse_path = (f"{directory}/disk.{name}" for name in ("raw", "range", "fuse"))
        for path in (self.image_path, self.range_path, fuse_path):
            open(path, "wb").close()
        os.truncate(self.image_path, size)
        self.set_unreadable_range(0, 0)
        self.set_read_rate(0)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", self.image_path], check=True)
        device = os.open("/dev/fuse", os.O_RDWR)
        subprocess.run(["mount", "-i", "-t", "fuse", "-o", f"fd={device},rootmode=100000,user_id=0,group_id=0",
                        "image", fuse_path], pass_fds=[device], check=True)
        if os.fork() == 0:
            try:
                self.serve_requests(device, size)
            finally:
                os._exit(0)
        os.close(device)
        os.makedirs(mount_path, exist_ok=True)
        subprocess.run(["mount", "-t", "ext4", "-o", "loop,noinit_itable", fuse_path, mount_path], check=True)

    def set_unreadable_range(self, offset, length):
        with open(self.range_path, "r+b") as output:
            output.write(struct.pack("QQ", offset, offset + length))

    def set_read_rate(self, bytes_per_second):
        """0 means no limit."""
        with open(self.range_path, "r+b") as output:
            output.seek(16)
            output.write(struct.pack("Q", bytes_per_second))

    def find_block(self, content):
        """Returns the offset of the image's 4 KiB block that holds `content`."""
        with open(self.image_path, "rb") as image:
            return image.read().index(content) // 4096 * 4096

    def corrupt_range(self, offset, length):
        with open(self.image_path, "r+b") as image:
            image.seek(offset)
            image.write(os.urandom(length))

    def serve_requests(self, device, size):
        get_attributes, open_file, read, write, release, fsync, flush, initialize = 3, 14, 15, 16, 18, 20, 25, 26
        opcodes_without_reply = (2, 36, 42)
        image, range_file = os.open(self.image_path, os.O_RDWR), os.open(self.range_path, os.O_RDONLY)
        while True:
            request = os.read(device, 256 * KIB)
            _, opcode, request_id = struct.unpack_from("IIQ", request)
            error, reply = 0, b""
            if opcode == initialize:
                reply = struct.pack("IIIIHHI", 7, 26, 0, 1 << 5, 16, 12, 128 * KIB).ljust(64, b"\0")
            elif opcode == get_attributes:
                reply = struct.pack("QII6Q10I", 3600, 0, 0, 1, size, size // 512, 0, 0, 0,
                                    0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
            elif opcode == open_file:
                reply = struct.pack("QII", 0, 1, 0)  # FOPEN_DIRECT_IO
            elif opcode == read:
                _, offset, length = struct.unpack_from("QQI", request, 40)
                start, end, read_rate = struct.unpack("QQQ", os.pread(range_file, 24, 0))
                if read_rate:
                    time.sleep(length / read_rate)
                if offset < end and start < offset + length:
                    error = errno.EIO
                else:
                    reply = os.pread(image, length, offset)
            elif opcode == write:
                _, offset, length = struct.unpack_from("QQI", request, 40)
                reply = struct.pack("II", os.pwrite(image, request[80:80 + length], offset), 0)
            elif opcode in opcodes_without_reply:
                continue
            elif opcode not in (release, fsync, flush):
                error = errno.ENOSYS
            os.write(device, struct.pack("IiQ", 16 + len(reply), -error, request_id) + reply)


def corrupt_content(data_directory, content):
    """Overwrites six of the first 32 bytes of `content` in the segment that stores them."""
    # One of the two markers can span a frame boundary.
    markers = content[:16], content[16:32]
    for name in os.listdir(f"{data_directory}/segments"):
        with open(f"{data_directory}/segments/{name}", "r+b") as segment:
            if (offset := max(map(segment.read().find, markers))) >= 0:
                segment.seek(offset)
                return segment.write(b"damage")
    raise RuntimeError(f"no segment of {data_directory} holds the content")
