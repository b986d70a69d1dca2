"""Memory mappings of a file that another mount or another system call changes."""

import contextlib
import ctypes
import fcntl
import functools
import mmap
import os
import time

import pytest

from harness.accepted_loss import lose_writes
from harness.environment import wait_until
from harness.files import LIBC, create_tree, send_verb
from harness.mounts import get_cached_mode_and_size, needs_shared_mappings, open_on_mounts, repeat_in_threads

pytestmark = [pytest.mark.root, needs_shared_mappings]

MS_SYNC = 4
PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


@contextlib.contextmanager
def map_without_fstat(descriptor, size):
    """Yields the address of a shared mapping. The mmap module would call fstat, which refreshes the kernel's size."""
    map_file = ctypes.CFUNCTYPE(ctypes.c_void_p, *[ctypes.c_long] * 6)(("mmap", LIBC))
    address = map_file(0, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    try:
        yield address
    finally:
        LIBC.munmap(ctypes.c_void_p(address), size)


def sync_mapping(address):
    """Returns 0 or an errno value."""
    return LIBC.msync(ctypes.c_void_p(address), 1, MS_SYNC) and ctypes.get_errno()


@pytest.mark.parametrize("grow_file", [os.ftruncate, lambda descriptor, size: os.posix_fallocate(descriptor, 0, size)],
                         ids=["ftruncate", "fallocate"])
def test_growing_a_mapped_file_keeps_another_mounts_append(mounts, grow_file):
    with open_on_mounts(mounts, b"header") as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        os.pwrite(other, b"record", 6)
        mapping[:1] = b"H"
        grow_file(mapper, 8192)
        mapping.flush()
        assert os.pread(other, 13, 0) == b"Headerrecord\0"


def test_truncated_bytes_of_a_mapped_page_do_not_return(mounts):
    with open_on_mounts(mounts, b"header") as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        os.pwrite(other, b"first", 6)
        mapping[:1] = b"H"
        os.ftruncate(mapper, 6)
        os.pwrite(other, b"later", 6)
        os.fstat(mapper)
        mapping.flush()
        assert os.pread(other, 100, 0) == b"Headerlater"


def test_store_to_bytes_that_were_appended_before_the_page_was_read_is_written(mounts):
    with open_on_mounts(mounts, b"header") as (mapper, other), map_without_fstat(mapper, 12) as address:
        os.pwrite(other, b"record", 6)
        ctypes.memmove(address + 6, b"R", 1)
        assert (sync_mapping(address), os.pread(other, 100, 0)) == (0, b"headerRecord")


def test_store_to_bytes_that_were_appended_after_the_page_was_read_is_written(mounts):
    with open_on_mounts(mounts, b"header") as (mapper, other), map_without_fstat(mapper, 12) as address:
        assert ctypes.string_at(address, 6) == b"header"
        os.pwrite(other, b"record", 6)
        ctypes.memmove(address + 6, b"R", 1)
        assert (sync_mapping(address), os.pread(other, 100, 0)) == (0, b"headerRecord")


def test_two_mounts_store_into_different_pages(mounts):
    with open_on_mounts(mounts, bytes(2 * mmap.PAGESIZE)) as descriptors:
        with mmap.mmap(descriptors[0], 0) as first, mmap.mmap(descriptors[1], 0) as second:
            for value in range(1, 20):
                first[0] = second[-1] = value
                first.flush()
                second.flush()
        assert (mounts[0] / "file").read_bytes() == b"\23" + bytes(2 * mmap.PAGESIZE - 2) + b"\23"


@pytest.mark.parametrize("change", ["copy_file_range", "pwrite", "append"])
def test_stores_survive_the_same_mounts_changes_to_their_page(mounts, change):
    def change_page():
        if change == "copy_file_range":
            assert os.copy_file_range(source, target, 8, 0, 50) == 8
        else:
            os.pwritev(target, [os.urandom(1)], 50, os.RWF_APPEND if change == "append" else 0)

    with open_on_mounts(mounts, bytes(8), "source") as (source, _):
        with open_on_mounts(mounts, bytes(100)) as (target, other), mmap.mmap(target, 8) as mapping:
            assert mapping[0] == 0
            with repeat_in_threads(change_page, 1):
                for _ in range(200):
                    mapping[:] = value = os.urandom(8)
                    mapping.flush()
                    assert os.pread(other, 8, 0) == value


def test_stores_beside_appends_and_stats_of_two_mounts_zero_no_appended_byte(mounts):
    """The kernel's size changes while the page is being read."""
    for name in "abcde":
        with contextlib.ExitStack() as stack:
            mapper, other = stack.enter_context(open_on_mounts(mounts, b"header", name))
            address = stack.enter_context(map_without_fstat(mapper, 1))
            for descriptor in (mapper, other):
                append_record = functools.partial(os.pwritev, descriptor, [b"record"], 0, os.RWF_APPEND)
                stack.enter_context(repeat_in_threads(append_record, 1))
            stack.enter_context(repeat_in_threads((mounts[0] / name).stat, 2))
            for _ in range(100):
                ctypes.memmove(address, b"H", 1)  # Unlike a store of the mmap module, this lets other threads run.
                assert sync_mapping(address) == 0
        assert b"\0" not in (mounts[1] / name).read_bytes()


def test_new_private_mapping_shows_an_append_beside_overwrites(mounts, tmp_path):
    with open_on_mounts(mounts, bytes(mmap.PAGESIZE)) as (writer, appender):
        with repeat_in_threads(lambda: os.pwrite(writer, b"header", 0), 4):
            for index in range(1, 300):
                os.pwrite(appender, record := os.urandom(mmap.PAGESIZE), index * mmap.PAGESIZE)
                with (mounts[0] / "file").open("rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
                    # A system call gets EFAULT where this process would get SIGBUS.
                    with memoryview(mapping)[-len(record):] as last_page:
                        (tmp_path / "page").write_bytes(last_page)
                assert (tmp_path / "page").read_bytes() == record


def test_truncation_and_hole_punch_keep_stores_to_their_boundary_pages(mounts):
    page_size = mmap.PAGESIZE
    expected = bytearray(b"o" * 3 * page_size)
    with open_on_mounts(mounts, expected) as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        assert mapping[:] == expected
        mapping[2 * page_size] = expected[2 * page_size] = ord("T")
        del expected[2 * page_size + 100:]
        os.ftruncate(mapper, len(expected))
        mapping.flush()
        assert LIBC.fallocate(mapper, PUNCH_HOLE_MODE, ctypes.c_long(100), ctypes.c_long(page_size)) == 0
        expected[100:100 + page_size] = bytes(page_size)
        for offset in 0, page_size:
            mapping[offset] = expected[offset] = ord("P")
        mapping.flush()
        assert os.pread(other, 3 * page_size, 0) == expected


@pytest.mark.parametrize("lock_file", [fcntl.flock, fcntl.lockf])
def test_lock_extends_a_mapping_without_cached_pages(mounts, lock_file):
    with open_on_mounts(mounts, b"header") as (mapper, other), map_without_fstat(mapper, 2 * mmap.PAGESIZE) as address:
        os.pwrite(other, b"record", mmap.PAGESIZE)
        lock_file(mapper, fcntl.LOCK_EX)
        assert get_cached_mode_and_size(mapper)[1] == mmap.PAGESIZE + 6  # Otherwise the next line gets SIGBUS.
        assert ctypes.string_at(address + mmap.PAGESIZE, 6) == b"record"


def test_lock_drops_the_pages_of_an_accepted_loss_after_a_later_write(cluster):
    name = create_tree(cluster)
    mount = cluster.start_mount(name, "--retry-timeout", "60s")
    with open_on_mounts([mount.path], b"kept" * mmap.PAGESIZE) as (mapper,), mmap.mmap(mapper, 0) as mapping:
        with lose_writes(cluster, name):
            os.pwrite(mapper, b"lost", 0)
            assert mapping[:4] == b"lost"
        os.pwrite(mapper, b"x", mmap.PAGESIZE)
        fcntl.flock(mapper, fcntl.LOCK_EX)
        assert mapping[:4] == b"kept"


def test_seek_data_and_seek_hole_count_dirty_pages_as_data(mounts):
    with open_on_mounts(mounts[:1]) as (mapper,):
        os.ftruncate(mapper, 4 << 20)
        with mmap.mmap(mapper, 0) as mapping:
            mapping[1 << 20] = 1
            assert os.lseek(mapper, 0, os.SEEK_DATA) == 1 << 20
            mapping[3 << 20] = 1
            assert os.lseek(mapper, 3 << 20, os.SEEK_HOLE) > 3 << 20


def test_lock_that_is_granted_just_before_a_detach_extends_a_mapping(shared_cluster):
    name, locked_sizes = create_tree(shared_cluster), []
    paths = [shared_cluster.mount(name), shared_cluster.mount(name, "--retry-timeout", "60s")]

    def extend_and_lock(mapper, other):
        size = os.fstat(other).st_size + 1
        os.ftruncate(other, size)
        try:
            fcntl.flock(mapper, fcntl.LOCK_EX)
        except BlockingIOError:
            time.sleep(0.002)
            return
        assert get_cached_mode_and_size(mapper)[1] == size
        fcntl.flock(mapper, fcntl.LOCK_UN)
        locked_sizes.append(size)

    with contextlib.ExitStack() as stack:
        for index in range(8):
            mapper, other = stack.enter_context(open_on_mounts(paths, b"a", f"file{index}"))
            mapping = stack.enter_context(mmap.mmap(mapper, 1))
            if index % 2 == 0:  # The other files have no cached page.
                assert mapping[:] == b"a"
            stack.enter_context(repeat_in_threads(functools.partial(extend_and_lock, mapper, other), 1))
        for _ in range(10):
            send_verb(shared_cluster, "detach", name)
            send_verb(shared_cluster, "attach", name)
            locked_sizes.clear()
            wait_until(lambda: len(locked_sizes) >= 40, "40 locks after the attach")
