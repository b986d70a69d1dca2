"""Reads whose buffer is a shared mapping of a tree's file, while other calls drop its pinned pages."""

import ctypes
import mmap
import os
import time

import pytest

from harness.asynchronous_io import IOCB_CMD_PREAD, submit_operation, submit_operations
from harness.files import RETRY_OPTIONS, create_tree
from harness.mounts import needs_shared_mappings, needs_system_call_numbers, open_on_mounts, run_in_processes

pytestmark = [pytest.mark.root, needs_shared_mappings, needs_system_call_numbers]

LIBC = ctypes.CDLL(None)
LIBC.read.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t]
LIBC.pread.argtypes = [*LIBC.read.argtypes, ctypes.c_long]


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def call_read(source, buffer, _offset):
    return LIBC.read(source, get_address(buffer), len(buffer))


def call_pread(source, buffer, offset):
    return LIBC.pread(source, get_address(buffer), len(buffer), offset)


def call_readv(source, buffer, _offset):
    return os.readv(source, [buffer[:3], buffer[3:]])


def call_preadv(source, buffer, offset):
    return os.preadv(source, [bytearray(offset), buffer], 0) - offset


def call_io_submit(source, buffer, offset):
    return submit_operation(IOCB_CMD_PREAD, source, get_address(buffer), len(buffer), offset)


def write_last_byte(descriptor):
    os.pwrite(descriptor, b"x", os.fstat(descriptor).st_size - 1)


def load_byte(descriptor):
    with mmap.mmap(descriptor, 0) as mapping:
        return mapping[0]


def reopen_file(descriptor):
    os.close(os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY))


def check_reads(source_mount, mounts, read_record=call_pread, drop_pages=write_last_byte, size=8, count=200):
    """Reads `count` records of `size` bytes into a mapping of mounts[0], beside calls of drop_pages on mounts[1]."""
    data, is_finished = os.urandom(size * count), mmap.mmap(-1, 1)

    def read_records():
        try:
            with mmap.mmap(target, len(data)) as mapping:
                for offset in range(0, len(data), size):
                    with memoryview(mapping)[offset:offset + size] as buffer:
                        assert read_record(source, buffer, offset) == size
                mapping.flush()
        finally:
            is_finished[0] = 1

    def drop_repeatedly():
        while not is_finished[0]:
            drop_pages(other)
            time.sleep(0.001)

    with (open_on_mounts([source_mount], data, "source") as (source,),
          open_on_mounts(mounts, bytes(len(data) + 1)) as (target, other)):
        run_in_processes(drop_repeatedly, read_records)
        stored = os.pread(other, len(data), 0)
    assert sum(stored[start:start + size] != data[start:start + size] for start in range(0, len(data), size)) == 0


@pytest.mark.parametrize("read_record", [call_read, call_pread, call_readv, call_preadv])
def test_each_read_call_survives_another_mounts_writes(mounts, read_record):
    check_reads(mounts[0], mounts, read_record)


def test_read_survives_another_mounts_page_faults(mounts):
    check_reads(mounts[0], mounts, drop_pages=load_byte)


@pytest.mark.parametrize("drop_pages", [write_last_byte, load_byte, reopen_file])
def test_read_survives_the_kernels_own_invalidations(mounts, drop_pages):
    check_reads(mounts[0], [mounts[0]] * 2, drop_pages=drop_pages)


@pytest.mark.parametrize("read_record", [call_readv, call_pread, call_io_submit])
def test_read_that_the_kernel_splits_survives_recalls(mounts, read_record):
    check_reads(mounts[0], mounts, read_record, size=(1 << 20) + 70_001, count=3)


@pytest.mark.parametrize("size", [8, (1 << 20) + 70_001])
def test_each_read_of_one_range_in_one_io_submit_survives_recalls(mounts, size):
    data, is_finished = os.urandom(size), mmap.mmap(-1, 1)
    copy_count = 200 if size < mmap.PAGESIZE else 4

    def read_copies():
        try:
            with mmap.mmap(target, 0) as mapping:
                operations = [(get_address(mapping) + index * size, size, 0) for index in range(copy_count)]
                for _ in range(2):
                    mapping[:-1] = bytes(size * copy_count)
                    assert submit_operations(IOCB_CMD_PREAD, source, operations) == [size] * copy_count
                    assert mapping[:-1].count(data) == copy_count
        finally:
            is_finished[0] = 1

    def drop_repeatedly():
        while not is_finished[0]:
            write_last_byte(other)
            time.sleep(0.001)

    with (open_on_mounts(mounts[:1], data, "source") as (source,),
          open_on_mounts(mounts, bytes(size * copy_count + 1)) as (target, other)):
        run_in_processes(drop_repeatedly, read_copies)


def test_open_keeps_the_pages_of_a_shared_mapping(mounts):
    with open_on_mounts(mounts[:1], b"data") as (descriptor,), mmap.mmap(descriptor, 0) as mapping:
        mapping[0] = 1
        reopen_file(descriptor)
        is_resident = ctypes.c_bool()
        assert LIBC.mincore(ctypes.c_void_p(get_address(mapping)), ctypes.c_size_t(1), ctypes.byref(is_resident)) == 0
        assert is_resident.value


def test_read_from_another_tree_survives_recalls(shared_cluster, mounts):
    check_reads(shared_cluster.mount(create_tree(shared_cluster), *RETRY_OPTIONS), mounts)


def test_short_read_changes_no_other_byte_of_its_buffer(mounts):
    with (open_on_mounts(mounts[:1], b"data", "source") as (source,),
          open_on_mounts(mounts, b"-" * 10) as (target, other), mmap.mmap(target, 0) as mapping):
        with memoryview(mapping) as buffer:
            assert os.readv(source, [buffer[6:9], buffer[1:4], buffer[4:6]]) == 4
        mapping.flush()
        assert os.pread(other, 20, 0) == b"-a----dat-"
