"""A volume with long runs of keys, which its nodes scan and compare off their event loops, moves while it changes."""

import os
import random

import pytest

from harness.files import RETRY_OPTIONS, Mover, describe_tree

pytestmark = pytest.mark.root
FILE_COUNT = 1500


def test_small_files_and_their_snapshot_move_during_changes(cluster):
    cluster.create_volume("tree", kind="file")
    root, generator = cluster.mount("tree", *RETRY_OPTIONS), random.Random(1)
    expected = {str(index): os.urandom(generator.randrange(4000)) for index in range(FILE_COUNT)}
    for name, data in expected.items():
        (root / name).write_bytes(data)
    in_snapshot = describe_tree(root)
    cluster.run("snapshot", "create", "tree@s")
    with Mover(cluster, "tree"):
        for name in generator.sample(list(expected), FILE_COUNT // 2):
            if generator.random() < 0.5:
                (root / name).unlink()
                del expected[name]
            else:
                expected[name] = os.urandom(100)
                (root / name).write_bytes(expected[name])
    assert {path.name: path.read_bytes() for path in root.iterdir()} == expected
    assert describe_tree(cluster.mount("tree@s", *RETRY_OPTIONS)) == in_snapshot
    cluster.run("verify", "tree")
    assert not [log for log in cluster.log_directory.iterdir() if "the copy differs" in log.read_text()]
