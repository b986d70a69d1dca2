"""An operator removes a version that is locked in compliance mode only by naming the lock, or is told of its loss."""

import pytest

from harness.accepted_loss import lose_writes
from harness.api import VOLUME, DescribedApi
from harness.environment import wait_until
from harness.files import send_verb
from harness.locked_bucket import (RANGE_NODES, ROOT_NODES, count_range_owners, create_bucket_with_isolated_root,
                                   enable_object_lock, lock_outer_ranges, put_locked_object)
from harness.s3 import S3Endpoint
from harness.splitting_bucket import SplittingBucket


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(4, orchestrator=True), "--retry-timeout", "60s")


def create_lock_bucket(endpoint, name):
    bucket = SplittingBucket(endpoint, name)
    enable_object_lock(bucket)
    return bucket


@pytest.mark.parametrize(("name", "object_count"), [("whole", 0), ("split", 90)])
def test_only_the_option_that_names_the_lock_deletes_its_bucket(endpoint, name, object_count):
    cluster, api = endpoint.cluster, DescribedApi(endpoint.cluster)
    bucket = create_lock_bucket(endpoint, name)
    put_locked_object(bucket, "COMPLIANCE")
    bucket.put_random_objects(object_count)
    assert (len(cluster.run_json("volume", "ranges", name)["ranges"]) > 1) == (name == "split")

    message = cluster.run("volume", "delete", name, "--force", expected_status=3).stderr
    assert "locked in compliance mode until" in message and "--ignore-compliance-locks" in message
    api.call("delete", VOLUME, query="?force=true", expected_status=409, name=name)
    assert bucket.client.get_object(Bucket=name, Key="a")["Body"].read() == bucket.objects["a"]
    bucket.put_object("b")

    if name == "whole":
        api.call("delete", VOLUME, query="?ignore_compliance_locks=true", name=name)
    else:
        cluster.run("volume", "delete", name, "--ignore-compliance-locks")
    api.call("get", VOLUME, expected_status=404, name=name)


def test_force_deletes_a_split_bucket_with_a_governance_lock_and_a_snapshot(endpoint):
    bucket = create_lock_bucket(endpoint, "governed")
    put_locked_object(bucket, "GOVERNANCE")
    bucket.put_random_objects(90)
    bucket.create_snapshot("daily")
    endpoint.cluster.run("volume", "delete", "governed", "--force")
    DescribedApi(endpoint.cluster).call("get", VOLUME, expected_status=404, name="governed")


def test_detached_bucket_keeps_its_compliance_lock(endpoint):
    put_locked_object(create_lock_bucket(endpoint, "detached"), "COMPLIANCE")
    send_verb(endpoint.cluster, "detach", "detached")
    assert "compliance" in endpoint.cluster.run("volume", "delete", "detached", "--force", expected_status=3).stderr
    endpoint.cluster.run("volume", "delete", "detached", "--ignore-compliance-locks")


def test_accepted_loss_names_the_locked_versions(cluster):
    bucket = create_lock_bucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "records")
    with lose_writes(cluster, "records") as outputs:
        put_locked_object(bucket, "COMPLIANCE")
    assert "The bucket has object lock: the locked versions" in outputs[0]


def detach_range_shards(cluster):
    """Returns the record of the bucket if its further shards were all detached already, and otherwise None."""
    root = cluster.get_volume("data")
    attached = [(index, shard) for index, shard in enumerate(root["shards"]) if index and shard["state"] != "detached"]
    for index, shard in attached:
        cluster.run("verb", "detach", "data", "--shard", index, "--node", shard["owner"],
                    "--generation", shard["generation"], expected_status=None)
    return None if attached else root


@pytest.mark.parametrize("has_lock", [True, False], ids=["locked", "unlocked"])
def test_ranges_of_an_erased_root_keep_their_compliance_locks(create_cluster, has_lock):
    cluster = create_cluster(len(ROOT_NODES + RANGE_NODES))
    _, bucket = create_bucket_with_isolated_root(cluster)
    if has_lock:
        lock_outer_ranges(bucket)
    for action in (cluster.pause, cluster.kill, cluster.erase, cluster.start):
        for name in ROOT_NODES:
            action(name)
    if has_lock:
        for options in ((), ("--with-snapshots",), ("--force",)):
            assert "compliance" in cluster.run("volume", "delete", "data", *options, expected_status=3).stderr
    assert count_range_owners(cluster) > 0
    cluster.run("volume", "delete", "data", *(["--ignore-compliance-locks"] if has_lock else []))
    wait_until(lambda: count_range_owners(cluster) == 0, "the deletion of the range shards")


def test_detached_ranges_of_a_retired_root_keep_their_compliance_locks(create_cluster):
    cluster = create_cluster(len(ROOT_NODES + RANGE_NODES))
    _, bucket = create_bucket_with_isolated_root(cluster)
    lock_outer_ranges(bucket)
    root = wait_until(lambda: detach_range_shards(cluster), "the detachment of every range shard")
    for action in (cluster.pause, cluster.kill):
        for role in ("owner", "mirror"):
            action(root[role])
    cluster.run("node", "retire", root["owner"], root["mirror"], "--powered-off")
    assert "compliance" in cluster.run("volume", "delete", "data", "--force", expected_status=3).stderr
    cluster.run("volume", "delete", "data", "--ignore-compliance-locks")


def test_ranges_keep_their_compliance_locks_after_the_root_has_lost_its_object_lock(create_cluster):
    cluster = create_cluster(len(ROOT_NODES + RANGE_NODES))
    endpoint, bucket = create_bucket_with_isolated_root(cluster)
    with lose_writes(cluster, "data"):
        lock_outer_ranges(bucket)
    endpoint.gateway.stop()
    cluster.run("key", "revoke", bucket.key["access_key"])
    for options in ((), ("--force",)):
        assert "compliance" in cluster.run("volume", "delete", "data", *options, expected_status=3).stderr
