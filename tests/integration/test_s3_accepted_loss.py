"""An accepted loss of a bucket's or a key volume's writes revives no revoked key or grant, and hides no valid key."""

import botocore.exceptions
import pytest

from harness import wait_until
from harness.accepted_loss import lose_writes
from harness.s3 import S3Endpoint, expect_s3_error
from harness.splitting_bucket import SplittingBucket


def is_key_accepted(endpoint, key):
    try:
        endpoint.create_client(key).list_buckets()
    except botocore.exceptions.ClientError as error:
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 403
        return False
    return True


def create_bucket_apart_from_key_volume(cluster):
    key_volume = cluster.get_volume("tenant_keys.acme")
    owner, mirror = sorted({f"n{index}" for index in range(4)} - {key_volume["owner"], key_volume["mirror"]})[:2]
    placement = ("--owner", owner, "--mirror", mirror)
    cluster.run("volume", "create", "data", "--kind", "bucket", "--tenant", "acme", *placement)


@pytest.mark.parametrize(("scope", "volume_name"), [("--volume", "data"), ("--tenant", "tenant_keys.data")])
def test_keys_are_suspended_until_the_operator_resumes_them(cluster, scope, volume_name):
    if scope == "--volume":
        cluster.create_volume("data", kind="bucket")
    revoked_key, kept_key = (cluster.run_json("key", "create", scope, "data") for _ in range(2))
    with lose_writes(cluster, volume_name):
        cluster.run("key", "revoke", revoked_key["access_key"])

    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    assert not is_key_accepted(endpoint, revoked_key)
    assert [key["state"] for key in cluster.run_json("key", "list", scope, "data")["keys"]] == ["suspended"] * 2
    cluster.run("key", "resume", kept_key["access_key"])
    cluster.run("key", "revoke", revoked_key["access_key"])
    assert "is revoked" in cluster.run("key", "resume", revoked_key["access_key"], expected_status=None).stderr
    assert is_key_accepted(endpoint, kept_key) and not is_key_accepted(endpoint, revoked_key)


def test_key_that_only_buckets_have_recorded_is_listed_and_can_be_resumed_or_revoked(cluster):
    def list_states(*arguments):
        return {key["access_key"]: key["state"] for key in cluster.run_json("key", "list", *arguments)["keys"]}

    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    first_key = cluster.run_json("key", "create", "--tenant", "acme")
    cluster.run("key", "revoke", first_key["access_key"])
    create_bucket_apart_from_key_volume(cluster)
    with lose_writes(cluster, "tenant_keys.acme"):
        keys = [cluster.run_json("key", "create", "--tenant", "acme") for _ in range(3)]
        kept_key, leaked_key, revoked_key = keys
        for key in keys:
            endpoint.create_client(key).put_object(Bucket="data", Key="object")
        cluster.run("key", "revoke", revoked_key["access_key"])

    endpoint.create_client(leaked_key).get_object(Bucket="data", Key="object")
    expected_states = {kept_key["access_key"]: "suspended", leaked_key["access_key"]: "suspended"}
    assert list_states() == list_states("--tenant", "acme") == expected_states
    cluster.run("key", "resume", kept_key["access_key"])
    cluster.run("key", "revoke", leaked_key["access_key"])
    for key in (leaked_key, revoked_key):
        assert "is revoked" in cluster.run("key", "resume", key["access_key"], expected_status=None).stderr
        with expect_s3_error("InvalidAccessKeyId"):
            endpoint.create_client(key).get_object(Bucket="data", Key="object")
    assert is_key_accepted(endpoint, kept_key)
    assert list_states() == list_states("--tenant", "acme") == {kept_key["access_key"]: "active"}


def test_key_whose_revocation_only_a_bucket_stores_cannot_be_resumed(cluster):
    def list_states(*arguments):
        return [key["state"] for key in cluster.run_json("key", "list", *arguments)["keys"]]

    key = cluster.run_json("key", "create", "--tenant", "acme")
    create_bucket_apart_from_key_volume(cluster)
    with lose_writes(cluster, "tenant_keys.acme"):
        cluster.run("key", "revoke", key["access_key"])

    assert "is revoked" in cluster.run("key", "resume", key["access_key"], expected_status=None).stderr
    assert list_states() == list_states("--tenant", "acme") == ["revoking"]
    assert not is_key_accepted(S3Endpoint(cluster, "--retry-timeout", "30s"), key)
    cluster.run("key", "revoke", key["access_key"])
    assert list_states() == []


def test_loss_in_a_range_shard_suspends_the_grants(create_cluster):
    def get_anonymous_status():
        wait_until(lambda: endpoint.send_signed(bucket.key, "HEAD", "/photos/a").status == 200, "the range's repair")
        return endpoint.send_raw("GET", "/photos/a").status

    cluster, spare_names = create_cluster(5), ("n3", "n4")
    cluster.run("node", "cordon", *spare_names)
    endpoint = S3Endpoint(cluster, "--retry-timeout", "60s")
    bucket = SplittingBucket(endpoint, "photos")
    bucket.put_object("a", ACL="public-read")
    while bucket.count_ranges() == 1:
        bucket.put_random_objects(4)
    # The lowest keys go to shard 1. Its copies get nodes of their own, so that the root loses nothing.
    cluster.run("node", "uncordon", *spare_names)
    for role, name in zip(("owner", "mirror"), spare_names):
        cluster.run("move", "photos", "--shard", 1, "--from", cluster.get_volume("photos")["shards"][1][role],
                    "--to", name)
    assert get_anonymous_status() == 200
    with lose_writes(cluster, "photos", 1):
        bucket.client.put_object_acl(Bucket="photos", Key="a", ACL="private")

    assert get_anonymous_status() == 403
    bucket.client.delete_bucket_policy(Bucket="photos")
    assert get_anonymous_status() == 200
