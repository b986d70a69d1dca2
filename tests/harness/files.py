"""Helpers for tests of file trees."""

import contextlib
import ctypes
import hashlib
import os
import re
import signal
import stat
import subprocess
import threading
import urllib.request
import uuid

from harness.environment import wait_until

RETRY_OPTIONS = ("--retry-timeout", "30s")
SHORT_SESSION_OPTIONS = ("--session-timeout", "5s")
LIBC = ctypes.CDLL(None, use_errno=True)


def create_tree(cluster, **options):
    """Creates a file tree with a new name, and returns the name."""
    name = f"tree-{uuid.uuid4().hex[:8]}"
    cluster.create_volume(name, kind="file", **options)
    return name


def move_owner(cluster, name):
    """Moves the owner's copy to a node that holds no copy."""
    volume = cluster.wait_until_healthy(name)
    nodes = {node["name"] for node in cluster.run_json("cluster", "ps")["nodes"] if node["pid"]}
    candidates = sorted(nodes - {volume["owner"], volume["mirror"]})
    cluster.run("move", name, "--to", candidates[volume["generation"] % len(candidates)])


def send_verb(cluster, verb, name):
    volume = cluster.get_volume(name)
    cluster.run("verb", verb, name, "--node", volume["owner"], "--generation", volume["generation"])


def cut_off_mount(mount):
    """Stops the mount with SIGSTOP and resets its connections, so that its open leases expire."""
    mount.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, mount.process.pid, os.WSTOPPED)
    for line in subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines():
        if f"pid={mount.process.pid}," in line:
            source, destination = line.split()[2:4]
            subprocess.run(["ss", "-tK", "src", source, "dst", destination], check=True, stdout=subprocess.DEVNULL)


def restore_after_session_expiry(cluster, snapshot_path):
    wait_until(lambda: cluster.run("snapshot", "restore", snapshot_path, expected_status=None).returncode == 0,
               f"the restore of {snapshot_path}")


def read_mount_counter(metrics_address, name):
    """Returns the value of fhv_mount_NAME_total, which must exist."""
    with urllib.request.urlopen(f"http://{metrics_address}/metrics") as response:
        return int(re.search(rf"^fhv_mount_{name}_total (\d+)", response.read().decode(), re.MULTILINE)[1])


class Mover(threading.Thread):
    """As a context manager, moves a volume at once and then every `interval` seconds."""

    def __init__(self, cluster, name, interval=1.0):
        super().__init__()
        self.cluster, self.volume_name, self.interval = cluster, name, interval
        self.move_count = 0
        self.error = None
        self.stopped = threading.Event()

    def run(self):
        try:
            while not self.move_count or not self.stopped.wait(self.interval):
                move_owner(self.cluster, self.volume_name)
                self.move_count += 1
        except Exception as error:
            self.error = error

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stopped.set()
        self.join()
        if self.error:
            raise self.error


@contextlib.contextmanager
def switch_user(uid, gid, groups=()):
    """Makes the calling thread's file system calls run as another user. Needs root."""
    previous_groups = os.getgroups()
    os.setgroups(groups)
    LIBC.setfsgid(gid)
    LIBC.setfsuid(uid)
    try:
        yield
    finally:
        LIBC.setfsuid(0)
        LIBC.setfsgid(0)
        os.setgroups(previous_groups)


def describe_status(status):
    """Returns the fields of a stat result that every file system must agree on."""
    is_directory = stat.S_ISDIR(status.st_mode)
    return (stat.filemode(status.st_mode), status.st_uid, status.st_gid,
            None if is_directory else (status.st_nlink, status.st_size))


def describe_tree(root, includes_times=False):
    """Maps each path below `root` to its attributes, contents, extended attributes and first hard link."""
    root = os.fsencode(root)
    paths = sorted(os.path.join(directory, name) for directory, directories, files in os.walk(root)
                   for name in directories + files)
    description, first_paths = {}, {}
    for path in paths:
        status = os.lstat(path)
        relative_path = os.path.relpath(path, root)
        content = None
        if stat.S_ISLNK(status.st_mode):
            content = os.readlink(path)
        elif stat.S_ISREG(status.st_mode):
            with open(path, "rb") as file:
                content = hashlib.file_digest(file, "sha256").hexdigest()
        xattrs = {name: os.getxattr(path, name, follow_symlinks=False)
                  for name in os.listxattr(path, follow_symlinks=False) if name.startswith("user.")}
        description[relative_path] = (describe_status(status), content, xattrs,
                                      first_paths.setdefault(status.st_ino, relative_path),
                                      status.st_mtime_ns if includes_times else None)
    return description
