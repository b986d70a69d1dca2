"""One quota bounds a tenant's disks, file trees and buckets together."""

import os

import pytest

from harness import wait_until
from harness.s3 import S3Endpoint, expect_s3_error

MIB = 1 << 20


def create_volume(cluster, name, *options, expected_status=0):
    return cluster.run("volume", "create", name, "--tenant", "acme", *options, expected_status=expected_status)


def create_disk(cluster, name, size, **options):
    return create_volume(cluster, name, "--kind", "block", "--size", size, **options)


def read_used_bytes(cluster, tenant="acme"):
    return cluster.run_json("tenant", "quota", tenant)["used_bytes"]


@pytest.fixture
def client(cluster):
    client = S3Endpoint(cluster).create_client(cluster.run_json("key", "create", "--tenant", "acme"))
    client.create_bucket(Bucket="photos")
    return client


def test_kinds_share_the_quota(cluster, client):
    create_disk(cluster, "disk", "4M")
    cluster.run("tenant", "quota", "acme", "--total-size", "16M")
    create_volume(cluster, "tree", "--kind", "file", "--size", "4M")
    client.put_object(Bucket="photos", Key="a", Body=os.urandom(2 * MIB))
    cluster.run("volume", "resize", "disk", "--size", "10M")  # It needs the bucket's unused allowance.
    assert read_used_bytes(cluster) == 16 * MIB
    with expect_s3_error("QuotaExceeded"):
        client.put_object(Bucket="photos", Key="b", Body=b"x")
    cluster.run("snapshot", "create", "disk@daily")
    assert "16.0 MiB" in create_disk(cluster, "further", "512", expected_status=3).stderr
    create_volume(cluster, "clone", "--from-snapshot", "disk@daily", expected_status=3)
    for name in ("disk", "tree"):
        assert cluster.run_json("volume", "resize", name, "--size", "11M", expected_status=3)["error"] == "no_space"

    cluster.run("volume", "resize", "tree", "--size", "3M")
    client.put_object(Bucket="photos", Key="b", Body=os.urandom(MIB))
    cluster.run("volume", "delete", "disk", "--force")
    client.put_object(Bucket="photos", Key="c", Body=os.urandom(10 * MIB))
    client.delete_object(Bucket="photos", Key="a")
    cluster.run("tenant", "quota", "acme", "--total-size", "0")
    create_disk(cluster, "large", "1G")
    client.put_object(Bucket="photos", Key="d", Body=os.urandom(10 * MIB))


def test_quota_of_the_buckets_alone_ignores_disks(cluster, client):
    cluster.run("tenant", "quota", "acme", "--total-size", "1M")
    cluster.run("tenant", "quota", "acme", "--size", "2M")
    create_disk(cluster, "disk", "1G")
    client.put_object(Bucket="photos", Key="a", Body=os.urandom(2 * MIB))
    assert read_used_bytes(cluster) == 2 * MIB
    cluster.run("tenant", "quota", "acme", "--size", "1M", "--total-size", "1M", expected_status=2)


def test_tree_needs_a_size(cluster):
    create_volume(cluster, "tree", "--kind", "file")
    assert "'tree'" in cluster.run("tenant", "quota", "acme", "--total-size", "1G", expected_status=2).stderr
    cluster.run("volume", "resize", "tree", "--size", "1M")
    cluster.run("tenant", "quota", "acme", "--total-size", "1G")
    cluster.run("volume", "resize", "tree", "--size", "0", expected_status=2)
    assert "needs a size" in create_volume(cluster, "other", "--kind", "file", expected_status=None).stderr
    assert cluster.get_volume("other") is None


def test_tree_counts_with_its_content_after_a_shrink(cluster):
    cluster.run("tenant", "quota", "acme", "--total-size", "10M")
    cluster.run("tenant", "quota", "other", "--total-size", "2M")
    create_volume(cluster, "tree", "--kind", "file", "--size", "9M")
    path = cluster.mount("tree", "--retry-timeout", "60s") / "file"
    path.write_bytes(os.urandom(8 * MIB))
    cluster.run("volume", "resize", "tree", "--size", "1M")
    cluster.run("snapshot", "create", "tree@full")
    for _ in ("with the file", "with only the snapshot"):
        create_disk(cluster, "disk", "3M", expected_status=3)
        create_volume(cluster, "clone", "--from-snapshot", "tree@full", "--size", "1M", expected_status=3)
        cluster.run("volume", "set-tenant", "tree", "other", expected_status=3)
        path.unlink(missing_ok=True)
    cluster.run("snapshot", "delete", "tree@full")
    wait_until(lambda: read_used_bytes(cluster) == MIB, "the snapshot's space")
    assert "credentials" in cluster.run("volume", "set-tenant", "tree", "other").stderr


def test_concurrent_creations_fill_the_quota_exactly_through_a_crash(create_cluster):
    cluster = create_cluster(5)
    cluster.run("tenant", "quota", "acme", "--total-size", "10M")
    owner = cluster.get_volume("tenant_keys.acme")["owner"]
    creations = [cluster.spawn("volume", "create", f"disk{index}", "--kind", "block", "--size", "1M",
                               "--tenant", "acme") for index in range(16)]
    creations[0].wait()
    cluster.restart(owner)
    for creation in creations:
        creation.communicate()
    assert cluster.run_json("tenant", "show", "acme")["provisioned_bytes"] <= 10 * MIB
    for index in range(10):
        create_disk(cluster, f"late{index}", "1M", expected_status=None)
    assert read_used_bytes(cluster) == 10 * MIB


def test_failed_creation_takes_no_quota(cluster, client):
    cluster.run("tenant", "quota", "acme", "--total-size", "4M")
    create_disk(cluster, "disk", "2M")
    create_disk(cluster, "disk", "2M", expected_status=3)
    client.put_object(Bucket="photos", Key="a", Body=os.urandom(2 * MIB))


def test_set_tenant_moves_the_size_and_adopts_a_bucket(cluster, client):
    cluster.run("tenant", "quota", "acme", "--total-size", "4M")
    cluster.run("tenant", "quota", "other", "--total-size", "2M")
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "3M", "--shard-size", "1M", "--tenant", "acme")
    cluster.run("volume", "set-tenant", "disk", "other", expected_status=3)
    cluster.run("tenant", "quota", "other", "--total-size", "3M")
    cluster.run("volume", "set-tenant", "disk", "other")
    [disk] = cluster.run_json("volume", "list", "--tenant", "other")["volumes"]
    assert [shard["tenant"] for shard in disk["shards"]] == ["other"] * 3

    cluster.create_volume("legacy", kind="bucket")
    with expect_s3_error("AccessDenied"):
        client.put_object(Bucket="legacy", Key="a", Body=b"")
    cluster.run("volume", "set-tenant", "legacy", "acme")
    assert [bucket["Name"] for bucket in client.list_buckets()["Buckets"]] == ["legacy", "photos"]
    client.put_object(Bucket="legacy", Key="a", Body=os.urandom(4 * MIB))
    with expect_s3_error("QuotaExceeded"):
        client.put_object(Bucket="legacy", Key="b", Body=b"x")
    assert "copy its objects" in cluster.run("volume", "set-tenant", "legacy", "other", expected_status=1).stderr
