"""A file tree of release 0.4 gains data shards."""

import os

import pytest

from harness import BINARY, wait_until
from harness.files import RETRY_OPTIONS, describe_tree

pytestmark = [pytest.mark.large, pytest.mark.root]
NODE_NAMES = ("n0", "n1", "n2", "n3", "n4")
MIB = 1 << 20


def list_shard_bytes(cluster, name):
    volume = cluster.get_volume(name)
    return [shard["allocated_bytes"] for shard in volume.get("shards", [volume])]


def test_tree_of_release_0_4_offloads_with_its_snapshot(create_cluster, build_release):
    cluster = create_cluster(len(NODE_NAMES), binary=build_release("170f430"))
    cluster.create_volume("tree", kind="file", owner="n0", mirror="n1")
    mount = cluster.start_mount("tree", *RETRY_OPTIONS)
    for name in ("replaced", "kept"):
        (mount.path / name).write_bytes(os.urandom(3 * MIB))
    in_snapshot = describe_tree(mount.path)
    cluster.run("snapshot", "create", "tree@s")
    (mount.path / "replaced").write_bytes(os.urandom(3 * MIB))
    in_head = describe_tree(mount.path)
    mount.stop()

    cluster.binary = BINARY
    for action in (cluster.kill, cluster.start):
        for name in NODE_NAMES:
            action(name)
    cluster.wait_until_healthy("tree")
    cluster.run("volume", "resize", "tree", "--size", "1G", "--shard-size", MIB)
    wait_until(lambda: list_shard_bytes(cluster, "tree")[0] < 2 * MIB, "the root to shrink", 120)
    cluster.run("drain", "--node", cluster.get_volume("tree")["owner"])
    cluster.run("verify", "tree")
    for name, expected in [("tree", in_head), ("tree@s", in_snapshot)]:
        mount = cluster.start_mount(name, *RETRY_OPTIONS)
        assert describe_tree(mount.path) == expected
        mount.stop()
    cluster.run("snapshot", "restore", "tree@s")
    assert describe_tree(cluster.start_mount("tree", *RETRY_OPTIONS).path) == in_snapshot
