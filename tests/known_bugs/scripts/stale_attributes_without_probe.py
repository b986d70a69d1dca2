"""FIL-5: on a mount that cannot run a probe, RWF_APPEND through io_submit leaves a hole after a truncation.

--rollback: a failed io_submit write of an uninspectable caller extends the truncated file, on any mount.
--control: the same mount truncates the file.
"""

import ctypes
import os
import sys

from mount_harness import WITHOUT_PROBE, Cluster, get_error_name, run_test, write_with_io_submit


def test_stale_size(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    is_rollback = "--rollback" in sys.argv
    prefixes = ["unshare", "--pid", "--fork", "--kill-child"] if is_rollback else WITHOUT_PROBE, ()
    paths = [cluster.mount_tree("tree", prefix=prefix)[0] / "file" for prefix in prefixes]
    paths[0].write_bytes(b"old data")
    descriptor, record = os.open(paths[0], os.O_RDWR), ctypes.create_string_buffer(b"new")
    os.truncate(paths[0 if is_control else 1], 0)
    if is_rollback:
        get_error_name(os.getxattr, descriptor, "security.capability")
    result = write_with_io_submit(descriptor, 8 if is_rollback else ctypes.addressof(record), 3, 0, os.RWF_APPEND)
    content, expected = paths[1].read_bytes(), b"new" if result >= 0 else b""
    print(f"the append returned {result}, content: {content}; expected {expected}")
    return content != expected


run_test(test_stale_size)
