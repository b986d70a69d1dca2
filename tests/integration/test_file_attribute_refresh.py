"""Another mount's truncation or chmod reaches the kernel, although concurrent requests make it ignore replies."""

import concurrent.futures
import contextlib
import errno
import fcntl
import functools
import mmap
import os
import signal
import sqlite3
import struct
import subprocess
import threading
import time

import pytest

from harness.accepted_loss import lose_writes
from harness.environment import wait_until
from harness.files import create_tree, switch_user
from harness.mounts import (get_cached_mode_and_size, needs_shared_mappings, open_on_mounts, repeat_in_threads,
                            start_process)

pytestmark = pytest.mark.root
SQLITE_JOURNAL_MAGIC = bytes.fromhex("d9d505f920a163d7")


@contextlib.contextmanager
def repeat_in_processes(*functions):
    """Unlike threads, the processes keep their user, and do not share the interpreter's lock."""
    def repeat_function(function):
        while True:
            function()

    process_ids = [start_process(functools.partial(repeat_function, function)) for function in functions]
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        statuses = [os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) for process_id in process_ids]
    assert set(statuses) == {-signal.SIGKILL}


@needs_shared_mappings
def test_fstat_passes_on_the_mode_and_the_size_of_a_mapped_file_after_an_ignored_reply(mounts):
    with open_on_mounts(mounts, b"header") as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        assert mapping[:] == b"header"
        os.fchmod(other, 0o604)
        os.pwrite(other, b"record", 6)
        assert os.lseek(mapper, 0, os.SEEK_END) == 12
        os.pwrite(other, b"record", 12)
        os.fstat(mapper)
        assert get_cached_mode_and_size(mapper) == (0o604, 18)


@pytest.mark.parametrize("local_call", [os.fstat, lambda descriptor: os.pwrite(descriptor, b"a", 0),
                                        lambda descriptor: os.posix_fallocate(descriptor, 0, 1)],
                         ids=["fstat", "pwrite", "fallocate"])
def test_access_follows_each_chmod_of_a_growing_mapped_file(mounts, local_call):
    with open_on_mounts(mounts, b"a") as (mapper, other), mmap.mmap(mapper, 0, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == b"a"
        directory = os.open(mounts[0], os.O_PATH)
        local_calls = [lambda: local_call(mapper)] * 2
        with repeat_in_processes(lambda: os.pwritev(other, [b"a"], 0, os.RWF_APPEND), *local_calls):
            for mode in [0o600, 0o644] * 100:
                os.fchmod(other, mode)
                with switch_user(1001, 1001):
                    assert os.access("file", os.R_OK, dir_fd=directory, effective_ids=True) == (mode == 0o644)
        os.close(directory)


def test_kernel_has_the_size_from_each_fstat_after_a_chmod(mounts):
    """A mapping gives SIGBUS beyond the kernel's size."""
    with open_on_mounts(mounts, b"a") as (reader, other):
        os.fchmod(other, 0o640)
        with repeat_in_processes(*[lambda: os.pwrite(reader, b"a", 0)] * 3):
            for size in range(2, 200):
                os.pwrite(other, b"a", size - 1)
                assert os.fstat(reader).st_size == size
                assert get_cached_mode_and_size(reader) == (0o640, size)


def test_open_file_returns_to_its_size_and_mode_before_an_accepted_loss(cluster):
    name = create_tree(cluster)
    mount = cluster.start_mount(name, "--retry-timeout", "60s")
    with open_on_mounts([mount.path], b"kept") as (descriptor,):
        os.fchmod(descriptor, 0o600)
        with lose_writes(cluster, name):
            os.pwrite(descriptor, b"lost", 4)
            os.fchmod(descriptor, 0o666)
        watchdog = threading.Timer(60, mount.process.kill)  # No signal ends a call that waits for the mount.
        watchdog.start()
        try:
            assert os.lseek(descriptor, 0, os.SEEK_END) == 4
        finally:
            watchdog.cancel()
        assert get_cached_mode_and_size(descriptor) == (0o600, 4)


def test_seek_end_follows_each_truncation_beside_stats(mounts):
    with open_on_mounts(mounts) as (seeker, other):
        with repeat_in_processes(lambda: os.fstat(seeker), lambda: os.fstat(seeker), (mounts[0] / "file").stat):
            for _ in range(500):
                os.pwrite(other, bytes(100), 0)
                os.ftruncate(other, 0)
                assert os.lseek(seeker, 0, os.SEEK_END) == 0


def test_lookup_passes_each_chmod_on_beside_writes(varied_mounts):
    with open_on_mounts(varied_mounts, b"a") as (writer, other):
        with repeat_in_processes(*[lambda: os.pwrite(writer, b"a", 0)] * 8):
            for mode in [0o600, 0o644] * 50:
                os.fchmod(other, mode)
                subprocess.run(["test", "-e", varied_mounts[0] / "file"], check=True)
                assert get_cached_mode_and_size(writer)[0] == mode


def test_covered_mount_follows_a_truncation(varied_mounts):
    with open_on_mounts(varied_mounts, b"first") as (local, other):
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", varied_mounts[0]], check=True)
        try:
            os.ftruncate(other, 1)
            assert get_cached_mode_and_size(local)[1] == 1
        finally:
            subprocess.run(["umount", varied_mounts[0]], check=True)


@needs_shared_mappings
@pytest.mark.parametrize("open_flags", [os.O_RDONLY, os.O_PATH], ids=["open", "closed"])
def test_msync_succeeds_beside_a_busy_process_that_applied_a_truncation_before_the_mapping(mounts, open_flags):
    size, has_returned = 2 * mmap.PAGESIZE, mmap.mmap(-1, 1)
    local_path, other_path = (mount / "file" for mount in mounts[:2])
    other_path.write_bytes(bytes(size))
    reader = os.open(local_path, open_flags)
    os.truncate(other_path, 1)

    def apply_truncation():
        os.fstat(reader)
        has_returned[0] = 1
        while True:
            pass

    with repeat_in_processes(apply_truncation):
        os.close(reader)
        wait_until(lambda: has_returned[0], "the fstat to return")
        os.truncate(other_path, size)
        with open(local_path, "r+b", 0) as file, mmap.mmap(file.fileno(), size) as mapping:
            mapping[-1:] = b"s"
            os.fstat(file.fileno())
            mapping.flush()
    assert other_path.read_bytes()[-1:] == b"s"


@needs_shared_mappings
@pytest.mark.parametrize("truncating_mount, extending_mount", [(0, 1), (1, 1), (1, 0)])
def test_store_after_a_truncation_and_a_growth_is_durable(varied_mounts, truncating_mount, extending_mount):
    size = 2 * mmap.PAGESIZE
    with open_on_mounts(varied_mounts, bytes(size)) as descriptors, mmap.mmap(descriptors[0], size) as mapping:
        mapper, other = descriptors
        assert not any(mapping[:])
        os.ftruncate(descriptors[truncating_mount], 1)
        assert [os.fstat(mapper).st_size for _ in range(2)] == [1, 1]
        os.ftruncate(descriptors[extending_mount], size)
        mapping[-1:] = b"t"
        mapping.flush()
        assert os.pread(other, 1, size - 1) == b"t"


@needs_shared_mappings
def test_permission_check_under_the_inode_lock_follows_a_futimens_and_a_growth(varied_mounts):
    with open_on_mounts(varied_mounts, b"a") as (mapper, other), mmap.mmap(mapper, 1) as mapping:
        assert mapping[:] == b"a"
        os.utime(mapper, (1, 1))
        os.ftruncate(other, 2)
        os.setxattr(mapper, "user.name", b"value")
        mapping.flush()
        assert get_cached_mode_and_size(mapper)[1] == 2


@needs_shared_mappings
def test_stores_between_a_mounts_own_truncations_survive_its_stats(varied_mounts):
    size = 2 * mmap.PAGESIZE
    with open_on_mounts(varied_mounts, bytes(size)) as (mapper, other), mmap.mmap(mapper, size) as mapping:
        with repeat_in_processes(*[lambda: os.fstat(mapper)] * 3):
            for value in range(1, 101):
                os.ftruncate(mapper, 1)
                os.ftruncate(mapper, size)
                mapping[-1] = value
                mapping.flush()
                assert os.pread(other, 1, size - 1)[0] == value


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["SIGTERM", "SIGKILL"])
def test_mount_exits_after_a_signal_during_refreshes(shared_cluster, signal_number):
    name = create_tree(shared_cluster)
    mount, other_path = shared_cluster.start_mount(name), shared_cluster.mount(name)
    (other_path / "file").touch()
    descriptor, modes = os.open(mount.path / "file", os.O_PATH), []

    def change_and_read_mode():
        (other_path / "file").chmod(0o600 | len(modes) % 2)
        with contextlib.suppress(OSError):
            modes.append(os.fstat(descriptor).st_mode)

    with repeat_in_threads(change_and_read_mode, 4):
        wait_until(lambda: len(modes) > 20, "20 refreshes")
        mount.process.send_signal(signal_number)
        assert mount.process.wait(30) == (0 if signal_number == signal.SIGTERM else -signal.SIGKILL)
    os.close(descriptor)


@needs_shared_mappings
@pytest.mark.parametrize("truncating_mount, uses_lock", [(0, False), (0, True), (1, False)],
                         ids=["own-fstat", "own-flock", "other-fstat"])
def test_store_after_a_growth_survives_a_slow_truncation_of_the_cached_pages(mounts, truncating_mount, uses_lock):
    size, cpu = 64 << 20, max(os.sched_getaffinity(0))

    def occupy_cpu():
        os.sched_setaffinity(0, {cpu})

    def apply_truncation():
        os.sched_setaffinity(0, {cpu})
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 19)
        os.ftruncate(descriptors[truncating_mount], 1)
        os.fstat(mapper)

    with open_on_mounts(mounts) as descriptors:
        mapper, other = descriptors
        os.ftruncate(mapper, size)
        with mmap.mmap(mapper, size) as mapping:
            assert not any(mapping[::mmap.PAGESIZE])
            with repeat_in_processes(occupy_cpu), concurrent.futures.ThreadPoolExecutor(1) as executor:
                truncation = executor.submit(apply_truncation)
                while get_cached_mode_and_size(mapper)[1] != 1 and not truncation.done():
                    time.sleep(0.001)
                os.ftruncate(other, size)
                fcntl.flock(mapper, fcntl.LOCK_EX) if uses_lock else os.fstat(mapper)
                mapping[-1:] = b"s"
                truncation.result()
            mapping.flush()
        assert os.pread(other, 1, size - 1) == b"s"


@needs_shared_mappings
@pytest.mark.parametrize("refresh_size", [
    os.fstat, lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX),
    lambda descriptor: os.close(os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY))], ids=["fstat", "flock", "open"])
def test_store_after_a_growth_survives_a_delayed_futimens(mounts, refresh_size):
    max_size, cpu = 200 * mmap.PAGESIZE, max(os.sched_getaffinity(0))

    def occupy_cpu():
        os.sched_setaffinity(0, {cpu})

    def change_times():
        occupy_cpu()
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, 0, 10)
        os.utime(mapper, (1, 1))

    with open_on_mounts(mounts, bytes(max_size)) as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        assert mapping[0] == 0
        os.ftruncate(mapper, 1)
        deadline = time.monotonic() + 3
        with repeat_in_processes(occupy_cpu, occupy_cpu, change_times), open("/dev/urandom", "rb", 0) as source:
            for offset in range(mmap.PAGESIZE, max_size, mmap.PAGESIZE):
                os.ftruncate(other, offset + 8)
                refresh_size(mapper)
                with memoryview(mapping)[offset:offset + 8] as target:
                    source.readinto(target)  # A system call gets EFAULT where a store would get SIGBUS.
                mapping.flush()
                assert os.pread(other, 8, offset) != bytes(8)
                if time.monotonic() > deadline:
                    break


def store_without_signal(mapping, offset):
    """Stores 8 random bytes with a system call, which gets EFAULT instead of SIGBUS. Returns False after EFAULT."""
    with open("/dev/urandom", "rb", 0) as source, memoryview(mapping)[offset:offset + 8] as target:
        try:
            return source.readinto(target) == 8
        except OSError as error:
            assert error.errno == errno.EFAULT
            return False


@needs_shared_mappings
def test_msync_succeeds_after_a_page_fault_that_follows_a_finished_truncation(mounts):
    size = 2 * mmap.PAGESIZE
    with open_on_mounts(mounts, bytes(size)) as (mapper, other), mmap.mmap(mapper, size) as mapping:
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            executor.submit(os.ftruncate, mapper, 1).result()
        os.ftruncate(other, size)
        assert mapping[0] == 0
        assert store_without_signal(mapping, size - 8)
        mapping.flush()
        assert os.pread(other, 8, size - 8) != bytes(8)


@needs_shared_mappings
def test_store_after_a_page_fault_beside_a_slow_truncation_is_durable(mounts):
    size, cpu = 96 << 20, max(os.sched_getaffinity(0))

    def occupy_cpu():
        os.sched_setaffinity(0, {cpu})

    def truncate_file():
        occupy_cpu()
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 19)
        os.ftruncate(mapper, 1)

    with open_on_mounts(mounts) as (mapper, other):
        os.ftruncate(mapper, size)
        with mmap.mmap(mapper, size) as mapping:
            assert not any(mapping[size // 3::mmap.PAGESIZE])  # The first page stays uncached.
            with repeat_in_processes(occupy_cpu), concurrent.futures.ThreadPoolExecutor(1) as executor:
                truncation = executor.submit(truncate_file)
                while get_cached_mode_and_size(mapper)[1] != 1 and not truncation.done():
                    time.sleep(0.001)
                os.ftruncate(other, size)
                assert mapping[0] == 0
                assert store_without_signal(mapping, size - 8)
                truncation.result()
            mapping.flush()
            assert os.pread(other, 8, size - 8) != bytes(8)


@needs_shared_mappings
def test_store_after_another_mounts_truncation_and_growth_beside_stats_is_durable(mounts):
    size = 2 * mmap.PAGESIZE
    with open_on_mounts(mounts, bytes(size)) as (mapper, other), mmap.mmap(mapper, size) as mapping:
        assert mapping[-1] == 0
        deadline = time.monotonic() + 3
        with repeat_in_processes(*[lambda: os.fstat(mapper)] * 2):
            while time.monotonic() < deadline:
                os.ftruncate(other, 0)
                os.ftruncate(other, size)
                assert store_without_signal(mapping, size - 8)
                mapping.flush()
                assert os.pread(other, 8, size - 8) != bytes(8)


@needs_shared_mappings
def test_store_survives_a_slow_stat_that_precedes_the_writable_mapping(varied_mounts):
    path, size, cpu = varied_mounts[0], 64 << 20, max(os.sched_getaffinity(0))

    def occupy_cpu():
        os.sched_setaffinity(0, {cpu})

    def apply_truncation():
        occupy_cpu()
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 19)
        os.fstat(reader.fileno())

    with open_on_mounts(varied_mounts[1:]) as (other,), open(path / "file", "rb", 0) as reader:
        os.ftruncate(other, size)
        with mmap.mmap(reader.fileno(), size, prot=mmap.PROT_READ) as mapping:
            assert not any(mapping[::mmap.PAGESIZE])
        os.ftruncate(other, 1)
        with repeat_in_processes(occupy_cpu), concurrent.futures.ThreadPoolExecutor(1) as executor:
            truncation = executor.submit(apply_truncation)
            while get_cached_mode_and_size(reader.fileno())[1] != 1 and not truncation.done():
                time.sleep(0.001)
            os.ftruncate(other, size)
            with open(path / "file", "r+b", 0) as file, mmap.mmap(file.fileno(), size) as mapping:
                mapping[-1:] = b"s"
                truncation.result()
                mapping.flush()
        assert os.pread(other, 1, size - 1) == b"s"


@needs_shared_mappings
def test_sqlite_with_a_mapping_commits_after_truncations(varied_mounts):
    with contextlib.ExitStack() as stack:
        first, second = (stack.enter_context(contextlib.closing(sqlite3.connect(path / "file", isolation_level=None)))
                         for path in varied_mounts)
        first.execute(f"PRAGMA mmap_size = {1 << 20}")
        first.execute("CREATE TABLE items (value)")
        for truncating, extending in [(first, second), (second, first), (second, second)] * 2:
            truncating.execute("DELETE FROM items")
            truncating.execute("VACUUM")
            assert first.execute("SELECT count(*) FROM items").fetchall() == [(0,)]
            extending.execute("INSERT INTO items VALUES (randomblob(40000))")
            first.execute("INSERT INTO items SELECT * FROM items")


@needs_shared_mappings
def test_sqlite_in_wal_mode_commits_after_truncations(varied_mounts):
    """WAL mode needs shared memory, so the mounts use the database in turn."""
    for index, path in enumerate(varied_mounts * 3):
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(contextlib.closing(sqlite3.connect(path / "file", isolation_level=None)))
                           for _ in range(2)]
            if index == 0:
                connections[0].executescript("PRAGMA journal_mode = WAL; CREATE TABLE items (value)")
            for writer, reader in [connections, connections[::-1]]:
                writer.executescript(f"""
                    PRAGMA mmap_size = {1 << 20}; DELETE FROM items; VACUUM; PRAGMA wal_checkpoint(TRUNCATE);
                    INSERT INTO items VALUES (randomblob(40000)); PRAGMA wal_checkpoint(TRUNCATE)""")
                assert reader.execute("SELECT length(value) FROM items").fetchall() == [(40000,)]


@needs_shared_mappings
@pytest.mark.parametrize("has_hot_journal", [False, True], ids=["unlocked-stat", "hot-journal"])
def test_sqlite_gets_no_error_after_another_mounts_vacuum(varied_mounts, has_hot_journal):
    with contextlib.ExitStack() as stack:
        local, other = (stack.enter_context(contextlib.closing(sqlite3.connect(path / "file", isolation_level=None)))
                        for path in varied_mounts)
        other.executescript("CREATE TABLE items (value); INSERT INTO items VALUES (randomblob(40000))")
        local.executescript(f"PRAGMA mmap_size = {1 << 20}; SELECT * FROM items")
        other.executescript("DELETE FROM items; VACUUM")
        if has_hot_journal:
            assert local.execute("SELECT * FROM items").fetchall() == []
        else:
            sqlite3.connect(varied_mounts[0] / "file").close()
        other.execute("INSERT INTO items VALUES (randomblob(40000))")
        if has_hot_journal:
            # The rollback of a journal without page records calls fsync without a write.
            (page_count, page_size), = other.execute("SELECT * FROM pragma_page_count, pragma_page_size").fetchall()
            header = SQLITE_JOURNAL_MAGIC + struct.pack(">5I", 0, 0, page_count, 512, page_size)
            (varied_mounts[1] / "file-journal").write_bytes(header.ljust(512, b"\0"))
        local.execute("INSERT INTO items VALUES (1)")
        assert other.execute("SELECT count(*) FROM items").fetchall() == [(2,)]
