"""The shortcuts that keep the mount's permission checks cheap must not hide a change or lose a reply."""

import concurrent.futures
import os
import random

import pytest

pytestmark = pytest.mark.root


def test_first_stats_in_random_order_see_later_changes(mounts):
    indexes = list(range(300))
    for index in indexes:
        (mounts[1] / str(index)).write_bytes(bytes(index))
    random.Random(1).shuffle(indexes)
    assert [(mounts[0] / str(index)).stat().st_size for index in indexes] == indexes
    for index in indexes[:20]:
        os.truncate(mounts[1] / str(index), 1000)
        assert (mounts[0] / str(index)).stat().st_size == 1000


@pytest.mark.parametrize("mount_index", [0, 1])
@pytest.mark.parametrize("change", ["create", "link", "rename", "replace"])
def test_name_added_to_a_new_directory_is_found(mounts, mount_index, change):
    (mounts[0] / "first").touch()
    root = mounts[mount_index]
    if change == "link":
        os.link(root / "first", root / "added")
    elif change == "rename":
        (root / "first").rename(root / "added")
    else:
        (root / "added").touch()
    if change == "replace":
        (root / "first").unlink()  # The entry count is the same as before.
    (mounts[0] / "last").touch()
    assert (mounts[0] / "added").exists()


def test_concurrent_creates_of_two_mounts_are_all_found(mounts):
    def create_files(root, name):
        for index in range(100):
            os.mknod(root / str(index) / name)

    for index in range(100):
        (mounts[0] / str(index)).mkdir()
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        list(executor.map(create_files, mounts, "ab"))
    assert all((root / str(index) / name).exists() for root in mounts for index in range(100) for name in "ab")


def test_each_of_many_concurrent_callers_gets_its_own_reply(mounts):
    def append_and_stat(index):
        path = mounts[0] / str(index)
        with path.open("ab", 0) as file:
            for count in range(1, 21):
                file.write(bytes(index))
                assert {path.stat().st_size for _ in range(10)} == {count * index}

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(append_and_stat, range(1, 17)))
