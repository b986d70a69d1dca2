"""FIL-2: st_blocks stays too high after a punch of more than 1,048,576 extents.

--control: the file has 10,000 extents.
"""

import ctypes
import os

from mount_harness import Cluster, HarnessError, run_test, start_child

WRITER_COUNT, PUNCH_HOLE_MODE = 128, 3


def write_extents(descriptor, offsets):
    for offset in offsets:
        os.pwrite(descriptor, b"x", offset)


def test_k13(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    path = cluster.mount_tree("tree", "--retry-timeout", "60s")[0] / "file"
    size = 2 * (10_000 if is_control else 1_052_000)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, 2 * size)
    writer_ids = [start_child(write_extents, descriptor, range(2 * index, size, 2 * WRITER_COUNT))
                  for index in range(WRITER_COUNT)]
    if any(os.waitpid(writer_id, 0)[1] for writer_id in writer_ids):
        raise HarnessError("a writer failed")
    if ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE_MODE, ctypes.c_long(1), ctypes.c_long(size)) != 0:
        raise HarnessError("fallocate failed")
    block_count = os.fstat(descriptor).st_blocks
    print(f"st_blocks is {block_count}; expected 1")
    return block_count != 1


run_test(test_k13)
