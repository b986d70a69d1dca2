"""FIL-8: a store through a shared mapping is lost if the file grows while a call still drops its truncated pages.

A file is truncated and extended again. On the mapping's mount, a process of idle priority applies the truncation, and
meanwhile another one learns the new size, stores to the last page and calls msync. The mount lacks CAP_DAC_READ_SEARCH,
and its callers are outside its PID namespace.
--control: the store follows the end of the first process.
"""

import ctypes
import mmap
import os
import signal
import struct
import time

from mount_harness import MIB, WITHOUT_PROBE, Cluster, run_test, start_child, wait_until

SIZE, ROUND_COUNT = 128 * MIB, 5
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200


def get_cached_size(descriptor):
    status = ctypes.create_string_buffer(256)
    ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status)
    return struct.unpack_from("40xQ", status)[0]


def occupy_cpu(cpu):
    os.sched_setaffinity(0, {cpu})
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        pass


def apply_truncation(descriptor, other, cpu):
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    os.ftruncate(other, 1)
    os.fstat(descriptor)


def test_store(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    prefix = ["unshare", "--pid", "--fork", "--kill-child", *WITHOUT_PROBE]
    mounts = [cluster.mount_tree("tree", prefix=prefix)[0] for _ in range(2)]
    cpu = max(os.sched_getaffinity(0))
    for name in map(str, range(ROUND_COUNT)):
        mapper, other = (os.open(mount / name, os.O_RDWR | os.O_CREAT) for mount in mounts)
        os.ftruncate(mapper, SIZE)
        mapping = mmap.mmap(mapper, SIZE)
        mapping[::mmap.PAGESIZE]
        competitor, truncator = start_child(occupy_cpu, cpu), start_child(apply_truncation, mapper, other, cpu)
        wait_until(lambda: get_cached_size(mapper) == 1, "the kernel to lower its size", interval=0.001)
        if is_control:
            os.waitpid(truncator, 0)
        os.ftruncate(other, SIZE)
        os.fstat(mapper)
        mapping[-1:] = b"s"
        os.kill(competitor, signal.SIGKILL)
        os.waitpid(competitor, 0)
        if not is_control:
            os.waitpid(truncator, 0)
        mapping.flush()
        if (content := os.pread(other, 1, SIZE - 1)) != b"s":
            print(f"round {name}: msync succeeded, and the last byte is {content}; expected b's'")
            return True
        mapping.close()
    return False


run_test(test_store)
