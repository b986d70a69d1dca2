"""FIL-8: a store through a shared mapping is lost if the file grows while a futimens is delayed in the kernel.

On the mapping's mount, a process of low priority loops over futimens, whose reply restores an earlier size. Another one
reads the former last page after each growth, which raises the size, then stores to the new one and calls msync.
--control: no process calls futimens.
"""

import mmap
import os
import time

from mount_harness import Cluster, get_error_name, run_test, start_child

MAX_SIZE, DURATION = 200 * mmap.PAGESIZE, 120


def repeat_on_cpu(function, deadline, nice_value=0):
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    os.nice(nice_value)
    while time.monotonic() < deadline:
        function()


def test_store(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    mounts = [cluster.mount_tree("tree")[0] for _ in range(2)]
    mapper, other = (os.open(mount / "file", os.O_RDWR | os.O_CREAT) for mount in mounts)
    os.ftruncate(mapper, MAX_SIZE)
    mapping, source = mmap.mmap(mapper, MAX_SIZE), open("/dev/urandom", "rb", 0)
    sink, deadline = os.memfd_create("sink"), time.monotonic() + DURATION
    for _ in range(2):
        start_child(repeat_on_cpu, lambda: None, deadline)
    if not is_control:
        start_child(repeat_on_cpu, lambda: os.utime(mapper, (1, 1)), deadline, 10)
    while time.monotonic() < deadline:
        os.ftruncate(mapper, 1)
        for offset in range(mmap.PAGESIZE, MAX_SIZE, mmap.PAGESIZE):
            os.ftruncate(other, offset + 8)
            mapping.madvise(mmap.MADV_DONTNEED)
            os.posix_fadvise(mapper, 0, 0, os.POSIX_FADV_DONTNEED)
            get_error_name(os.pwrite, sink, memoryview(mapping)[offset - mmap.PAGESIZE:][:1], 0)
            # A system call gets EFAULT where a store would get SIGBUS.
            store_result = get_error_name(source.readinto, memoryview(mapping)[offset:offset + 8])
            if store_result == get_error_name(mapping.flush) == "OK" and os.pread(other, 8, offset) == bytes(8):
                print(f"msync succeeded, and the 8 bytes at offset {offset} are zeros; expected the stored bytes")
                return True
    return False


run_test(test_store)
