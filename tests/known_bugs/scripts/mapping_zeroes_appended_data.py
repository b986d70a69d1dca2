"""FIL-8: on a mount that can neither probe nor identify its callers, a delayed stat drops a store through a mapping.

A stat of low priority applies another mount's truncation to many cached pages. Meanwhile the file grows again, and a
process that has locked the range of SQLite's shared lock opens it, maps it, and stores to its last page.
--control: the lock has another range, so msync reports the loss.
"""

import fcntl
import mmap
import os
import time

from mount_harness import MIB, Cluster, get_error_name, run_test, start_child

IN_CONTAINER = ["unshare", "--pid", "--fork", "--kill-child", "setpriv", "--bounding-set", "-dac_read_search"]
SQLITE_LOCK_OFFSET, SQLITE_LOCK_LENGTH = 0x40000002, 510
SIZE, LOAD_DURATION = 64 * MIB, 20


def occupy_cpu():
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    deadline = time.monotonic() + LOAD_DURATION
    while time.monotonic() < deadline:
        pass


def apply_truncation(descriptor):
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    os.nice(19)
    os.fstat(descriptor)


def test_store(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    path = cluster.mount_tree("tree", prefix=IN_CONTAINER)[0] / "file"
    other = os.open(cluster.mount_tree("tree")[0] / "file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(other, SIZE)
    reader, sink = os.open(path, os.O_RDONLY), os.memfd_create("sink")
    fcntl.lockf(reader, fcntl.LOCK_SH, SQLITE_LOCK_LENGTH, 0 if is_control else SQLITE_LOCK_OFFSET)
    read_mapping = mmap.mmap(reader, SIZE, prot=mmap.PROT_READ)
    any(read_mapping[::mmap.PAGESIZE])
    start_child(occupy_cpu)
    os.ftruncate(other, 1)
    process_id = start_child(apply_truncation, reader)
    # The write gets EFAULT once the kernel has the smaller size.
    while get_error_name(os.pwrite, sink, memoryview(read_mapping)[-1:], 0) == "OK":
        time.sleep(0.001)
    os.ftruncate(other, SIZE)
    mapper = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(mapper, SIZE)
    mapping[-1:] = b"s"
    os.waitpid(process_id, 0)
    result, last_byte = get_error_name(mapping.flush), os.pread(other, 1, SIZE - 1)
    print(f"msync: {result}; the last byte is {last_byte}; expected b's' or an error")
    return result == "OK" and last_byte != b"s"


run_test(test_store)
