"""A command of the previous release searches for no compliance lock, so the nodes refuse what could destroy one."""

import contextlib

import pytest

from harness import BINARY, wait_until
from harness.accepted_loss import lose_writes
from harness.locked_bucket import (RANGE_NODES, ROOT_NODES, count_range_owners, create_bucket_with_isolated_root,
                                   lock_outer_ranges)

pytestmark = pytest.mark.large


@contextlib.contextmanager
def use_command(cluster, binary):
    cluster.binary = binary
    try:
        yield
    finally:
        cluster.binary = BINARY


def erase_root(cluster):
    for action in (cluster.pause, cluster.kill, cluster.erase, cluster.start):
        for name in ROOT_NODES:
            action(name)


def retire_root_copies(cluster):
    root = cluster.get_volume("data")
    for action in (cluster.pause, cluster.kill):
        for role in ("owner", "mirror"):
            action(root[role])
    cluster.run("node", "retire", root["owner"], root["mirror"], "--powered-off")


@pytest.mark.parametrize("lose_root", [None, erase_root, retire_root_copies], ids=["serving", "erased", "retired"])
def test_previous_command_keeps_compliance_locks(create_cluster, previous_binary, lose_root):
    cluster = create_cluster(len(ROOT_NODES + RANGE_NODES))
    _, bucket = create_bucket_with_isolated_root(cluster)
    lock_outer_ranges(bucket)
    if lose_root:
        lose_root(cluster)
    with use_command(cluster, previous_binary):
        for options in ((), ("--force",)):
            result = cluster.run("volume", "delete", "data", *options, expected_status=None)
            assert result.returncode != 0
        assert "compliance" in result.stderr
    assert count_range_owners(cluster) > 0
    if not lose_root:
        assert bucket.client.get_object(Bucket="data", Key="z")["Body"].read() == bucket.objects["z"]
    assert "compliance" in cluster.run("volume", "delete", "data", "--force", expected_status=3).stderr
    cluster.run("volume", "delete", "data", "--ignore-compliance-locks")
    wait_until(lambda: count_range_owners(cluster) == 0, "the deletion of the range shards")


def test_previous_command_deletes_a_split_bucket_without_object_lock(create_cluster, previous_binary):
    cluster = create_cluster(len(ROOT_NODES + RANGE_NODES))
    create_bucket_with_isolated_root(cluster)
    with use_command(cluster, previous_binary):
        cluster.run("volume", "delete", "data", "--force")
    wait_until(lambda: count_range_owners(cluster) == 0, "the deletion of the range shards")


def test_force_finds_locks_of_the_previous_release_after_the_root_has_lost_the_setting(create_cluster, previous_binary):
    cluster = create_cluster(len(ROOT_NODES + RANGE_NODES), binary=previous_binary)
    _, bucket = create_bucket_with_isolated_root(cluster)
    with lose_writes(cluster, "data"):
        lock_outer_ranges(bucket)
    cluster.binary = BINARY
    for name in ROOT_NODES + RANGE_NODES:
        cluster.restart(name)
    cluster.wait_until_healthy("data")
    for binary in (previous_binary, BINARY):
        with use_command(cluster, binary):
            assert "compliance" in cluster.run("volume", "delete", "data", "--force", expected_status=None).stderr
    cluster.run("volume", "delete", "data", "--ignore-compliance-locks")
