"""FIL-5: RWF_APPEND through io_submit leaves a hole after another mount's truncation.

--control: the same mount truncates the file.
"""

import ctypes
import os

from mount_harness import Cluster, run_test, write_with_io_submit


def test_k1(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    paths = [cluster.mount_tree("tree")[0] / "file" for _ in range(2)]
    paths[0].write_bytes(b"old data")
    descriptor, record = os.open(paths[0], os.O_RDWR), ctypes.create_string_buffer(b"new")
    os.truncate(paths[0 if is_control else 1], 0)
    result = write_with_io_submit(descriptor, ctypes.addressof(record), 3, 0, os.RWF_APPEND)
    content = paths[1].read_bytes()
    print(f"the append returned {result}, content: {content}; expected an error or b'new'")
    return result >= 0 and content != b"new"


run_test(test_k1)
