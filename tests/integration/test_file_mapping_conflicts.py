"""Stores and writes of several mounts to one mapped page all take effect, in their order."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import sqlite3
import threading

import pytest

from harness.files import LIBC
from harness.mounts import needs_shared_mappings, open_on_mounts, repeat_in_threads

pytestmark = [pytest.mark.root, needs_shared_mappings]

MNT_FORCE = 1


def test_writeback_after_a_conflict_does_not_repeat_its_stores(mounts):
    with open_on_mounts(mounts, b".....") as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        mapping[:3] = b"old"
        os.pwrite(other, b"x", 3)
        mapping.flush()
        os.pwrite(other, b"new", 0)
        mapping[4:] = b"y"
        mapping.flush()
        assert os.pread(other, 5, 0) == b"newxy"


def test_store_of_the_former_bytes_replaces_another_mounts_write(mounts):
    with open_on_mounts([*mounts, mounts[0]], b"idle") as (mapper, other, reader), mmap.mmap(mapper, 0) as mapping:
        assert mapping[:] == b"idle"
        os.pwrite(other, b"busy", 0)
        mapping[:] = b"idle"
        assert os.pread(reader, 4, 0) == b"idle"
        for descriptor in mapper, reader:
            os.close(os.dup(descriptor))
            os.fsync(descriptor)
        assert os.pread(other, 4, 0) == b"idle"


@pytest.mark.parametrize("uses_lock", [True, False], ids=["flock", "fstat"])
def test_mounts_take_turns_in_one_page_beside_writes_to_another(mounts, uses_lock):
    with open_on_mounts(mounts, bytes(2 * mmap.PAGESIZE)) as descriptors, contextlib.ExitStack() as stack:
        mappings = [stack.enter_context(mmap.mmap(descriptor, 1)) for descriptor in descriptors]
        for descriptor in descriptors:
            stack.enter_context(repeat_in_threads(lambda target=descriptor: os.pwrite(target, b"w", mmap.PAGESIZE), 1))
        for descriptor, mapping in list(zip(descriptors, mappings)) * 50:
            fcntl.flock(descriptor, fcntl.LOCK_EX) if uses_lock else os.fstat(descriptor)
            mapping[0] += 1
            mapping.flush()
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        assert os.pread(descriptors[0], 1, 0) == bytes([100])


def test_sqlite_with_mapped_reads_keeps_the_rows_of_two_mounts(mounts):
    with contextlib.ExitStack() as stack:
        connections = [sqlite3.connect(mount / "database", isolation_level=None) for mount in mounts]
        for connection in connections:
            stack.callback(connection.close)
            connection.execute("PRAGMA mmap_size = 100000000").fetchall()
        connections[0].execute("CREATE TABLE records(data)")
        for row_count, connection in enumerate(connections * 5, 1):
            connection.execute("INSERT INTO records VALUES (0)")
            assert connection.execute("SELECT count(*) FROM records").fetchall() == [(row_count,)]


def test_truncation_of_a_dirty_file_ends_beside_stats_and_another_mounts_appends(mounts):
    with open_on_mounts(mounts, bytes(mmap.PAGESIZE)) as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        # Only an abort ends the calls of a deadlocked mount.
        (watchdog := threading.Timer(60, LIBC.umount2, [bytes(mounts[0]), MNT_FORCE])).start()
        try:
            with (repeat_in_threads(lambda: os.pwritev(other, [bytes(mmap.PAGESIZE)], 0, os.RWF_APPEND), 1),
                  repeat_in_threads(lambda: os.fstat(mapper), 2)):
                for _ in range(200):
                    size = os.fstat(mapper).st_size
                    ctypes.memmove(address, value := os.urandom(8), 8)
                    os.ftruncate(mapper, size + mmap.PAGESIZE)
        finally:
            watchdog.cancel()
        mapping.flush()
        assert os.pread(other, 8, 0) == value
