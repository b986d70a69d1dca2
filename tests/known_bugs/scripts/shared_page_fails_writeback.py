"""FIL-8: msync fails with EIO after another mount has written other bytes of the dirty page.

--control: the other mount writes to the next page.
"""

import mmap
import os

from mount_harness import Cluster, get_error_name, run_test


def test_shared_page(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    mapper, other = (os.open(cluster.mount_tree("tree")[0] / "file", os.O_RDWR | os.O_CREAT) for _ in range(2))
    os.ftruncate(mapper, 2 * mmap.PAGESIZE)
    mapping = mmap.mmap(mapper, mmap.PAGESIZE)
    mapping[:1] = b"a"
    os.pwrite(other, b"b", mmap.PAGESIZE if is_control else 1)
    result = get_error_name(mapping.flush)
    print(f"msync: {result}, content: {os.pread(other, 2, 0)}; expected OK")
    return result != "OK"


run_test(test_shared_page)
