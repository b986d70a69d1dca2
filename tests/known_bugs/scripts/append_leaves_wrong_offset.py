"""FIL-4, FIL-5: after an O_APPEND write, the file offset ignores what other mounts have appended.

With --control, both writers use the same mount.
"""

import os

from report_harness import Cluster, run_test

RECORD = b"a" * 10


def test_append_offset(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    first_path, second_path = (cluster.mount_tree("tree")[0] / "log" for _ in range(2))
    descriptor = os.open(first_path, os.O_CREAT | os.O_RDWR | os.O_APPEND)
    with open(first_path if is_control else second_path, "ab") as other_file:
        other_file.write(b"b" * 100)
    os.write(descriptor, RECORD)
    end_offset = os.lseek(descriptor, 0, os.SEEK_CUR)
    actual = os.pread(descriptor, len(RECORD), end_offset - len(RECORD))
    print(f"the offset after the append is {end_offset}, expected 110; the bytes before it are {actual}")
    return actual != RECORD


run_test(test_append_offset)
