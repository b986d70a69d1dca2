"""FIL-3: after another mount's chmod, a mount ignores the groups of a caller outside its PID namespace.

--control: the same mount changes the mode.
"""

import os

from mount_harness import Cluster, get_error_name, run_test


def test_groups(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    contained = cluster.mount_tree("tree", prefix=["unshare", "--pid", "--fork", "--kill-child"])[0] / "directory"
    other = cluster.mount_tree("tree")[0] / "directory"
    contained.mkdir(0o700)
    os.fchown(os.open(contained, os.O_RDONLY), 0, 50)
    (contained if is_control else other).chmod(0o770)
    os.setgroups([50])
    os.seteuid(1000)
    result = get_error_name((contained / "child").mkdir)
    print(f"mkdir by a member of the directory's group: {result}; expected OK")
    return result != "OK"


run_test(test_groups)
