"""The guarantees of `fhv mount` across mounts, moves and failures."""

import concurrent.futures
import contextlib
import errno
import fcntl
import mmap
import os
import platform
import re
import signal
import struct
import subprocess
import sys
import time

import pytest

from harness import reserve_port, wait_until
from harness.files import RETRY_OPTIONS, Mover, create_tree, move_owner, read_mount_counter, send_verb, switch_user
from harness.mounts import expect_errno, start_process

pytestmark = pytest.mark.root

MIB = 1 << 20


def lock_description(file, operation):
    """Takes an open file description lock, with the arguments of fcntl.flock."""
    lock_type = fcntl.F_UNLCK if operation & fcntl.LOCK_UN else fcntl.F_WRLCK
    command = fcntl.F_OFD_SETLK if operation & fcntl.LOCK_NB else fcntl.F_OFD_SETLKW
    fcntl.fcntl(file, command, struct.pack("hhqqi", lock_type, os.SEEK_SET, 0, 0, 0))


LOCK_FUNCTIONS = pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf, lock_description])


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(4)


@pytest.fixture
def tree(shared_cluster):
    return create_tree(shared_cluster)


@pytest.fixture
def mounts(shared_cluster, tree):
    return [shared_cluster.mount(tree, *RETRY_OPTIONS) for _ in range(2)]


def try_lock(lock, file):
    with contextlib.suppress(BlockingIOError):
        lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


def get_used_bytes(path):
    status = os.statvfs(path)
    return (status.f_blocks - status.f_bfree) * status.f_frsize


def test_new_tree_is_usable_by_an_unprivileged_user(mounts):
    os.mkfifo(mounts[1] / "private-fifo", 0o644)
    with switch_user(1001, 1001):
        (mounts[0] / "file").write_text("text")
        with expect_errno(errno.EACCES):
            os.open(mounts[0] / "private-fifo", os.O_RDWR)
    assert ((mounts[1] / "file").read_text(), (mounts[1] / "file").stat().st_uid) == ("text", 1001)


def test_open_file_sees_overwrite_that_keeps_size_and_time(mounts):
    with (mounts[0] / "file").open("wb", 0) as writer, (mounts[1] / "file").open("rb", 0) as reader:
        for _ in range(20):
            data = os.urandom(10_000)
            os.pwrite(writer.fileno(), data, 0)
            os.utime(writer.fileno(), ns=(1, 1))
            assert os.pread(reader.fileno(), 20_000, 0) == data


def count_reused_lookups(metrics_address):
    return read_mount_counter(metrics_address, "reused_lookups")


def test_stat_reuses_its_own_lookup_and_sees_every_change(shared_cluster, tree):
    metrics_address = f"127.0.0.1:{reserve_port()}"
    reader = shared_cluster.mount(tree, "--metrics-listen", metrics_address)
    with (shared_cluster.mount(tree) / "file").open("wb", 0) as writer:
        for size in range(1, 101):
            writer.write(b"x")
            assert (reader / "file").stat().st_size == size
    assert count_reused_lookups(metrics_address) > 0


@pytest.mark.skipif([int(part) for part in re.findall(r"\d+", platform.release())[:2]] < [6, 18],
                    reason="FUSE_NOTIFY_PRUNE needs Linux 6.18")
def test_stat_reuses_its_lookup_once_the_file_is_closed(shared_cluster, tree):
    metrics_address = f"127.0.0.1:{reserve_port()}"
    path = shared_cluster.mount(tree, "--metrics-listen", metrics_address) / "file"
    with path.open("wb"):
        assert path.stat().st_size == 0 and count_reused_lookups(metrics_address) == 0
    wait_until(lambda: path.stat().st_size == 0 and count_reused_lookups(metrics_address) > 0, "a reused lookup")


@pytest.mark.parametrize("reference", ["path descriptor", "reopened descriptor", "bind mount"])
def test_getattr_without_a_lookup_sees_the_latest_change(mounts, tmp_path, reference):
    """The thread's previous request is a lookup by an earlier system call, whose attributes are out of date."""
    path = mounts[0] / "file"
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context((mounts[1] / "file").open("wb", 0))
        path.stat()
        if reference == "bind mount":
            (target := tmp_path / "file").touch()
            subprocess.run(["mount", "--bind", path, target], check=True)
            stack.callback(subprocess.run, ["umount", target], check=True)
        elif reference == "path descriptor":
            stack.callback(os.close, target := os.open(path, os.O_PATH))
        else:
            with path.open() as file:
                stack.callback(os.close, target := os.open(f"/proc/self/fd/{file.fileno()}", os.O_PATH))
        for size in range(1, 6):
            writer.write(b"x")
            assert os.stat(target).st_size == size
            time.sleep(0.1)  # The mount asks the kernel to drop the inode meanwhile.
            with expect_errno(errno.ENOTDIR):  # A stat that ends after its lookup.
                os.stat(f"{path}/")


def test_appends_are_atomic_and_run_once_across_moves_and_failover(cluster):
    name = create_tree(cluster)
    paths = [cluster.mount(name, *RETRY_OPTIONS) / "log" for _ in range(2)]
    is_running = True

    def append_records(writer):
        with paths[writer % 2].open("ab", 0) as file:
            count = 0
            while is_running:
                file.write(f"{writer} {count} {'x' * (count % 300)}\n".encode())
                count += 1
        return count

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        counts = [executor.submit(append_records, writer) for writer in range(4)]
        try:
            for _ in range(4):
                move_owner(cluster, name)
            cluster.kill(cluster.get_volume(name)["owner"])
            size = paths[0].stat().st_size
            wait_until(lambda: paths[0].stat().st_size > size + 10_000, "appends after the failover")
        finally:
            is_running = False
    lines = paths[0].read_text().splitlines()
    assert len(lines) == sum(count.result() for count in counts)
    for writer, count in enumerate(counts):
        expected = [f"{writer} {index} {'x' * (index % 300)}" for index in range(count.result())]
        assert expected and [line for line in lines if line.startswith(f"{writer} ")] == expected


@pytest.mark.parametrize("remover", [0, 1])
def test_unlinked_file_stays_open_across_a_move_and_is_freed_after_close(shared_cluster, tree, mounts, remover):
    data = os.urandom(4 * MIB)
    (mounts[0] / "file").write_bytes(data)
    with (mounts[0] / "file").open("rb") as file:
        inode = os.fstat(file.fileno()).st_ino
        (mounts[remover] / "file").unlink()
        move_owner(shared_cluster, tree)
        # Both mounts have reported their open files once this later orphan is freed.
        (mounts[1] / "marker").write_bytes(data)
        (mounts[1] / "marker").unlink()
        wait_until(lambda: get_used_bytes(mounts[1]) < 5 * MIB, "the marker to be freed")
        assert (os.fstat(file.fileno()).st_ino, os.fstat(file.fileno()).st_nlink) == (inode, 0)
        assert file.read() == data
    wait_until(lambda: get_used_bytes(mounts[1]) < MIB, "the file to be freed")


def test_parallel_overwrites_of_one_file_stay_atomic(mounts):
    block_size, thread_count = 64 << 10, 8
    (mounts[0] / "shared").write_bytes(bytes(block_size * (thread_count + 1)))

    def overwrite_blocks(index):
        with (mounts[0] / "shared").open("r+b", 0) as file:
            for _ in range(20):
                for block_index in (0, index):
                    os.pwrite(file.fileno(), bytes([index]) * block_size, block_index * block_size)
                assert len(set(os.pread(file.fileno(), block_size, 0))) == 1

    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(overwrite_blocks, range(1, thread_count + 1)))
    expected = b"".join(bytes([index]) * block_size for index in range(1, thread_count + 1))
    assert (mounts[1] / "shared").read_bytes()[block_size:] == expected


def test_redundant_chmod_undoes_another_mounts_change_and_sets_a_stale_change_time(mounts):
    first, second = (mount / "file" for mount in mounts)
    first.touch()
    for _ in range(20):
        first.chmod(0o600)
        second.chmod(0o640)
        first.chmod(0o600)
        assert second.stat().st_mode & 0o777 == 0o600
    change_time = first.stat().st_ctime_ns
    time.sleep(0.02)
    first.chmod(0o600)
    assert second.stat().st_ctime_ns > change_time


def test_sparse_file_reports_its_holes(mounts):
    with (mounts[0] / "file").open("wb", 0) as file:
        os.pwrite(file.fileno(), b"x" * 8192, 1 << 40)
        file.truncate(1 << 41)
    with (mounts[1] / "file").open("rb", 0) as file:
        assert os.fstat(file.fileno()).st_blocks == 16
        assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == 1 << 40
        assert os.lseek(file.fileno(), 1 << 40, os.SEEK_HOLE) == (1 << 40) + 8192
        assert os.pread(file.fileno(), 4, (1 << 40) - 2) == b"\0\0xx"


def test_quota_refuses_growth_and_can_be_raised(shared_cluster):
    name = create_tree(shared_cluster, size="4M")
    path = shared_cluster.mount(name, *RETRY_OPTIONS)
    assert os.statvfs(path).f_blocks * os.statvfs(path).f_frsize == 4 * MIB
    with expect_errno(errno.EDQUOT):
        (path / "file").write_bytes(bytes(5 * MIB))
    (path / "file").unlink()
    (path / "other").write_bytes(bytes(3 * MIB))
    shared_cluster.run("volume", "resize", name, "--size", "16M")
    (path / "file").write_bytes(bytes(5 * MIB))


def test_directory_lists_in_pages(mounts):
    names = [f"{index}-{'n' * (index % 200)}" for index in range(2500)]
    for name in names:
        os.mknod(mounts[0] / name)
    assert os.listdir(mounts[1]) == names


def test_listing_ends_although_its_reader_recreates_each_file(mounts):
    names = [str(index) for index in range(1100)]  # More than one page.
    for name in names:
        os.mknod(mounts[0] / name)
    with os.scandir(mounts[0]) as entries:
        for name, entry in zip(names, entries, strict=True):
            assert entry.name == name
            os.unlink(entry.path)
            os.mknod(entry.path)


def test_killed_callers_exit_while_the_tree_is_unavailable(cluster):
    name = create_tree(cluster)
    mount = cluster.mount(name, "--retry-timeout", "10m")
    calls = [os.fstat, lambda descriptor: os.pwrite(descriptor, bytes(2 * MIB), 0)]
    has_called = mmap.mmap(-1, len(calls))

    def repeat_call(index):
        descriptor = os.open(mount / str(index), os.O_WRONLY | os.O_CREAT)
        while True:
            calls[index](descriptor)
            has_called[index] = 1

    process_ids = [start_process(lambda: repeat_call(index)) for index in range(len(calls))]
    wait_until(lambda: all(has_called[:]), "the first calls")
    volume = cluster.get_volume(name)
    for role in "owner", "mirror":
        cluster.pause(volume[role])
    try:
        time.sleep(0.2)  # Lets each caller reach the request that gets no answer.
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        for process_id in process_ids:
            wait_until(lambda: os.waitpid(process_id, os.WNOHANG)[0], "a killed caller to exit", timeout=30)
    finally:
        for role in "owner", "mirror":
            cluster.resume(volume[role])
    with (mount / "1").open("ab", 0) as file:
        assert file.write(b"x") == 1 and file.tell() == 2 * MIB + 1


@pytest.mark.skipif(tuple(map(int, os.uname().release.split(".")[:2])) < (6, 6), reason="needs Linux 6.6")
def test_shared_mapping_is_visible_after_msync(mounts):
    (mounts[0] / "file").write_bytes(bytes(20_000))
    with (mounts[0] / "file").open("r+b", 0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[9000:9005] = b"first"
        mapping.flush()
        assert (mounts[1] / "file").read_bytes() == bytes(9000) + b"first" + bytes(10_995)
        os.pwrite(file.fileno(), b"later", 9000)
        assert mapping[9000:9005] == b"later"


MAPPING_PROGRAM = """
import mmap, os, sys
file = open(sys.argv[1], "r+b", 0)
mapping = mmap.mmap(file.fileno(), 0)
mapping[:6] = b"stored"
print(flush=True)
input()
{}
input()
mapping.flush()
"""


@pytest.mark.parametrize("statement", ["os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)",
                                       "assert mapping[-1] == 7"], ids=["writeback", "page_fault"])
def test_mapping_waits_for_a_detached_tree(shared_cluster, tree, statement):
    """A program cannot repeat these: the kernel drops a page whose write failed, and sends SIGBUS after a read."""
    path = shared_cluster.mount(tree) / "file"
    path.write_bytes(b"\7" * 16 * MIB)
    with subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM.format(statement), path], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0) as program:
        program.stdout.readline()
        send_verb(shared_cluster, "detach", tree)
        program.stdin.write(b"\n")
        time.sleep(0.5)
        send_verb(shared_cluster, "attach", tree)
        shared_cluster.wait_until_healthy(tree)
        program.communicate(b"\n")
    assert (program.returncode, path.read_bytes()[:6]) == (0, b"stored")


def test_detached_tree_refuses_with_eagain(shared_cluster, tree):
    path = shared_cluster.mount(tree) / "file"
    with path.open("w+b", 0) as file:
        file.write(b"kept")
        send_verb(shared_cluster, "detach", tree)
        for operation in (lambda: os.pwrite(file.fileno(), b"lost", 0), lambda: os.pread(file.fileno(), 4, 0),
                          path.stat, path.unlink, lambda: os.setxattr(file.fileno(), "user.name", b"lost")):
            with expect_errno(errno.EAGAIN):
                operation()
        with expect_errno(errno.EBUSY):  # No permission check precedes this request.
            os.setxattr(file.fileno(), "trusted.name", b"lost")
        send_verb(shared_cluster, "attach", tree)
        shared_cluster.wait_until_healthy(tree)
        assert os.pread(file.fileno(), 10, 0) == b"kept"


@LOCK_FUNCTIONS
def test_lock_excludes_other_mount_across_a_move_until_close(shared_cluster, tree, mounts, lock):
    with (mounts[1] / "file").open("wb") as second, concurrent.futures.ThreadPoolExecutor(1) as executor:
        with (mounts[0] / "file").open("wb") as first:
            assert try_lock(lock, first)
            waiter = executor.submit(lock, second, fcntl.LOCK_EX)
            move_owner(shared_cluster, tree)
            assert not try_lock(lock, second) and not waiter.done()
        waiter.result(timeout=30)
        with (mounts[0] / "file").open("wb") as third:
            assert not try_lock(lock, third)
            lock(second, fcntl.LOCK_UN)
            assert try_lock(lock, third)


@LOCK_FUNCTIONS
def test_lock_serializes_increments_while_the_tree_moves(shared_cluster, tree, mounts, lock):
    def increment_counter(path):
        count = 0
        while mover.move_count < 3 and mover.is_alive():
            with path.open("r+b", 0) as file:
                lock(file, fcntl.LOCK_EX)
                os.pwrite(file.fileno(), b"%d" % (int(file.read()) + 1), 0)
            count += 1
        return count

    (mounts[0] / "counter").write_text("0")
    with Mover(shared_cluster, tree, 0.2) as mover, concurrent.futures.ThreadPoolExecutor(2) as executor:
        counts = list(executor.map(increment_counter, [mount / "counter" for mount in mounts]))
    assert int((mounts[0] / "counter").read_text()) == sum(counts) > 0


def test_closing_a_file_with_two_locks_keeps_the_flock_of_the_next_open(mounts):
    """The kernel identifies a lock owner by the address of its open file, which the next open can reuse."""
    with (mounts[1] / "file").open("wb") as competitor:
        for _ in range(50):
            with (mounts[0] / "file").open("r+b", 0) as first:
                lock_description(first, fcntl.LOCK_EX)
                fcntl.flock(first, fcntl.LOCK_EX)
            with contextlib.ExitStack() as stack:
                descriptor = os.open(mounts[0] / "file", os.O_RDWR)
                stack.callback(os.close, descriptor)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                time.sleep(0.02)  # The locks of `first` are released asynchronously.
                assert not try_lock(fcntl.flock, competitor)


def test_waiting_for_a_lock_can_be_interrupted(mounts):
    with (mounts[0] / "file").open("wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert subprocess.run(["flock", "--timeout", "0.2", mounts[1] / "file", "true"], timeout=30).returncode == 1


def test_frozen_mount_is_fenced_before_its_lock_is_released(shared_cluster, tree):
    frozen = shared_cluster.start_mount(tree, "--session-timeout", "2s", *RETRY_OPTIONS)
    other = shared_cluster.mount(tree, *RETRY_OPTIONS)
    with (frozen.path / "lock").open("wb") as holder, (frozen.path / "data").open("wb", 0) as data:
        fcntl.flock(holder, fcntl.LOCK_EX)
        frozen.process.send_signal(signal.SIGSTOP)
        try:
            with (other / "lock").open("wb") as successor:
                wait_until(lambda: try_lock(fcntl.flock, successor), "the lock to be released")
                (other / "data").write_text("successor")
        finally:
            frozen.process.send_signal(signal.SIGCONT)
        with expect_errno(errno.EIO):
            data.write(b"stale")
        fcntl.flock(holder, fcntl.LOCK_UN)
        assert (frozen.path / "data").read_text() == "successor"


def test_stopping_a_mount_unmounts_it_and_releases_its_locks(shared_cluster, tree):
    stopped, other = (shared_cluster.start_mount(tree, *RETRY_OPTIONS) for _ in range(2))
    script = "import fcntl, sys; fcntl.lockf(f := open(sys.argv[1], 'w'), fcntl.LOCK_EX); print(flush=True); input()"
    with subprocess.Popen([sys.executable, "-c", script, stopped.path / "file"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as holder, (other.path / "file").open("wb") as file:
        holder.stdout.readline()
        assert not try_lock(fcntl.lockf, file)
        assert stopped.stop() == 0 and not stopped.is_ready()
        assert try_lock(fcntl.lockf, file)
        holder.kill()
    subprocess.run(["umount", other.path], check=True)
    other.path.rmdir()  # Detaches the copies in mount namespaces that concurrent tests, such as store_test, have made.
    assert other.process.wait(timeout=30) == 0


def test_cached_mount_enforces_permissions(shared_cluster, tree):
    path = shared_cluster.mount(tree, "--cache-timeout", "1m")
    (path / "private").mkdir(0o700)
    (path / "private/file").write_text("text")
    with switch_user(1001, 1001), expect_errno(errno.EACCES):
        (path / "private/file").read_text()


def test_cached_mount_opens_a_file_that_another_process_made_readable(shared_cluster, tree, mounts):
    path = shared_cluster.mount(tree, "--cache-timeout", "1m")
    for name in ["first", "second"]:  # A session renewal during one iteration discards that lookup.
        (mounts[0] / name).touch(0o600)
        (path / name).stat()
        subprocess.run(["chmod", "644", path / name], check=True)
        with switch_user(1001, 1001):
            os.close(os.open(path / name, os.O_RDONLY))


def test_mount_names_the_cause_of_bad_arguments(shared_cluster, tree):
    shared_cluster.create_volume("disk")
    directory = shared_cluster.root
    for arguments, expected_status, expected_text in (
            (["disk", directory], 2, "has kind block"),
            (["absent", directory], 3, "'absent' does not exist"),
            ([tree, directory / "absent"], 1, "No such file or directory"),
            ([tree, directory, "--session-timeout", "1ms"], 2, "--session-timeout 1ms")):
        assert expected_text in shared_cluster.run("mount", *arguments, expected_status=expected_status).stderr


@pytest.mark.parametrize("reader", [0, 1])
def test_file_that_is_replaced_continuously_can_always_be_read(shared_cluster, tree, mounts, reader):
    def replace_file():
        (mounts[0] / "next").write_text("complete")
        (mounts[0] / "next").replace(mounts[0] / "file")

    def repeat_while_moving(operation):
        while mover.move_count < 10 and mover.is_alive():
            operation()

    def read_file():
        assert (mounts[reader] / "file").stat().st_size == 8 and (mounts[reader] / "file").read_text() == "complete"

    replace_file()
    with Mover(shared_cluster, tree, 0.1) as mover, concurrent.futures.ThreadPoolExecutor(5) as executor:
        list(executor.map(repeat_while_moving, [replace_file, *[read_file] * 4]))


def test_removed_fifo_and_directory_keep_their_attributes_while_open(mounts):
    os.mkfifo(mounts[0] / "fifo")
    (mounts[0] / "directory").mkdir()
    descriptors = [os.open(mounts[0] / "fifo", os.O_RDWR), os.open(mounts[0] / "directory", os.O_RDONLY)]
    modes = [os.fstat(descriptor).st_mode for descriptor in descriptors]
    (mounts[0] / "fifo").unlink()
    (mounts[0] / "directory").rmdir()
    for descriptor, mode in zip(descriptors, modes):
        assert (os.fstat(descriptor).st_mode, os.fstat(descriptor).st_nlink) == (mode, 0)
        os.close(descriptor)


@pytest.mark.parametrize("create_file, flags", [(os.mkfifo, os.O_RDWR), (os.mkdir, os.O_RDONLY)])
def test_fifo_or_directory_replaced_by_a_rename_keeps_its_attributes_while_open(mounts, create_file, flags):
    create_file(mounts[0] / "source")
    create_file(mounts[0] / "target")
    descriptor = os.open(mounts[0] / "target", flags)
    try:
        inode = os.fstat(descriptor).st_ino
        os.rename(mounts[0] / "source", mounts[0] / "target")
        assert (os.fstat(descriptor).st_ino, os.fstat(descriptor).st_nlink) == (inode, 0)
    finally:
        os.close(descriptor)
