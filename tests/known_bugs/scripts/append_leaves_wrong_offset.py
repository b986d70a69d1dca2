"""FIL-4: the file offset after an O_APPEND write ignores what another mount appends at the same time.

--control: both writers use the same mount.
"""

import concurrent.futures
import os

from mount_harness import Cluster, run_test

RECORD_COUNT = 300


def count_wrong_offsets(path):
    descriptor, wrong_count = os.open(path, os.O_CREAT | os.O_RDWR | os.O_APPEND), 0
    for _ in range(RECORD_COUNT):
        os.write(descriptor, record := os.urandom(16))
        wrong_count += os.pread(descriptor, len(record), os.lseek(descriptor, 0, os.SEEK_CUR) - len(record)) != record
    return wrong_count


def test_append_offset(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    paths = [cluster.mount_tree("tree")[0] / "log" for _ in range(2)]
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        wrong_count = sum(executor.map(count_wrong_offsets, [paths[0], paths[0 if is_control else 1]]))
    print(f"{wrong_count} of {2 * RECORD_COUNT} offsets are not at the end of their record")
    return wrong_count > 0


run_test(test_append_offset)
