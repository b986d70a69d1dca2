"""Mapped files whose callers are delayed in the kernel, or whose mount ends meanwhile."""

import contextlib
import mmap
import multiprocessing
import os
import random
import signal
import time
from pathlib import Path

import pytest

from harness import wait_until
from harness.files import LIBC, RETRY_OPTIONS, create_tree
from harness.mounts import KERNEL_VERSION, needs_shared_mappings

pytestmark = [pytest.mark.root, needs_shared_mappings]

MNT_FORCE, MNT_DETACH, MS_BIND = 1, 2, 4096
FORK_CONTEXT = multiprocessing.get_context("fork")


def start_child(function, *arguments):
    """The normal exit of a child fails with status 1 if it was forked outside the main thread, as a worker may do."""
    def run_and_exit():
        function(*arguments)
        os._exit(0)

    (process := FORK_CONTEXT.Process(target=run_and_exit)).start()
    return process


def test_stat_that_overtakes_a_delayed_appender_zeroes_no_appended_byte(mounts):
    def repeat_call(function, path, niceness):
        descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
        mapping = mmap.mmap(descriptor, 1)
        if niceness is not None:
            os.sched_setaffinity(0, {cpu})
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
            os.nice(niceness)
        deadline = time.monotonic() + 1.5
        while time.monotonic() < deadline:
            function(path, descriptor, mapping)

    def append_byte(_path, descriptor, _mapping):
        os.write(descriptor, b"r")

    def append_after_delay(_path, descriptor, _mapping):
        time.sleep(random.uniform(0, 0.03))
        os.write(descriptor, b"r")

    def store_byte(_path, descriptor, mapping):
        mapping[:] = b"H"
        if random.random() < 0.001:
            mapping.flush()
            mapping.madvise(mmap.MADV_DONTNEED)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    for name in "abcdef":
        path, other_path = (mount / name for mount in mounts)
        path.write_bytes(b"header")
        cpu = random.choice(list(os.sched_getaffinity(0)))
        callers = [(append_after_delay, other_path, None), (append_byte, path, 5), (store_byte, path, None),
                   (lambda *_: None, path, 0)]
        callers += [(lambda file, *_: file.stat(), path, niceness) for niceness in (0, 0, 0, None, None)]
        if name in "ef":
            callers.append((lambda _path, descriptor, _mapping: os.utime(descriptor), path, 0))
        processes = [start_child(repeat_call, *caller) for caller in callers]
        for process in processes:
            process.join()
        assert {process.exitcode for process in processes} == {0}
        assert other_path.read_bytes().rstrip(b"r") == b"Heade"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["SIGTERM", "SIGKILL"])
def test_mount_and_caller_exit_after_a_signal_while_a_recall_drops_dirty_pages(shared_cluster, tmp_path, signal_number):
    if signal_number == signal.SIGKILL and KERNEL_VERSION < (6, 9):
        pytest.skip("FUSE_NOTIFY_RESEND needs Linux 6.9")
    size = 16 << 20

    def store_and_stat():
        descriptor = os.open(mount.path / "file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, size + 1)
        mapping, other = mmap.mmap(descriptor, size), os.open(other_path / "file", os.O_WRONLY)
        zeros = os.open("/dev/zero", os.O_RDONLY)
        with contextlib.suppress(OSError):
            while True:
                os.readv(zeros, [mapping])  # A system call gets EFAULT where a store would get SIGBUS.
                os.pwrite(other, b"b", size)
                os.fstat(descriptor)

    def is_waiting_for_page():
        with contextlib.suppress(OSError):  # A thread has ended.
            return any(") D " in (task / "stat").read_text() and (task / "syscall").read_text().split()[3:4] == ["0x3"]
                       for task in Path(f"/proc/{mount.process.pid}/task").iterdir())

    tree = create_tree(shared_cluster)
    # LeakSanitizer suspends every thread at the exit, but the one that waits for the page stops only after that exit.
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(shared_cluster.environment, "LSAN_OPTIONS", "detect_leaks=0")
        mount = shared_cluster.start_mount(tree, "--session-timeout", "5s", *RETRY_OPTIONS)
    other_path = shared_cluster.mount(tree, *RETRY_OPTIONS)
    # After SIGTERM, only another path lets MNT_FORCE end a deadlock.
    assert LIBC.mount(bytes(mount.path), bytes(tmp_path), None, MS_BIND, None) == 0
    caller = start_child(store_and_stat)
    try:
        wait_until(is_waiting_for_page, "a notification, which is a writev of 3 buffers, to wait for a page")
        mount.process.send_signal(signal_number)
        assert mount.process.wait(30) == (0 if signal_number == signal.SIGTERM else -signal.SIGKILL)
        caller.join(30)
        assert caller.exitcode == 0
    finally:
        LIBC.umount2(bytes(tmp_path), MNT_FORCE | MNT_DETACH)
