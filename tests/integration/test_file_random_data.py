"""Changes and reads one file by every kind of call on two mounts, and compares each result with a copy in memory."""

import ctypes
import mmap
import os
import random

import pytest

from harness.files import LIBC
from harness.mounts import get_cached_mode_and_size, needs_shared_mappings, open_on_mounts, read_with_sendfile

pytestmark = [pytest.mark.root, needs_shared_mappings]

MAX_OFFSET, MAX_LENGTH = 40_000, 10_000
PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


class OpenFile:
    """Each run_ method is an operation on [start, end). It updates `expected`, or checks the file against that."""

    def __init__(self, descriptor, mapping, expected):
        self.descriptor, self.mapping, self.expected = descriptor, mapping, expected

    def record_write(self, start, data):
        self.expected.extend(bytes(max(0, start - len(self.expected))))
        self.expected[start:start + len(data)] = data

    def run_pwrite(self, start, end):
        os.pwrite(self.descriptor, data := os.urandom(end - start), start)
        self.record_write(start, data)

    def run_append(self, start, end):
        if len(self.expected) < MAX_OFFSET:
            os.pwritev(self.descriptor, [data := os.urandom(end - start)], 0, os.RWF_APPEND)
            self.expected.extend(data)

    def run_store(self, start, end):
        data = os.urandom(len(self.expected[start:end]))
        self.mapping[start:start + len(data)] = self.expected[start:end] = data

    def run_ftruncate(self, start, _end):
        os.ftruncate(self.descriptor, start)
        self.expected[:] = self.expected[:start].ljust(start, b"\0")

    def run_fallocate(self, start, end):
        os.posix_fallocate(self.descriptor, start, end - start)
        self.record_write(end, b"")

    def run_punch(self, start, end):
        assert LIBC.fallocate(self.descriptor, PUNCH_HOLE_MODE, ctypes.c_long(start), ctypes.c_long(end - start)) == 0
        self.expected[start:end] = bytes(len(self.expected[start:end]))

    def run_copy(self, start, end):
        if data := self.expected[:min(start, end - start)]:
            assert os.copy_file_range(self.descriptor, self.descriptor, len(data), 0, start) == len(data)
            self.record_write(start, data)

    def run_pread(self, start, end):
        assert os.pread(self.descriptor, end - start, start) == self.expected[start:end]

    def run_load(self, start, end):
        assert self.mapping[start:min(end, len(self.expected))] == self.expected[start:end]

    def run_sendfile(self, _start, _end):
        assert read_with_sendfile(self.descriptor) == self.expected


OPERATIONS = [operation for name, operation in vars(OpenFile).items() if name.startswith("run_")]


def draw_size(generator, limit):
    size = generator.randrange(limit)
    return generator.choice([size, size - size % mmap.PAGESIZE])


@pytest.mark.parametrize("seed, step_count", [(1, 1000), pytest.param(2, 30_000, marks=pytest.mark.large)])
def test_random_calls_on_one_file_agree_with_a_copy_in_memory(varied_mounts, seed, step_count):
    generator, expected = random.Random(seed), bytearray(MAX_OFFSET + MAX_LENGTH)
    with (open_on_mounts(varied_mounts, expected) as descriptors, mmap.mmap(descriptors[0], 0) as first_mapping,
          mmap.mmap(descriptors[1], 0) as second_mapping):
        files = [OpenFile(*pair, expected) for pair in zip(descriptors, [first_mapping, second_mapping])]
        for _ in range(step_count):
            if generator.random() < 0.3:
                files.reverse()
            operation, start = generator.choice(OPERATIONS), draw_size(generator, MAX_OFFSET)
            if operation in (OpenFile.run_pread, OpenFile.run_copy):
                files[1].mapping.flush()  # These read from the owner, and recall no dirty page.
            operation(files[0], start, start + max(1, draw_size(generator, MAX_LENGTH)))
            assert get_cached_mode_and_size(files[1].descriptor)[1] >= len(expected)  # Otherwise a load gets SIGBUS.
    assert (varied_mounts[0] / "file").read_bytes() == expected


@pytest.mark.parametrize("reader", [OpenFile.run_load, OpenFile.run_sendfile])
def test_page_reads_between_appends_that_follow_another_mounts_truncation(mounts, reader):
    """The first append can have the offset from before the truncation, which leaves the kernel's size too large."""
    expected = bytearray(MAX_OFFSET)
    with (open_on_mounts(mounts, expected) as descriptors, mmap.mmap(descriptors[0], 0) as first_mapping,
          mmap.mmap(descriptors[1], 0) as second_mapping):
        appender, truncator = (OpenFile(*pair, expected) for pair in zip(descriptors, [first_mapping, second_mapping]))
        for _ in range(20):
            truncator.run_ftruncate(MAX_OFFSET, None)
            truncator.run_load(0, MAX_OFFSET)  # With cached pages, it cannot wait for the other mount's shrink.
            truncator.run_ftruncate(21_000, None)
            appender.run_append(0, 100)
            reader(appender, 7000, 12_000)
            appender.run_append(0, 100)
            appender.run_pread(0, MAX_OFFSET)
