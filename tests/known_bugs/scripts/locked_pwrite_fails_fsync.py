"""FIL-4: on a mount without a probe, fsync waits 5 s and fails for a program whose mapping is read-only.

The program locks the file, reads through a mapping, and writes with pwrite. All steps are sequential.
--control: the other mount does not shrink the file.
"""

import contextlib
import fcntl
import mmap
import os
import time

from mount_harness import Cluster, get_error_name, run_test

IN_CONTAINER = ["unshare", "--pid", "--fork", "--kill-child", "setpriv", "--bounding-set", "-dac_read_search"]
SIZE = 4 * mmap.PAGESIZE


@contextlib.contextmanager
def hold_lock(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    yield
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def test_fsync(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    path = cluster.mount_tree("tree", prefix=IN_CONTAINER)[0] / "file"
    other = os.open(cluster.mount_tree("tree")[0] / "file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(other, SIZE)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, SIZE, prot=mmap.PROT_READ)
    for size in [SIZE, SIZE if is_control else mmap.PAGESIZE, SIZE]:
        with hold_lock(other):
            os.ftruncate(other, size)
        with hold_lock(descriptor):
            any(mapping[:os.fstat(descriptor).st_size])
    with hold_lock(descriptor):
        os.pwrite(descriptor, b"w", 0)
        start_time = time.monotonic()
        result = get_error_name(os.fsync, descriptor)
    print(f"fsync: {result} after {time.monotonic() - start_time:.1f} s; expected OK")
    return result != "OK"


run_test(test_fsync)
