"""Processes of three hosts make random calls on the same files of two trees. No call may hang, and no store be lost.

Each file starts with one counter for each process, which only that process changes, through its mapping.
"""

import contextlib
import errno
import functools
import mmap
import os
import random
import shutil
import signal
import struct
import time

import pytest

from harness import wait_until
from harness.files import create_tree, move_owner, send_verb
from harness.mounts import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE, WITHOUT_HANDLES,
                            call_fallocate, map_beyond_end, mount_in_pid_namespace, needs_shared_mappings,
                            read_with_sendfile, start_process, unmap_view)
from harness.repeated_calls import RepeatedCalls

pytestmark = [pytest.mark.root, needs_shared_mappings]

PAGE_SIZE = mmap.PAGESIZE
HOST_COUNT, PROCESSES_PER_HOST = 3, 4
COUNTER_OFFSET = PAGE_SIZE
MIN_SIZE, MAX_SIZE = COUNTER_OFFSET + 1000, 8 * PAGE_SIZE
FALLOCATE_MODES = [0, FALLOC_FL_ZERO_RANGE, FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE,
                   FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE]
SHORT_FAULTS = ["move_tree", "detach_tree", "limit_rate", "pause_mount"]
# A system call fails with EFAULT where a direct access to its buffer would get SIGBUS.
EXPECTED_ERRORS = {errno.EFAULT, errno.ENXIO, errno.EINTR, errno.EAGAIN, errno.EIO, errno.ENOSPC}


class OpenFile:
    def __init__(self, path, mode):
        self.path, self.descriptor = path, os.open(path, mode)
        self.is_readable, self.is_writable = mode != os.O_WRONLY, mode != os.O_RDONLY
        self.view = map_beyond_end(self.descriptor, MAX_SIZE, self.is_writable) if self.is_readable else None

    def close(self):
        if self.view:
            unmap_view(self.view)
        os.close(self.descriptor)


class RandomCaller:
    """One process. `read_write_share` of its opens are for both, which makes its mount cache pages exclusively."""

    def __init__(self, paths, index, seed, read_write_share, may_lose_stores):
        self.paths, self.counter_offset = paths, COUNTER_OFFSET + 8 * index
        self.read_write_share, self.may_lose_stores = read_write_share, may_lose_stores
        self.random = random.Random(f"{seed} {index}")
        self.files = {}
        self.counters = dict.fromkeys(paths, 0)
        self.scratch_file = os.memfd_create("scratch")
        os.write(self.scratch_file, os.urandom(MAX_SIZE))

    def generate_calls(self):
        calls = [self.reopen_file, self.map_again, self.access_mapping, self.increment_counter, self.read_range,
                 self.write_range, self.resize_file, self.allocate_range, self.copy_range, self.change_attributes,
                 self.query_file, self.sync_file]
        while True:
            weights = [self.random.random() ** 3 for _ in calls]
            opens = [self.reopen_file] * (len(self.paths) - len(self.files))
            for call in opens + self.random.choices(calls, weights, k=50):
                try:
                    call()
                except OSError as error:
                    if error.errno not in EXPECTED_ERRORS:
                        raise
                yield

    def choose_file(self, is_suitable=lambda _: True):
        """Returns None if no open file is suitable."""
        files = [file for file in self.files.values() if is_suitable(file)]
        return self.random.choice(files) if files else None

    def choose_offset(self):
        offset = self.random.randrange(MIN_SIZE, MAX_SIZE)
        return offset if self.random.random() < 0.6 else min(offset + -offset % PAGE_SIZE, MAX_SIZE - PAGE_SIZE)

    def choose_length(self):
        return self.random.choice([1, self.random.randrange(1, 3 * PAGE_SIZE), PAGE_SIZE])

    def choose_buffer(self, is_writable):
        file = self.choose_file(lambda file: file.view and file.is_writable >= is_writable)
        if not file or self.random.random() < 0.3:
            return bytearray(b"x" * self.choose_length())
        return file.view[self.random.choice([MIN_SIZE, self.choose_offset()]):][:self.choose_length()]

    def reopen_file(self):
        path = self.random.choice(self.paths)
        if path in self.files:
            self.files.pop(path).close()
        is_read_write = self.random.random() < self.read_write_share
        mode = os.O_RDWR if is_read_write else self.random.choice([os.O_RDONLY, os.O_WRONLY])
        self.files[path] = OpenFile(path, mode)

    def map_again(self):
        if file := self.choose_file(lambda file: file.view):
            unmap_view(map_beyond_end(file.descriptor, MAX_SIZE, file.is_writable))

    def access_mapping(self):
        if self.random.random() < 0.5:
            os.preadv(self.scratch_file, [self.choose_buffer(is_writable=True)], 8)
        else:
            os.pwrite(self.scratch_file, self.choose_buffer(is_writable=False), 8)

    def increment_counter(self):
        if not (file := self.choose_file(lambda file: file.view and file.is_writable)):
            return
        counter = file.view[self.counter_offset:][:8]
        os.pwrite(self.scratch_file, counter, 0)
        (value,) = struct.unpack("Q", os.pread(self.scratch_file, 8, 0))
        expected = self.counters[file.path]
        assert value == expected or (self.may_lose_stores and value < expected), f"{file.path}: {value} != {expected}"
        os.pwrite(self.scratch_file, struct.pack("Q", expected + 1), 0)
        os.preadv(self.scratch_file, [counter], 0)
        self.counters[file.path] += 1

    def read_range(self):
        if not (file := self.choose_file(lambda file: file.is_readable)):
            return
        if self.random.random() < 0.5:
            read_with_sendfile(file.descriptor)
        else:
            os.preadv(file.descriptor, [self.choose_buffer(is_writable=True)], self.random.randrange(MAX_SIZE))

    def write_range(self):
        if file := self.choose_file(lambda file: file.is_writable):
            # The kernel sends the buffers after the first 256 in a second request.
            buffers = [b"y"] * self.random.choice([0, 0, 256]) + [self.choose_buffer(is_writable=False)]
            os.pwritev(file.descriptor, buffers, self.choose_offset(), self.random.choice([0, 0, os.RWF_APPEND]))

    def resize_file(self):
        if file := self.choose_file(lambda file: file.is_writable):
            os.truncate(self.random.choice([file.descriptor, file.path]),
                        self.random.choice([MIN_SIZE, self.choose_offset(), self.choose_offset()]))

    def allocate_range(self):
        if file := self.choose_file(lambda file: file.is_writable):
            call_fallocate(file.descriptor, self.random.choice(FALLOCATE_MODES), self.choose_offset(),
                           self.choose_length())

    def copy_range(self):
        target = self.choose_file(lambda file: file.is_writable)
        source = target and self.choose_file(lambda file: file.is_readable and file.path != target.path)
        if not source:
            return
        if source.path.parent == target.path.parent:
            os.copy_file_range(source.descriptor, target.descriptor, self.choose_length(), 0, self.choose_offset())
        else:
            os.lseek(target.descriptor, self.choose_offset(), os.SEEK_SET)
            os.sendfile(target.descriptor, source.descriptor, 0, self.choose_length())

    def change_attributes(self):
        if self.random.random() < 0.5:
            os.chmod(self.random.choice(self.paths), self.random.choice([0o644, 0o666]))
        else:
            os.utime(self.random.choice(self.paths))

    def query_file(self):
        if file := self.choose_file():
            assert os.stat(self.random.choice([file.descriptor, file.path])).st_size >= MIN_SIZE
            os.lseek(file.descriptor, 0, self.random.choice([os.SEEK_END, os.SEEK_DATA, os.SEEK_HOLE]))

    def sync_file(self):
        if file := self.choose_file():
            os.fsync(file.descriptor)


class Faults:
    """Each method causes one fault, and ends it."""

    def __init__(self, cluster, tree_names, host_paths, seed):
        self.cluster, self.tree_names, self.host_paths = cluster, tree_names, host_paths
        self.random = random.Random(seed)

    def wait_briefly(self):
        time.sleep(self.random.uniform(0.2, 2))

    def kill_callers(self):
        def make_calls(paths, seed):
            caller = RandomCaller(paths, 0, seed, read_write_share=0.3, may_lose_stores=True)
            caller.increment_counter = caller.resize_file
            for _ in caller.generate_calls():
                pass

        for _ in range(10):
            process_id = start_process(
                functools.partial(make_calls, self.random.choice(self.host_paths), self.random.random()))
            time.sleep(self.random.uniform(0.05, 0.3))
            os.kill(process_id, signal.SIGKILL)
            _, status = wait_until(lambda: (result := os.waitpid(process_id, os.WNOHANG))[0] and result, "the exit")
            assert os.waitstatus_to_exitcode(status) == -signal.SIGKILL

    def move_tree(self):
        move_owner(self.cluster, self.random.choice(self.tree_names))

    def detach_tree(self):
        send_verb(self.cluster, "detach", name := self.random.choice(self.tree_names))
        self.wait_briefly()
        send_verb(self.cluster, "attach", name)

    def limit_rate(self):
        name = self.random.choice(self.tree_names)
        self.cluster.run("volume", "limit", name, "--iops", self.random.choice([5, 50]), "--bandwidth", "100K")
        self.wait_briefly()
        self.cluster.run("volume", "limit", name, "--iops", 0, "--bandwidth", 0)

    def pause_mount(self, seconds=None):
        process = self.random.choice(self.cluster.mounts[:len(self.tree_names) * (HOST_COUNT - 1)]).process
        process.send_signal(signal.SIGSTOP)
        time.sleep(seconds or self.random.uniform(0.2, 2))
        process.send_signal(signal.SIGCONT)

    def evict_mount(self):
        self.pause_mount(seconds=8)

    def restart_copies(self):
        volume = self.cluster.wait_until_healthy(self.random.choice(self.tree_names))
        roles = self.random.choice([["owner"], ["owner", "mirror"]])
        for stop_node in self.cluster.pause, self.cluster.kill:
            for role in roles:
                stop_node(volume[role])
        time.sleep(self.random.choice([1, 12]))
        self.cluster.start_all()

    def fill_nodes(self):
        tree_name = self.random.choice(self.tree_names)
        volume = self.cluster.wait_until_healthy(tree_name)
        name = create_tree(self.cluster, owner=volume["owner"], mirror=volume["mirror"])
        mount = self.cluster.start_mount(name)
        with open(mount.path / "filler", "wb", 0) as filler:
            for size in 1 << 20, PAGE_SIZE:
                with contextlib.suppress(OSError):
                    while True:
                        filler.write(os.urandom(size))
        self.wait_briefly()
        mount.kill()
        self.cluster.run("volume", "delete", name, "--force")
        path = next(mount.path for mount in self.cluster.mounts if mount.volume_name == tree_name)
        wait_until(lambda: shutil.disk_usage(path).free > 64 << 20, "the space to return")


def read_agreed_content(paths):
    """Returns the content of a file if each of its `paths` shows it by a read and in its pages, and otherwise None."""
    contents = set()
    for path in paths:
        with open(path, "rb", 0) as file:
            contents |= {read_with_sendfile(file.fileno()), file.read(1 << 20)}
    return contents.pop() if len(contents) == 1 else None


def run_random_calls(stack, cluster, seed, round_count, fault_names=(), may_lose_stores=False):
    choices = random.Random(seed)
    tree_names = [create_tree(cluster) for _ in range(2)]
    options = ["--session-timeout", "5s" if may_lose_stores else "10m"]
    hosts = [[cluster.mount(name, *options, "--retry-timeout", choices.choice(["0s", "60s"])) for name in tree_names]
             for _ in range(HOST_COUNT - 1)]
    # The last host can neither identify its callers nor open file handles.
    hosts.append([stack.enter_context(mount_in_pid_namespace(cluster, name, WITHOUT_HANDLES, options))
                  for name in tree_names])
    host_paths = [[first / "a", first / "b", second / "c"] for first, second in hosts]
    for path in host_paths[0]:
        path.write_bytes(bytes(MIN_SIZE))
    faults = Faults(cluster, tree_names, host_paths, seed)

    def generate_calls(paths, index, read_write_share):
        return RandomCaller(paths, index, seed, read_write_share, may_lose_stores).generate_calls()

    with RepeatedCalls(cluster) as calls:
        for host, paths in enumerate(host_paths):
            read_write_share = choices.choice([0, 0.1, 0.8]) if host > 0 else 0.5
            for index in range(host * PROCESSES_PER_HOST, (host + 1) * PROCESSES_PER_HOST):
                calls.start_calls(f"host {host}, process {index}",
                                  functools.partial(generate_calls, paths, index, read_write_share))
        for _ in range(round_count):
            calls.wait_for_calls(30)
            if fault_names:
                print(fault_name := choices.choice(fault_names), flush=True)
                getattr(faults, fault_name)()
                for name in tree_names:
                    cluster.wait_until_healthy(name)
        calls.wait_for_calls(30)
    print("calls:", sum(calls.call_counts))
    for paths in zip(*host_paths):
        assert read_agreed_content(paths)


@pytest.mark.parametrize("seed", range(2))
def test_random_calls_return(create_cluster, seed):
    with contextlib.ExitStack() as stack:
        run_random_calls(stack, create_cluster(3), seed, round_count=4)


def test_random_calls_return_after_short_faults(cluster):
    with contextlib.ExitStack() as stack:
        run_random_calls(stack, cluster, 2, 4, SHORT_FAULTS)


@pytest.mark.large
@pytest.mark.parametrize("faults", ["none", "lossless", "all"])
def test_many_random_calls_return(create_cluster, faults):
    print("seed:", seed := random.randrange(1 << 32))
    fault_names = [] if faults == "none" else [*SHORT_FAULTS, "restart_copies", "kill_callers"]
    fault_names += ["evict_mount", "fill_nodes"] * 2 if faults == "all" else []
    cluster = create_cluster(4, arguments=["--capacity", "128M"])
    with contextlib.ExitStack() as stack:
        run_random_calls(stack, cluster, seed, 25 if fault_names else 100, fault_names,
                         may_lose_stores=faults == "all")
