"""FIL-2: two mounts both get an exclusive lock on a directory or a FIFO.

--control: both locks are taken on one mount.
"""

import fcntl
import os

from mount_harness import Cluster, get_error_name, run_test


def test_k9(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    mount_points = [cluster.mount_tree("tree")[0] for _ in range(2)]
    (mount_points[0] / "directory").mkdir()
    os.mkfifo(mount_points[0] / "fifo")
    results = []
    for name in "directory", "fifo":
        first, second = (os.open(mount_points[index] / name, os.O_NONBLOCK) for index in (0, 0 if is_control else 1))
        fcntl.flock(first, fcntl.LOCK_EX)
        results.append(get_error_name(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB))
        print(f"second lock of the {name}: {results[-1]}; expected EAGAIN")
    return "OK" in results


run_test(test_k9)
