"""System calls that take several requests, between which another call renames or removes their files."""

import concurrent.futures
import contextlib
import errno
import fcntl
import os
import random
import signal
import threading
import time

import pytest

from harness import wait_until
from harness.files import RETRY_OPTIONS, Mover, create_tree
from harness.mounts import expect_errno

pytestmark = pytest.mark.root

ROUND_COUNT = 200


def race_operations(*operations):
    """Calls the `operations` with each round's index at about the same time. Returns each round's errno values."""
    barrier = threading.Barrier(len(operations), timeout=60)

    def run_rounds(operation):
        results, duration = [], 0.0
        for index in range(ROUND_COUNT):
            barrier.wait()
            time.sleep(random.uniform(0, min(duration, 0.02)))
            start_time = time.monotonic()
            try:
                results.append(operation(index) or 0)
            except OSError as error:
                results.append(error.errno)
            duration = time.monotonic() - start_time
        return results

    with concurrent.futures.ThreadPoolExecutor(len(operations)) as executor:
        return list(zip(*executor.map(run_rounds, operations)))


def make_rename(root, source, target):
    return lambda index: os.rename(root / f"{source}{index}", root / f"{target}{index}")


@pytest.mark.parametrize("second_mount", [0, 1])
def test_only_one_of_two_renames_of_a_file_succeeds(mounts, second_mount):
    for index in range(ROUND_COUNT):
        os.mknod(mounts[0] / f"job{index}")
    rounds = race_operations(*(make_rename(mounts[index], "job", "claimed") for index in (0, second_mount)))
    assert {tuple(sorted(results)) for results in rounds} == {(0, errno.ENOENT)}


def test_rename_between_two_links_of_a_file_keeps_both(mounts):
    (mounts[0] / "first").touch()
    os.link(mounts[1] / "first", mounts[1] / "second")
    os.rename(mounts[0] / "first", mounts[0] / "second")
    assert os.listdir(mounts[1]) == ["first", "second"]


def test_directory_that_moves_away_from_the_target_of_a_rename_keeps_its_entries(mounts):
    with contextlib.ExitStack() as stack:
        for index in range(ROUND_COUNT):
            (mounts[0] / f"next{index}").mkdir()
            (mounts[0] / f"current{index}/data").mkdir(parents=True)
            stack.callback(os.close, os.open(mounts[0] / f"current{index}", os.O_RDONLY))
        race_operations(make_rename(mounts[0], "next", "current"), make_rename(mounts[1], "current", "old"))
        assert [os.listdir(mounts[0] / f"old{index}") for index in range(ROUND_COUNT)] == [["data"]] * ROUND_COUNT


def test_parent_of_a_directory_that_another_mount_moved_is_never_the_old_one(mounts):
    for name in ("old", "new"):
        (mounts[0] / name).mkdir()
        (mounts[0] / name / "link").symlink_to(name)
    (mounts[0] / "old/work/child").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, directory := os.open(mounts[0] / "old/work", os.O_RDONLY))
        os.rename(mounts[1] / "old/work", mounts[1] / "new/work")
        assert os.readlink("../link", dir_fd=directory) == "new"
        os.stat("child/..", dir_fd=directory)
        assert os.listdir(mounts[0] / "old") == ["link"]
        (mounts[0] / "new/work").stat()
        assert os.readlink("../link", dir_fd=directory) == "new"
        os.rename(mounts[0] / "new/work", mounts[0] / "old/work")
        assert os.readlink("../link", dir_fd=directory) == "old"


def test_former_parent_of_a_moved_directory_stays_usable(mounts):
    (mounts[0] / "queue/job").mkdir(parents=True)
    (mounts[0] / "queue/job/file").touch()
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, parent := os.open(mounts[0] / "queue", os.O_RDONLY))
        stack.callback(os.close, child := os.open(mounts[0] / "queue/job", os.O_RDONLY))
        os.rename(mounts[1] / "queue/job", mounts[1] / "job")
        for function in os.fstat, os.listdir, lambda directory: os.mkdir("next", dir_fd=directory):
            os.fstat(child)
            function(parent)
        os.rename("file", "file", src_dir_fd=child, dst_dir_fd=parent)
        assert sorted(os.listdir(parent)) == ["file", "next"]


def test_refused_exclusive_create_leaves_no_file(cluster):
    name = create_tree(cluster)
    refusing, retrying = cluster.mount(name), cluster.mount(name, *RETRY_OPTIONS)

    def create_and_remove(directory):
        (retrying / directory).mkdir()
        while mover.move_count < 10 and mover.is_alive():
            try:
                os.close(os.open(refusing / directory / "lock", os.O_CREAT | os.O_EXCL))
            except BlockingIOError:
                assert not (retrying / directory / "lock").exists()
                continue
            try:
                os.unlink(refusing / directory / "lock")
            except BlockingIOError:
                os.unlink(retrying / directory / "lock")

    with Mover(cluster, name, 0.1) as mover, concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(create_and_remove, "abcdef"))


def test_unlocking_each_lost_range_restores_the_mount(shared_cluster):
    name = create_tree(shared_cluster)
    frozen = shared_cluster.start_mount(name, "--session-timeout", "2s", *RETRY_OPTIONS)
    other = shared_cluster.mount(name, *RETRY_OPTIONS)
    (other / "data").write_text("text")

    with (frozen.path / "lock").open("wb") as holder, (other / "lock").open("wb") as successor:
        fcntl.lockf(holder, fcntl.LOCK_EX, 100)
        frozen.process.send_signal(signal.SIGSTOP)
        try:
            fcntl.lockf(successor, fcntl.LOCK_EX, 100)
        finally:
            frozen.process.send_signal(signal.SIGCONT)
        fcntl.lockf(holder, fcntl.LOCK_UN, 99)
        with expect_errno(errno.EIO):
            (frozen.path / "data").read_text()
        fcntl.lockf(holder, fcntl.LOCK_UN, 1, 99)
        assert (frozen.path / "data").read_text() == "text"


def test_paused_mount_keeps_its_unlinked_file_until_it_closes_it(shared_cluster):
    name = create_tree(shared_cluster, size="100M")
    frozen = shared_cluster.start_mount(name, "--session-timeout", "2s", *RETRY_OPTIONS)
    other = shared_cluster.mount(name, *RETRY_OPTIONS)
    with (frozen.path / "file").open("w+b") as file:
        file.write(data := os.urandom(4 << 20))
        (frozen.path / "file").unlink()
        with (frozen.path / "lock").open("wb") as holder, (other / "lock").open("wb") as successor:
            fcntl.lockf(holder, fcntl.LOCK_EX)
            frozen.process.send_signal(signal.SIGSTOP)
            try:
                fcntl.lockf(successor, fcntl.LOCK_EX)  # Waits for the end of the session.
            finally:
                frozen.process.send_signal(signal.SIGCONT)
        assert os.pread(file.fileno(), len(data), 0) == data
    wait_until(lambda: os.statvfs(other).f_bfree * os.statvfs(other).f_frsize > 99 << 20, "the file to be freed")
