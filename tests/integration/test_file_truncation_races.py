"""Truncations whose callers or readers are delayed in the kernel while the file grows again."""

import contextlib
import fcntl
import functools
import mmap
import os
import random
import signal
import subprocess
import time

import pytest

from harness import wait_until
from harness.files import RETRY_OPTIONS, create_tree
from harness.mounts import (mount_in_pid_namespace, needs_shared_mappings, open_on_mounts, read_with_sendfile,
                            run_in_processes, start_process)

pytestmark = [pytest.mark.root, needs_shared_mappings]

PAGE_SIZE = mmap.PAGESIZE
SIZE = 3 * PAGE_SIZE


@contextlib.contextmanager
def run_in_background(function):
    process_id = start_process(function)
    try:
        yield
    finally:
        assert os.waitpid(process_id, 0)[1] == 0


@contextlib.contextmanager
def pause_mount(mount):
    mount.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        mount.process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def enter_covered_mount(path):
    """Covers the mount point before any open, so that the mount has no clone through which to reach its inodes."""
    with contextlib.chdir(path):
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)
        try:
            yield
        finally:
            subprocess.run(["umount", path], check=True)


@pytest.fixture(name="reserved_cpu")
def reserve_cpu():
    """Yields a CPU on which no process that starts afterwards runs, since a real-time thread would delay it too."""
    cpus = os.sched_getaffinity(0)
    if len(cpus) < 2 or subprocess.run(["chrt", "--fifo", "1", "true"], check=False).returncode != 0:
        pytest.skip("delaying the caller needs two CPUs and real-time scheduling")
    cpu = random.choice(list(cpus))
    os.sched_setaffinity(0, cpus - {cpu})
    yield cpu
    os.sched_setaffinity(0, cpus)


@pytest.mark.parametrize("fallback", ["covered", "stalled_read"])
def test_store_survives_a_delayed_caller_of_a_setattr(reserved_cpu, cluster, monkeypatch, fallback):
    """In either fallback, a recall does not get the inode's lock, which that caller holds."""
    name, is_cpu_busy = create_tree(cluster), mmap.mmap(-1, 1)
    monkeypatch.setitem(cluster.environment, "FHV_POLLING", "off")  # Pins no reply writer to the busy CPU.
    local, other, holder = (cluster.start_mount(name, *RETRY_OPTIONS) for _ in range(3))

    def set_priority(priority):
        os.sched_setaffinity(0, {reserved_cpu})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))

    def change_times():
        set_priority(1)
        os.utime(descriptor, (1, 1))

    def occupy_cpu():
        set_priority(2)
        deadline = time.monotonic() + (0.5 if fallback == "covered" else 1.6)
        while time.monotonic() < deadline:
            is_cpu_busy[0] = 1
        os.lseek(descriptor, 0, os.SEEK_END)  # Awaits the caller. An exit would write the inherited mapping back.

    with contextlib.ExitStack() as stack:
        (writer,) = stack.enter_context(open_on_mounts([other.path], bytes(SIZE)))
        stack.enter_context(enter_covered_mount(local.path) if fallback == "covered" else contextlib.chdir(local.path))
        descriptor = stack.enter_context(open("file", "r+b", 0)).fileno()
        mapping = stack.enter_context(mmap.mmap(descriptor, SIZE))
        os.ftruncate(writer, PAGE_SIZE)
        os.lseek(descriptor, 0, os.SEEK_END)
        os.pwrite(writer, b"w", 0)
        if fallback == "stalled_read":
            held, stalled = stack.enter_context(open_on_mounts([holder.path, local.path], b"a", "held"))
            os.pwrite(held, b"b", 0)
            with contextlib.ExitStack() as pause:
                pause.enter_context(pause_mount(holder))
                stack.enter_context(run_in_background(lambda: mmap.mmap(stalled, 1)[0]))
                stack.push(pause.pop_all())
        with pause_mount(other):  # The setattr waits for its capability.
            stack.enter_context(run_in_background(change_times))
            time.sleep(0.2)
            stack.enter_context(run_in_background(occupy_cpu))
            wait_until(lambda: is_cpu_busy[0], "the preemption of the caller")
        wait_until(lambda: os.fstat(writer).st_mtime == 1, "the setattr")
        os.pwrite(writer, b"w", SIZE - 1)
        mapping[-2:-1] = b"s"
        os.lseek(descriptor, 0, os.SEEK_END)  # Takes the inode's lock.
        holder.process.send_signal(signal.SIGCONT)
        mapping.flush()
        assert os.pread(writer, 2, SIZE - 2) == b"sw"


def store_after_shrink_and_growth(mapping, descriptor, other):
    os.ftruncate(other, 1)
    assert os.lseek(descriptor, 0, os.SEEK_END) == 1
    os.pwrite(other, b"w", SIZE - 1)
    mapping[-2:-1] = b"s"
    mapping.flush()
    assert os.pread(other, 2, SIZE - 2) == b"sw"


def test_callers_pass_sizes_and_modes_to_the_kernel_of_a_covered_mount(mounts):
    with (open_on_mounts(mounts[1:], bytes(SIZE)) as (other,), enter_covered_mount(mounts[0]),
          open("file", "r+b", 0) as file, mmap.mmap(file.fileno(), SIZE) as mapping):
        for mode in [0o755, 0o644] * 5:
            store_after_shrink_and_growth(mapping, file.fileno(), other)
            os.utime(file.fileno())
            os.fchmod(other, mode)
            assert os.access("file", os.X_OK) == (mode == 0o755)


def test_msync_fails_on_a_covered_mount_that_cannot_observe_the_caller_of_a_shrink(shared_cluster):
    name = create_tree(shared_cluster)
    with (open_on_mounts([shared_cluster.mount(name)], bytes(SIZE)) as (other,),
          mount_in_pid_namespace(shared_cluster, name) as path, enter_covered_mount(path)):
        descriptor = os.open("file", os.O_RDWR)
        with mmap.mmap(descriptor, SIZE) as mapping, pytest.raises(OSError, match="Input/output error"):
            store_after_shrink_and_growth(mapping, descriptor, other)
        with pytest.raises(OSError, match="Input/output error"):
            os.close(descriptor)


@pytest.mark.parametrize("appender_index", [0, 1], ids=["same_mount", "other_mount"])
def test_no_page_of_zeros_stays_cached_after_a_truncation_and_an_append(mounts, appender_index):
    """Only the readers in the background overlap a truncation."""
    size, is_finished = 16 * PAGE_SIZE, mmap.mmap(-1, 1)

    def read_repeatedly(descriptor):
        while not is_finished[0]:
            read_with_sendfile(descriptor)

    def change_and_check():
        try:
            for _ in range(100):
                os.ftruncate(local, 1)
                os.lseek(appender, 0, os.SEEK_SET)
                for part_size in 1, size // 2, size // 2 - 2:
                    os.write(appender, b"x" * part_size)
                data = read_with_sendfile(local)
                assert (len(data), data.find(0)) == (size, -1)
        finally:
            is_finished[0] = 1

    with open_on_mounts([mounts[0], mounts[appender_index]], b"x") as (local, appender):
        fcntl.fcntl(appender, fcntl.F_SETFL, os.O_APPEND)
        run_in_processes(change_and_check, *[functools.partial(read_repeatedly, local)] * 2)


def test_successive_sendfiles_show_no_zeros_during_truncations_and_another_mounts_appends(mounts):
    """A single call that overlaps both can show zeros on a local file system too."""
    is_finished = mmap.mmap(-1, 1)

    def truncate_repeatedly():
        try:
            for _ in range(200):
                os.ftruncate(local, 0)
                time.sleep(random.random() * 0.002)
        finally:
            is_finished[0] = 1

    def append_repeatedly():
        while not is_finished[0]:
            os.write(appender, b"x" * 2 * PAGE_SIZE)
            time.sleep(random.random() * 0.002)

    def check_repeatedly():
        while not is_finished[0]:
            assert any(0 not in read_with_sendfile(local) for _ in range(2))

    with open_on_mounts(mounts) as (local, appender):
        fcntl.fcntl(appender, fcntl.F_SETFL, os.O_APPEND)
        run_in_processes(truncate_repeatedly, append_repeatedly, check_repeatedly)
