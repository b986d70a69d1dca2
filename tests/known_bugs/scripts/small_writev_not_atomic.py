"""FIL-5: an O_APPEND writev of 3,000 bytes in 300 buffers is interleaved with another mount's appends.

With --control, the same 3,000 bytes are in 100 buffers.
"""

import concurrent.futures
import os

from report_harness import Cluster, HarnessError, run_test

RECORD_SIZE, RECORD_COUNT = 3000, 300


def test_writev_atomicity(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    paths = [cluster.mount_tree("tree")[0] / "log" for _ in range(2)]
    buffer_count = 100 if is_control else 300

    def append_records(path, character):
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        for _ in range(RECORD_COUNT):
            if (
                size := os.writev(descriptor, [character * (RECORD_SIZE // buffer_count)] * buffer_count)
            ) != RECORD_SIZE:
                raise HarnessError(f"writev returned {size}; expected {RECORD_SIZE}")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(append_records, paths, [b"a", b"b"]))
    data = paths[0].read_bytes()
    mixed_count = sum(len(set(data[offset : offset + RECORD_SIZE])) > 1 for offset in range(0, len(data), RECORD_SIZE))
    print(f"{mixed_count} of {2 * RECORD_COUNT} records have bytes of both writers")
    return mixed_count > 0


run_test(test_writev_atomicity)
