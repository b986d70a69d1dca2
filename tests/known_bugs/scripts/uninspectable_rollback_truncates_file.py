"""P1: a failed io_submit write truncates the file, if an uninspectable caller has read security.capability before.

--control: the caller does not read that attribute.
"""

import os

from mount_harness import Cluster, get_error_name, run_test, write_with_io_submit


def test_uninspectable_rollback_truncates_file(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    contained = cluster.mount_tree("tree", prefix=["unshare", "--pid", "--fork", "--kill-child"])[0] / "file"
    other = cluster.mount_tree("tree")[0] / "file"
    descriptor = os.open(contained, os.O_RDWR | os.O_CREAT)
    if not is_control:
        get_error_name(os.getxattr, descriptor, "security.capability")
    other.write_bytes(b"kept")
    result = write_with_io_submit(descriptor, address=8, size=1, offset=100)
    content = other.read_bytes()
    print(f"the write returned {result}, content: {content}; expected b'kept'")
    return content != b"kept"


run_test(test_uninspectable_rollback_truncates_file)
