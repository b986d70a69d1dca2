"""P3, FIL-4: lseek(SEEK_END) returns the size from before another mount's acknowledged truncation.

One mount appends to a file and truncates it. After each truncation, lseek(SEEK_END) runs on a second mount, where
other processes call fstat.
--control: they do not run.
"""

import os

from mount_harness import Cluster, run_test, start_child

ROUND_COUNT, READER_COUNT = 3000, 2


def read_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.fstat(descriptor)


def test_seek_end(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    paths = [cluster.mount_tree("tree")[0] / "log" for _ in range(2)]
    paths[0].touch()
    for _ in range(0 if is_control else READER_COUNT):
        start_child(read_repeatedly, paths[1])
    truncator, seeker = (os.open(path, os.O_RDWR) for path in paths)
    stale_count = 0
    for _ in range(ROUND_COUNT):
        os.pwrite(truncator, b"r" * 100, 0)
        os.ftruncate(truncator, 0)
        stale_count += os.lseek(seeker, 0, os.SEEK_END) != 0
    print(f"{stale_count} of {ROUND_COUNT} lseek calls returned a stale size; expected 0")
    return stale_count > 0


run_test(test_seek_end)
