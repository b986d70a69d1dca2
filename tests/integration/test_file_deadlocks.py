"""Each test closes one cycle between the kernel's locks and the mounts' waits (docs/internals/mounts.md)."""

import contextlib
import ctypes
import errno
import functools
import mmap
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import wait_until
from harness.environment import read_process_state
from harness.files import LIBC, create_tree
from harness.mounts import (FALLOC_FL_ZERO_RANGE, call_fallocate, map_beyond_end, mount_in_pid_namespace,
                            needs_shared_mappings, read_with_sendfile)
from harness.repeated_calls import HANG_TIMEOUT_SECONDS, RepeatedCalls, describe_kernel_stacks
from harness.sharded_tree import MIB, ShardedTree

pytestmark = [pytest.mark.root, needs_shared_mappings]

PAGE_SIZE = mmap.PAGESIZE
LONG_TIMEOUTS = ("--retry-timeout", "10m", "--session-timeout", "10m")
MAX_PAGES_PER_REQUEST = 256


@pytest.fixture(name="cluster")
def start_three_nodes(create_cluster):
    return create_cluster(3)


def mount_new_tree(cluster, mount_count):
    name = create_tree(cluster)
    return [cluster.start_mount(name, *LONG_TIMEOUTS) for _ in range(mount_count)]


def repeat_with_pauses(function):
    while True:
        function()
        yield
        time.sleep(random.random() * 0.001)


def call_once(function):
    function()
    yield


def wait_for_frame(process_id, frame):
    wait_until(lambda: any(frame in line for line in describe_kernel_stacks(process_id)), f"a wait in {frame}")


@contextlib.contextmanager
def pause_mount(mount):
    mount.process.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: read_process_state(mount.process.pid) == "T", "the mount to stop")
        yield
    finally:
        mount.process.send_signal(signal.SIGCONT)


def test_file_grows_beside_stores_to_its_last_page(cluster):
    (path := mount_new_tree(cluster, 1)[0].path / "file").write_bytes(bytes(100))
    size = memoryview(mmap.mmap(-1, 8)).cast("Q")
    size[0] = 100

    def access_last_page():
        view = map_beyond_end(descriptor := os.open(path, os.O_RDWR), 1 << 28, is_writable=True)
        return repeat_with_pauses(
            lambda: view.__setitem__(size[0] - 1, 1) if random.random() < 0.7 else os.pread(descriptor, 1, size[0] - 1))

    def grow_file():
        descriptor = os.open(path, os.O_RDWR)
        for _ in repeat_with_pauses(lambda: os.ftruncate(descriptor, size[0] + 100)):
            size[0] += 100
            yield

    with RepeatedCalls(cluster) as calls:
        for generate_calls in access_last_page, access_last_page, grow_file:
            calls.start_calls(generate_calls.__name__, generate_calls)
        calls.wait_for_calls(300)


def test_truncation_ends_beside_a_delayed_probe_and_stores_to_its_last_page(cluster):
    """The stores lock that page again before the probe for the other mount's truncation gets it."""
    local, other = mount_new_tree(cluster, 2)
    (other.path / "file").write_bytes(bytes(3000))
    cpus = {random.choice(list(os.sched_getaffinity(0)))}

    def delay_thread(thread_id):
        os.sched_setaffinity(thread_id, cpus)
        os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
        deadline = time.monotonic() + 0.05
        while time.monotonic() < deadline:
            pass
        os.sched_setscheduler(thread_id, os.SCHED_OTHER, os.sched_param(0))

    def delay_probes():
        os.sched_setaffinity(0, cpus)
        while True:
            with contextlib.suppress(OSError):
                for path in Path(f"/proc/{local.process.pid}/task").iterdir():
                    if "truncate_inode_pages" in (path / "stack").read_text():
                        delay_thread(int(path.name))
            yield

    def access_page(stores):
        view = map_beyond_end(descriptor := os.open(local.path / "file", os.O_RDWR), 1, is_writable=True)
        return repeat_with_pauses(lambda: view.__setitem__(0, 1) if stores else os.pread(descriptor, 1, 0))

    def truncate_file(mount, sizes):
        descriptor = os.open(mount.path / "file", os.O_RDWR)
        while True:
            for size in sizes:
                os.ftruncate(descriptor, size)
            yield
            time.sleep(random.random() * 0.05)

    with RepeatedCalls(cluster) as calls:
        calls.start_calls("the delay", delay_probes)
        for stores in True, True, False:
            calls.start_calls("an access", functools.partial(access_page, stores))
        calls.start_calls("the local truncation", lambda: truncate_file(local, [1000]))
        calls.start_calls("the other truncation", lambda: truncate_file(other, [3000, 1000]))
        calls.wait_for_calls(60)


@pytest.mark.parametrize("is_inspectable", [True, False])
@pytest.mark.parametrize("call_name", ["copy", "zero_range"])
def test_resize_beside_page_reads_follows_another_mounts_truncations(cluster, call_name, is_inspectable):
    """Only a call that overlaps a truncation may show zeros after the first page."""
    min_size, max_size = 2 * PAGE_SIZE + 1000, 7 * PAGE_SIZE
    name = create_tree(cluster)
    (other_path := cluster.mount(name, *LONG_TIMEOUTS) / "file").write_bytes(b"x" * min_size)
    other_path.with_name("source").write_bytes(b"x" * max_size)
    truncation_phase = memoryview(mmap.mmap(-1, 8)).cast("Q")  # It is odd during a truncation.

    def read_pages():
        def check_data():
            phase, data = truncation_phase[0], read_with_sendfile(descriptor)
            assert 0 not in data[PAGE_SIZE:] or phase % 2 == 1 or phase != truncation_phase[0]

        descriptor = os.open(path, os.O_RDONLY)
        return repeat_with_pauses(check_data)

    def resize_file():
        def change_range():
            if call_name == "copy":
                assert os.copy_file_range(source, target, random.randrange(min_size, max_size), 0, 0) > 0
                return
            with contextlib.suppress(*[] if is_inspectable else [InterruptedError]):
                call_fallocate(target, FALLOC_FL_ZERO_RANGE, 500, 100)

        source, target = os.open(path.with_name("source"), os.O_RDONLY), os.open(path, os.O_WRONLY)
        return repeat_with_pauses(change_range)

    def truncate_file():
        def extend_and_truncate():
            os.pwrite(descriptor, b"x" * max_size, 0)
            truncation_phase[0] += 1
            os.ftruncate(descriptor, random.randrange(min_size, max_size))
            truncation_phase[0] += 1
            time.sleep(random.random() * 0.005)

        descriptor = os.open(other_path, os.O_WRONLY)
        return repeat_with_pauses(extend_and_truncate)

    with contextlib.ExitStack() as stack:
        path = (cluster.mount(name, *LONG_TIMEOUTS) if is_inspectable
                else stack.enter_context(mount_in_pid_namespace(cluster, name))) / "file"
        calls = stack.enter_context(RepeatedCalls(cluster))
        for generate_calls in read_pages, read_pages, resize_file, truncate_file:
            calls.start_calls(generate_calls.__name__, generate_calls)
        calls.wait_for_calls(300)


@pytest.mark.parametrize("open_flags", [os.O_RDONLY, os.O_RDWR], ids=["read_only", "read_write"])
def test_split_appends_from_mappings_of_each_others_targets_are_not_interleaved(cluster, open_flags):
    """Each call needs a page of the other tree between its two requests."""
    trees = [mount_new_tree(cluster, 3) for _ in range(2)]
    record_size = MAX_PAGES_PER_REQUEST + 1
    for mounts in trees:
        (mounts[0].path / "file").write_bytes(b"e")

    def append_records(source_mount, target_mount, byte):
        def append_record():
            assert os.writev(target, [byte] * MAX_PAGES_PER_REQUEST + [last_buffer]) == record_size

        last_buffer = map_beyond_end(os.open(source_mount.path / "file", open_flags), 1, is_writable=False)
        target = os.open(target_mount.path / "file", os.O_WRONLY | os.O_APPEND)
        return repeat_with_pauses(append_record)

    with RepeatedCalls(cluster) as calls:
        for host, (source, target) in enumerate([trees, trees[::-1], trees]):
            calls.start_calls(f"host {host}",
                              functools.partial(append_records, source[host], target[host], b"%d" % host))
        calls.wait_for_calls(20)
    for mounts in trees:
        data = (mounts[0].path / "file").read_bytes()[1:]
        records = {data[start:start + record_size] for start in range(0, len(data), record_size)}
        assert records <= {b"%d" % host * MAX_PAGES_PER_REQUEST + b"e" for host in range(3)}


def test_write_that_waits_for_its_buffer_admits_page_reads_but_no_other_change(cluster):
    (writer, other), (source,) = mount_new_tree(cluster, 2), mount_new_tree(cluster, 1)
    (source.path / "file").write_bytes(b"e")
    (other.path / "file").write_bytes(bytes(300))
    is_mapped, may_write = mmap.mmap(-1, 1), mmap.mmap(-1, 1)

    def write_record():
        last_buffer = map_beyond_end(os.open(source.path / "file", os.O_RDONLY), 1, is_writable=False)
        target = os.open(writer.path / "file", os.O_WRONLY)
        is_mapped[0] = 1
        wait_until(lambda: may_write[0], "the pause of the source's mount")
        assert os.pwritev(target, [b"w"] * MAX_PAGES_PER_REQUEST + [last_buffer], 0) == MAX_PAGES_PER_REQUEST + 1

    def store_byte():
        view = map_beyond_end(os.open(other.path / "file", os.O_RDWR), 300, is_writable=True)
        assert view[0] == ord("w")
        view[299] = ord("s")

    def store_and_truncate():
        """The writer's second request needs this page, whose writeback the kernel holds back during a truncation."""
        view = map_beyond_end(descriptor := os.open(other.path / "file", os.O_RDWR), 300, is_writable=True)
        view[298] = ord("t")
        while LIBC.ftruncate(descriptor, ctypes.c_long(400)) != 0:
            assert ctypes.get_errno() == errno.EINTR

    with RepeatedCalls(cluster) as calls:
        calls.start_calls("the split write", lambda: call_once(write_record))
        wait_until(lambda: is_mapped[0], "the mapping")
        with pause_mount(source):
            may_write[0] = 1
            descriptor = os.open(other.path / "file", os.O_RDONLY)
            wait_until(lambda: os.pread(descriptor, 1, 0) == b"w", "the first request of the write")
            with RepeatedCalls(cluster) as page_calls:
                page_calls.start_calls("the store", lambda: call_once(store_byte))
            calls.start_calls("the truncation", lambda: call_once(store_and_truncate))
            wait_for_frame(list(calls.names)[-1], "fuse_do_setattr")
            time.sleep(3)
            assert os.fstat(descriptor).st_size == 300
    assert os.pread(descriptor, 500, 0) == b"w" * MAX_PAGES_PER_REQUEST + b"e" + bytes(41) + b"ts" + bytes(100)
    os.close(descriptor)


def test_two_writers_continue_after_an_outage_with_an_unknown_outcome(cluster):
    """The second mount's request reaches the restarted owner first, and recalls the capability of the first."""
    name = create_tree(cluster)
    first, second = (cluster.start_mount(name, "--session-timeout", "10m") for _ in range(2))
    (first.path / "file").write_bytes(bytes(2))
    has_failed = mmap.mmap(-1, 256)  # By errno value.

    def write_repeatedly(mount, is_enabled):
        descriptor = os.open(mount.path / "file", os.O_RDWR)
        yield
        wait_until(is_enabled, "the outage", timeout=600)
        while True:
            try:
                os.pwrite(descriptor, b"x", 0)
                yield
            except OSError as error:
                has_failed[error.errno] |= mount is first

    with RepeatedCalls(cluster) as calls:
        calls.start_calls("the second writer", lambda: write_repeatedly(second, lambda: has_failed[errno.EIO]))
        wait_until(lambda: calls.call_counts[0], "the open")
        calls.start_calls("the first writer", lambda: write_repeatedly(first, lambda: True))
        wait_until(lambda: calls.call_counts[1] > 10, "the first writes")
        volume = cluster.wait_until_healthy(name)
        for stop_node in cluster.pause, cluster.kill:  # The pause leaves a write unanswered.
            for role in "owner", "mirror":
                stop_node(volume[role])
        wait_until(lambda: has_failed[errno.EAGAIN], "the refusal of a write")
        with pause_mount(first):
            cluster.start_all()
            time.sleep(0.7)
        calls.wait_for_calls(10)


def test_page_read_of_a_down_shard_blocks_no_write(create_cluster):
    cluster = create_cluster(5)
    spare_nodes = ["n3", "n4"]
    cluster.run("node", "cordon", *spare_nodes)
    tree = ShardedTree(cluster, "tree")
    content = tree.write_offloaded_file("file", MIB)
    cluster.run("node", "uncordon", *spare_nodes)
    tree.move_data_shards(*spare_nodes)
    reader_path, other_path = (cluster.mount("tree", *LONG_TIMEOUTS) / "file" for _ in range(2))

    def write_at(path, offset, flags=0):
        os.pwrite(descriptor := os.open(path, os.O_WRONLY | flags), b"new", offset)
        os.close(descriptor)

    def run_write(*arguments):
        with RepeatedCalls(cluster) as calls:
            calls.start_calls(f"the write of {arguments}", lambda: call_once(lambda: write_at(*arguments)))

    def start_reader(offset):
        program = ("import mmap, os, sys; mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=1); "
                   f"os.write(1, mapping[{offset}:{offset + 4}])")
        reader = stack.enter_context(subprocess.Popen([sys.executable, "-c", program, reader_path],
                                                      stdout=subprocess.PIPE))
        stack.callback(reader.kill)
        wait_for_frame(reader.pid, "filemap_fault")
        return reader

    with contextlib.ExitStack() as stack:
        for node_name in spare_nodes:
            cluster.pause(node_name)
            stack.callback(cluster.resume, node_name)
        killed_reader = start_reader(0)
        for path in other_path, reader_path:
            run_write(path, 0, os.O_APPEND)
        killed_reader.kill()
        run_write(reader_path, 0)  # The kernel locks that page first.
        reader = start_reader(MIB // 2)
        run_write(other_path, MIB // 2)
        for node_name in spare_nodes:
            cluster.resume(node_name)
        assert reader.communicate(timeout=HANG_TIMEOUT_SECONDS)[0] == b"new" + content[MIB // 2 + 3:][:1]
