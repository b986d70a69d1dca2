"""FIL-4, P3: after another mount has moved the working directory, getcwd still gives the old parent.

--control: the same mount moves the directory.
"""

import os
from pathlib import Path

from tree_harness import Cluster, run_test


def test_parent_after_move(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    first_mount, second_mount = (cluster.mount_tree("tree")[0] for _ in range(2))
    for name in ("old", "new"):
        (first_mount / name).mkdir()
        (first_mount / name / "file").write_text(name)
    (first_mount / "old/work").mkdir()
    os.chdir(first_mount / "old/work")
    renaming_mount = first_mount if is_control else second_mount
    os.rename(renaming_mount / "old/work", renaming_mount / "new/work")
    path = Path.cwd().relative_to(first_mount)
    print(f"getcwd gives {path}, expected new/work")
    return path != Path("new/work")


run_test(test_parent_after_move)
