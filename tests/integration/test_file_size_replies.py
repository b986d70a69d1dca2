"""The kernel's size of an open file after sequences of lookups, seeks and another mount's changes."""

import mmap
import os

import pytest

from harness.files import create_tree
from harness.mounts import (get_cached_mode_and_size, mount_in_pid_namespace, needs_shared_mappings, open_on_mounts,
                            repeat_in_threads)

pytestmark = [pytest.mark.root, needs_shared_mappings]


def look_up_path(path):
    os.close(os.open(path, os.O_PATH))


def test_mode_of_a_growing_file_reaches_the_kernel_after_an_ignored_reply(mounts):
    with open_on_mounts(mounts, b"header") as (reader, other):
        os.fchmod(other, 0o604)
        os.pwrite(other, b"record", 6)
        assert os.lseek(reader, 0, os.SEEK_END) == 12
        os.pwrite(other, b"record", 12)
        os.fstat(reader)
        assert get_cached_mode_and_size(reader) == (0o604, 18)


@pytest.mark.parametrize("changes_mode", [False, True], ids=["lookup", "chmod"])
def test_seek_end_of_a_mapped_file_follows_a_growth_and_a_truncation(mounts, changes_mode):
    with open_on_mounts(mounts, b"a" * 100) as (seeker, other), mmap.mmap(seeker, 0) as mapping:
        assert mapping[:1] == b"a"
        os.ftruncate(other, 200)
        if changes_mode:
            os.pwrite(seeker, b"b", 100)
            os.fchmod(other, 0o604)
        look_up_path(mounts[0] / "file")
        os.ftruncate(other, 150)
        assert os.lseek(seeker, 0, os.SEEK_END) == 150


def test_seek_end_follows_each_truncation_between_the_mounts_own_writes(mounts):
    with open_on_mounts(mounts) as (seeker, other):
        for size in range(10, 70, 10):
            os.ftruncate(other, size)
            assert os.lseek(seeker, 0, os.SEEK_END) == size
            os.write(seeker, b"a" * 200)


def test_seek_end_follows_a_second_truncation_after_a_chmod(mounts):
    with open_on_mounts(mounts, b"a" * 100) as (seeker, other):
        os.fchmod(other, 0o604)
        for size in 100, 20, 200:
            os.ftruncate(other, size)
            assert os.fstat(seeker).st_size == size
        os.ftruncate(other, 150)
        assert os.lseek(seeker, 0, os.SEEK_END) == 150


def test_fstat_refreshes_mapped_pages_after_a_write_and_a_chmod(mounts):
    with open_on_mounts(mounts, b"old") as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        os.utime(mapper, (1, 1))
        assert mapping[:] == b"old"
        os.pwrite(other, b"new", 0)
        os.fchmod(other, 0o604)
        os.utime(other, (1, 1))
        os.fstat(mapper)
        assert mapping[:] == b"new"


def test_unidentified_caller_stores_zeros_over_records_that_it_appended_beside_stats(shared_cluster):
    with mount_in_pid_namespace(shared_cluster, create_tree(shared_cluster)) as mount:
        with open_on_mounts([mount]) as (mapper,):
            with repeat_in_threads((mount / "file").stat, 2):
                for index in range(50):
                    os.pwrite(mapper, b"record", 6 * index)
            os.ftruncate(mapper, 400)
            with mmap.mmap(mapper, 0) as mapping:
                for content in bytes(400), b"a" * 400, bytes(400):
                    mapping[:] = content
                    mapping.flush()
                    assert (mount / "file").read_bytes() == content
