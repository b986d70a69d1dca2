"""File trees of the previous release gain data shards, and its programs keep working with them."""

import os

import pytest

from harness import BINARY, nfs_client, wait_until
from harness.files import RETRY_OPTIONS, describe_tree

pytestmark = [pytest.mark.large, pytest.mark.root]
NODE_NAMES = ("n0", "n1", "n2", "n3", "n4")
MIB = 1 << 20
READ_DATA_OFFSET = 96  # In the result of an NFS READ.


def list_shard_bytes(cluster, name):
    volume = cluster.get_volume(name)
    return [shard["allocated_bytes"] for shard in volume.get("shards", [volume])]


def upgrade_node(cluster, node_name, volume_names):
    cluster.restart(node_name)
    for name in volume_names:
        cluster.wait_until_healthy(name)


def test_tree_offloads_after_the_last_node_and_serves_previous_programs(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary, orchestrator=True)
    for name in ("tree", "whole"):
        cluster.create_volume(name, kind="file", owner="n0", mirror="n1")
    cluster.run("volume", "resize", "whole", "--size", "1G", "--shard-size", 0)
    mount = cluster.start_mount("tree", *RETRY_OPTIONS)
    gateway = cluster.start_gateway("nfs", *RETRY_OPTIONS)
    (mount.path / "replaced").write_bytes(os.urandom(3 * MIB))
    (mount.path / "kept").write_bytes(kept := os.urandom(3 * MIB))
    in_snapshot = describe_tree(mount.path)
    cluster.run("snapshot", "create", "tree@s")
    (mount.path / "replaced").write_bytes(replaced := os.urandom(3 * MIB))

    cluster.binary = BINARY
    for node_name in NODE_NAMES[:-1]:
        upgrade_node(cluster, node_name, ("tree", "whole"))
    if cluster.get_volume("tree")["owner"] == NODE_NAMES[-1]:
        cluster.run("move", "tree", "--to", cluster.get_volume("tree")["mirror"])
    cluster.run("volume", "resize", "tree", "--size", "1G", "--shard-size", MIB)
    (mount.path / "later").write_bytes(later := os.urandom(3 * MIB))
    assert len(list_shard_bytes(cluster, "tree")) == 1
    upgrade_node(cluster, NODE_NAMES[-1], ("tree", "whole"))
    wait_until(lambda: list_shard_bytes(cluster, "tree")[0] < 2 * MIB, "the root to shrink", 120)

    cluster.binary = previous_binary
    expected = {"kept": kept, "replaced": replaced, "later": later}
    for path in (mount.path, (new_mount := cluster.start_mount("tree", *RETRY_OPTIONS)).path):
        assert {name: (path / name).read_bytes() for name in expected} == expected
    client = nfs_client.NfsClient(gateway)
    handle = nfs_client.decode_opaque(client.call(nfs_client.LOOKUP, client.mount("tree"), b"kept")[1])
    status, result = client.call(nfs_client.READ, handle, 0, 0, MIB // 2)
    assert (status, nfs_client.decode_opaque(result[READ_DATA_OFFSET:])) == (nfs_client.OK, kept[:MIB // 2])
    view = cluster.start_mount("tree@s", *RETRY_OPTIONS)
    assert describe_tree(view.path) == in_snapshot
    cluster.run("drain", "--node", cluster.get_volume("tree")["owner"])
    cluster.run("volume", "resize", "tree", "--size", "2G")
    cluster.run("snapshot", "create", "tree@later")
    cluster.run("verify", "tree")
    assert "0.5" in cluster.run("volume", "create", "clone", "--from-snapshot", "tree@s", expected_status=None).stderr
    for server in (view, new_mount, mount, gateway):
        server.stop()
    cluster.run("export", "set", "tree", "--none")
    cluster.run("snapshot", "restore", "tree@s")
    assert describe_tree(mount.start().path) == in_snapshot
    mount.stop()
    for name in ("s", "later"):
        cluster.run("snapshot", "delete", f"tree@{name}")
    cluster.run("volume", "delete", "tree", "--force")
    assert [volume["name"] for volume in cluster.scan()["volumes"]] == ["whole"]
