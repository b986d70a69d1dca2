"""A read into a shared mapping is lost if another mount writes the mapped file meanwhile.

--control: the read fills a private buffer, which is then copied into the mapping.
"""

import mmap
import os
import signal
import time

from mount_harness import Cluster, run_test, start_child

RECORD_SIZE, RECORD_COUNT = 8, 2000


def write_repeatedly(descriptor, offset):
    while True:
        os.pwrite(descriptor, b"x", offset)
        time.sleep(0.002)


def test_read_into_mapping(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    local, other = (cluster.mount_tree("tree")[0] for _ in range(2))
    (local / "source").write_bytes(data := os.urandom(RECORD_SIZE * RECORD_COUNT))
    (local / "target").write_bytes(bytes(2 * len(data)))
    source = os.open(local / "source", os.O_RDONLY)
    mapping = mmap.mmap(os.open(local / "target", os.O_RDWR), len(data))
    writer_id = start_child(write_repeatedly, os.open(other / "target", os.O_WRONLY), 2 * len(data) - 1)
    records = [slice(start, start + RECORD_SIZE) for start in range(0, len(data), RECORD_SIZE)]
    for record in records:
        if is_control:
            mapping[record] = os.pread(source, RECORD_SIZE, record.start)
        else:
            assert os.preadv(source, [memoryview(mapping)[record]], record.start) == RECORD_SIZE
    os.kill(writer_id, signal.SIGKILL)
    mapping.flush()
    stored = (other / "target").read_bytes()
    lost_count = sum(stored[record] != data[record] for record in records)
    print(f"{lost_count} of {RECORD_COUNT} records are missing after a successful msync")
    return lost_count > 0


run_test(test_read_into_mapping)
