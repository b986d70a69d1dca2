"""File trees in a cluster where one node still runs the previous release."""

import os

import pytest

from harness import BINARY
from harness.files import RETRY_OPTIONS
from harness.sharded_tree import MIB, ShardedTree

pytestmark = [pytest.mark.large, pytest.mark.root]
PREVIOUS_NODE = "n4"


def upgrade_node(cluster, name):
    cluster.run("cluster", "stop", name)
    cluster.start(name)


@pytest.fixture
def mixed_cluster(create_cluster, previous_binary):
    cluster = create_cluster(5, binary=previous_binary)
    cluster.binary = BINARY
    for index in range(4):
        upgrade_node(cluster, f"n{index}")
    return cluster


def test_previous_owner_understands_a_mount_that_opens_many_files(mixed_cluster):
    mixed_cluster.create_volume("tree", kind="file", owner=PREVIOUS_NODE, mirror="n1")
    writer, reader = (mixed_cluster.start_mount("tree") for _ in range(2))
    for index in range(500):
        os.mknod(writer.path / str(index))
    for index in range(500):
        assert (reader.path / str(index)).read_bytes() == b""
    assert "malformed" not in reader.log_file.read_text()


def test_clones_are_readable_before_and_after_the_last_upgrade(mixed_cluster):
    cluster = mixed_cluster
    content = ShardedTree(cluster, "tree").write_offloaded_file("file", 8 * MIB)
    cluster.run("snapshot", "create", "tree@s")
    clones = {}  # By whether the previous node owns the root. Otherwise it owns a data shard.
    for name in (f"clone{index}" for index in range(60)):
        cluster.run("volume", "create", name, "--from-snapshot", "tree@s")
        root, *shards = cluster.get_volume(name)["shards"]
        owns_data_shard = any(shard["owner"] == PREVIOUS_NODE for shard in shards)
        if root["owner"] == PREVIOUS_NODE or (owns_data_shard and root["mirror"] != PREVIOUS_NODE):
            clones.setdefault(root["owner"] == PREVIOUS_NODE, name)
        if len(clones) == 2:
            break
    assert len(clones) == 2

    def check_clones():
        for name in clones.values():
            mount = cluster.start_mount(name, *RETRY_OPTIONS)
            assert (mount.path / "file").read_bytes() == content
            mount.stop()

    check_clones()
    upgrade_node(cluster, PREVIOUS_NODE)
    check_clones()
