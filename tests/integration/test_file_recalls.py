"""What the kernel uses without a request follows other clients' changes, on every kind of mount."""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import functools
import mmap
import os
import random
import signal
import struct
import subprocess
import time

import pytest

from harness.asynchronous_io import IOCB_CMD_PREAD, submit_operation, write_with_io_submit, write_with_io_uring
from harness.files import RETRY_OPTIONS, Mover, create_tree
from harness.mounts import (get_cached_mode_and_size, needs_shared_mappings, needs_system_call_numbers, open_on_mounts,
                            read_with_sendfile, repeat_in_threads, run_in_processes)
from harness.nfs_client import FILE_SYNC, LOOKUP, OK, RENAME, SETATTR, WRITE, NfsClient, decode_opaque

pytestmark = pytest.mark.root

PAGE_SIZE = mmap.PAGESIZE
SIZES = [10_000, 30_000, 5, 0, PAGE_SIZE, PAGE_SIZE + 1, 7]


def replace_content(descriptor, size):
    os.pwrite(descriptor, data := os.urandom(size), 0)
    os.ftruncate(descriptor, size)
    return data


def test_kernel_has_each_size_and_mode_when_the_change_returns(varied_mounts):
    with open_on_mounts(varied_mounts) as (local, other):
        for index, size in enumerate(SIZES):
            replace_content(other, size)
            assert get_cached_mode_and_size(local)[1] == size
            os.fchmod(other, 0o600 + index)
            assert get_cached_mode_and_size(local) == (0o600 + index, size)


@needs_shared_mappings
def test_mode_reaches_a_kernel_whose_size_is_still_too_large(varied_mounts):
    """A mount with cached pages keeps its capability after a truncation, and the other one needs that to shrink."""
    with open_on_mounts(varied_mounts, bytes(2 * PAGE_SIZE)) as (local, other), mmap.mmap(other, PAGE_SIZE) as mapping:
        for index in range(20):
            os.ftruncate(other, 2 * PAGE_SIZE)
            mapping[0] = index
            os.ftruncate(other, PAGE_SIZE)
            os.fchmod(other, 0o600 + index)
            assert get_cached_mode_and_size(local)[0] == 0o600 + index


def test_truncation_reaches_the_kernels_of_several_mounts(shared_cluster):
    name = create_tree(shared_cluster)
    with open_on_mounts([shared_cluster.mount(name) for _ in range(4)]) as descriptors:
        for index, size in enumerate(SIZES):
            replace_content(descriptors[index % 4], size)
            assert {get_cached_mode_and_size(descriptor)[1] for descriptor in descriptors} == {size}


def test_sendfile_and_copy_file_range_return_each_content(varied_mounts):
    with open_on_mounts(varied_mounts) as (source, other), open_on_mounts(varied_mounts, name="copy") as targets:
        for size in SIZES:
            data = replace_content(other, size)
            assert read_with_sendfile(source) == data
            assert os.pread(targets[1], os.copy_file_range(source, targets[0], 1 << 20, 0, 0), 0) == data


@needs_system_call_numbers
def test_asynchronous_read_returns_another_mounts_append(varied_mounts):
    buffer = ctypes.create_string_buffer(10)
    with open_on_mounts(varied_mounts, b"first") as (reader, other):
        os.pwrite(other, b"later", 5)
        assert submit_operation(IOCB_CMD_PREAD, reader, ctypes.addressof(buffer), len(buffer), 5) == 5
    assert buffer.value == b"later"


@needs_system_call_numbers
@pytest.mark.parametrize("write_data", [write_with_io_submit, write_with_io_uring])
def test_asynchronous_writes_follow_another_mounts_append_and_truncation(varied_mounts, write_data):
    with open_on_mounts(varied_mounts, b"first") as (writer, other):
        os.pwrite(other, b"other", 5)
        assert [write_data(writer, b"O", 5), write_data(writer, b"last", 0, os.RWF_APPEND)] == [1, 4]
        assert os.pread(other, 100, 0) == b"firstOtherlast"
        os.ftruncate(other, 1)
        assert write_data(writer, b"new", 0, os.RWF_APPEND) == 3
        assert os.pread(other, 100, 0) == b"fnew"


def test_offset_after_an_append_follows_another_mounts_changes(varied_mounts):
    with open_on_mounts(varied_mounts) as (appender, other):
        fcntl.fcntl(appender, fcntl.F_SETFL, os.O_APPEND)
        for size in SIZES:
            replace_content(other, size)
            os.write(appender, b"record")
            assert os.lseek(appender, 0, os.SEEK_CUR) == size + 6


def test_reopened_file_appends_at_its_new_end(varied_mounts):
    local_path, other_path = (mount / "file" for mount in varied_mounts)
    for size in SIZES:
        other_path.write_bytes(bytes(size))
        descriptor = os.open(local_path, os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"record")
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == size + 6
        os.close(descriptor)


def test_writev_that_the_kernel_splits_is_not_interleaved(varied_mounts):
    def append_records(descriptor, byte):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        for _ in range(100):
            assert os.writev(descriptor, [byte * 10] * 300) == 3000

    with open_on_mounts(varied_mounts) as descriptors, concurrent.futures.ThreadPoolExecutor(2) as executor:
        list(executor.map(append_records, descriptors, [b"a", b"b"]))
    data = (varied_mounts[0] / "file").read_bytes()
    assert [len(set(data[start:start + 3000])) for start in range(0, len(data), 3000)] == [1] * 200


@needs_shared_mappings
def test_mapping_shows_and_keeps_another_mounts_write_to_its_dirty_page(varied_mounts):
    with open_on_mounts(varied_mounts, b"abc") as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        mapping[:1] = b"A"
        os.pwrite(other, b"BC", 1)
        assert mapping[:] == b"ABC"
        mapping[2:] = b"c"  # The value from before the write.
        mapping.flush()
        assert os.pread(other, 10, 0) == b"ABc"


@needs_shared_mappings
def test_fsync_succeeds_after_another_mount_shrinks_and_extends_a_mapped_file(varied_mounts):
    size = 4 * PAGE_SIZE
    with open_on_mounts(varied_mounts, bytes(size)) as (mapper, other), mmap.mmap(mapper, size) as mapping:
        for new_size in size, PAGE_SIZE, size:
            os.ftruncate(other, new_size)
            assert not any(mapping[:os.fstat(mapper).st_size])
        os.pwrite(mapper, b"w", 0)
        os.fsync(mapper)


def check_counters_in_one_page(mounts, is_running):
    """Each mount increments a counter of its own without a lock."""
    def increment_counter(index):
        with mmap.mmap(descriptors[index], 0) as mapping, memoryview(mapping).cast("Q") as counters:
            while expected_counts[index] < 100 or is_running():
                counters[index] += 1
                expected_counts[index] += 1
            mapping.flush()

    expected_counts = memoryview(mmap.mmap(-1, 16)).cast("Q")
    with open_on_mounts(mounts, bytes(16)) as descriptors:
        run_in_processes(lambda: increment_counter(0), lambda: increment_counter(1))
        assert struct.unpack("2Q", os.pread(descriptors[0], 16, 0)) == tuple(expected_counts)


@needs_shared_mappings
def test_two_mounts_count_in_one_page(varied_mounts):
    deadline = time.monotonic() + 1
    check_counters_in_one_page(varied_mounts, lambda: time.monotonic() < deadline)


@needs_shared_mappings
def test_two_mounts_count_in_one_page_while_the_tree_moves(shared_cluster):
    name = create_tree(shared_cluster)
    mounts, deadline = [shared_cluster.mount(name, *RETRY_OPTIONS) for _ in range(2)], time.monotonic() + 3
    with Mover(shared_cluster, name, 0.1):
        check_counters_in_one_page(mounts, lambda: time.monotonic() < deadline)


@needs_shared_mappings
def test_capability_is_recalled_after_a_failover(cluster):
    name = create_tree(cluster)
    mounts = [cluster.mount(name, *RETRY_OPTIONS) for _ in range(2)]
    with open_on_mounts(mounts, b"ab") as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        mapping[:1] = b"A"
        cluster.kill(cluster.get_volume(name)["owner"])
        os.pwrite(other, b"B", 1)
        assert os.pread(other, 2, 0) == mapping[:] == b"AB"


@needs_shared_mappings
def test_calls_progress_beside_another_mounts_appends_and_chmods(varied_mounts):
    """Each process continues until all have made their calls, so a starved one keeps the test from ending."""
    size, min_call_count = 16 * PAGE_SIZE, 50

    def store_bytes():
        # Beyond the file's size, read(2) fails with EFAULT where a direct store would get SIGBUS.
        with contextlib.suppress(OSError), memoryview(mapping)[random.randrange(size):][:8] as target:
            source.readinto(target)

    def repeat_call(index):
        while min(call_counts[:]) < min_call_count:
            assert time.monotonic() < deadline, f"the call counts are {list(call_counts[:])}"
            calls[index]()
            call_counts[index] = min(call_counts[index] + 1, min_call_count)

    with (open_on_mounts(varied_mounts, bytes(size)) as (local, other), mmap.mmap(local, size) as mapping,
          open("/dev/urandom", "rb", 0) as source):
        calls = [store_bytes, lambda: os.fstat(local), lambda: os.ftruncate(local, random.randrange(size)),
                 lambda: os.lseek(local, 0, os.SEEK_END), lambda: os.pwritev(other, [bytes(500)], 0, os.RWF_APPEND),
                 lambda: os.fchmod(other, random.choice([0o644, 0o666])),
                 lambda: os.ftruncate(other, random.randrange(size)), lambda: read_with_sendfile(other)]
        call_counts, deadline = mmap.mmap(-1, len(calls)), time.monotonic() + 120
        run_in_processes(*(functools.partial(repeat_call, index) for index in range(len(calls))))


def test_mounts_write_each_file_from_a_mapping_of_the_other(mounts):
    """Each write holds its file's lock while it waits for a page of the file that the other mount is writing."""
    def copy_repeatedly(source, target):
        with mmap.mmap(source, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            for _ in range(5):
                assert os.pwrite(target, mapping, 0) == 4

    with open_on_mounts(mounts, b"data", "first") as first, open_on_mounts(mounts, b"data", "second") as second:
        os.pwrite(first[0], b"data", 0)
        os.pwrite(second[1], b"data", 0)
        run_in_processes(lambda: copy_repeatedly(second[0], first[0]), lambda: copy_repeatedly(first[1], second[1]))


def test_working_directory_follows_another_mounts_renames(varied_mounts):
    local, other = varied_mounts
    (other / "old/work/child").mkdir(parents=True)
    (other / "unseen/new").mkdir(parents=True)
    with contextlib.chdir(local / "old/work/child"):
        for source, target, expected in [("old/work", "unseen/new/work", "unseen/new/work/child"),
                                         ("unseen", "renamed", "renamed/new/work/child")]:
            os.rename(other / source, other / target)
            assert os.getcwd() == str(local / expected)
        os.mknod("file")
        os.rename("file", "../../file")
    assert os.listdir(other / "renamed/new") == ["work", "file"]


def test_concurrent_directory_renames_of_two_mounts_finish(mounts):
    def rename_repeatedly(mount, name):
        for _ in range(30):
            os.rename(mount / "first" / name, mount / "second" / name)
            os.rename(mount / "second" / name, mount / "first" / name)

    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(2) as executor:
        for name in "first/a", "first/b", "second":
            (mounts[0] / name).mkdir(parents=True)
            for mount in mounts:
                stack.callback(os.close, os.open(mount / name, os.O_PATH))
        list(executor.map(rename_repeatedly, mounts, "ab"))
    assert sorted(os.listdir(mounts[0] / "first")) == ["a", "b"]


def test_cached_mount_follows_changes_of_an_open_file(shared_cluster):
    name = create_tree(shared_cluster)
    mounts = [shared_cluster.mount(name, "--cache-timeout", "1h"), shared_cluster.mount(name)]
    with open_on_mounts(mounts) as (cached, other):
        for size in [*SIZES, SIZES[-1]]:
            data = replace_content(other, size)
            assert os.fstat(cached)[6:] == os.fstat(other)[6:]
            assert os.fstat(cached).st_mtime_ns == os.fstat(other).st_mtime_ns
            assert read_with_sendfile(cached) == data


def test_changes_through_nfs_reach_the_kernel_of_a_mount(shared_cluster):
    name = create_tree(shared_cluster)
    mount, client = shared_cluster.mount(name), NfsClient(shared_cluster.start_gateway("nfs"))
    root = client.mount(name)
    (mount / "old").mkdir()
    os.chown(mount / "old", client.uid, client.uid)
    with open_on_mounts([mount], b"first") as (descriptor,), contextlib.chdir(mount / "old"):
        os.fchmod(descriptor, 0o666)
        handle = decode_opaque(client.call(LOOKUP, root, b"file")[1])
        assert read_with_sendfile(descriptor) == b"first"
        assert client.call(WRITE, handle, 0, 3, 5, FILE_SYNC, b"later")[0] == OK
        assert read_with_sendfile(descriptor) == b"firlater"
        assert client.call(SETATTR, handle, 0, 0, 0, 1, 0, 2, 0, 0, 0)[0] == OK
        assert get_cached_mode_and_size(descriptor) == (0o666, 2)
        assert client.call(RENAME, root, b"old", root, b"new")[0] == OK
        assert os.getcwd() == str(mount / "new")
    client.close()


@pytest.mark.parametrize("writer_count", [1, 2])
def test_changes_through_nfs_finish_beside_continuous_writes_of_mounts(shared_cluster, writer_count):
    """The gateway closes the connection if a mount overtakes each resend of a change."""
    name = create_tree(shared_cluster)
    mounts = [shared_cluster.mount(name, *RETRY_OPTIONS) for _ in range(writer_count)]
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(contextlib.closing(NfsClient(shared_cluster.start_gateway("nfs"))))
        handle = client.create_file(client.mount(name), b"file")
        for descriptor in stack.enter_context(open_on_mounts(mounts)):
            stack.enter_context(repeat_in_threads(functools.partial(os.pwrite, descriptor, b"mount", 0), 1))
        for _ in range(20):
            assert client.call(WRITE, handle, 0, 0, 3, FILE_SYNC, b"nfs")[0] == OK
            assert client.call(SETATTR, handle, 0, 0, 0, 1, 0, 2, 0, 0, 0)[0] == OK


def test_dead_reader_and_owner_delay_no_other_file(cluster):
    name = create_tree(cluster)
    owner_pid = cluster.get_pid(cluster.get_volume(name)["owner"])
    writer = cluster.mount(name, *RETRY_OPTIONS)
    reader = cluster.start_mount(name, "--session-timeout", "1h")
    for file_name in ("log", *map(str, range(200))):
        os.mknod(writer / file_name)
    for index in range(200):
        (reader.path / str(index)).read_bytes()
    reader.process.kill()
    os.kill(owner_pid, signal.SIGKILL)
    with subprocess.Popen(["sh", "-ec", "echo new > new; echo appended >> log"], cwd=writer) as shell:
        try:
            assert shell.wait(60) == 0
        finally:
            cluster.run("volume", "delete", name, "--force")  # Ends a write that waits.
