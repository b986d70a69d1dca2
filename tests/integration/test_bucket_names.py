"""A tenant's bucket does not keep the operator from creating a disk or a file tree with its name."""

import os

import pytest

from harness.block_writer import connect_nbd
from harness.s3 import S3Endpoint, expect_s3_error

NAME = "vm2-root"
DISPLACED_NAME = "tenant_bucket.vm2-root"


def list_bucket_names(client):
    return [bucket["Name"] for bucket in client.list_buckets()["Buckets"]]


@pytest.mark.parametrize("is_sharded", [False, True])
def test_disk_takes_the_name_of_a_bucket_that_keeps_working(create_cluster, is_sharded):
    cluster = create_cluster(6)
    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    tenant_key = cluster.run_json("key", "create", "--tenant", "acme")
    running_client = endpoint.create_client(tenant_key)
    running_client.create_bucket(Bucket=NAME)
    if is_sharded:
        cluster.run("volume", "resize", NAME, "--size", "1G", "--shard-size", "2M")
    contents = {f"object-{index}": os.urandom(3 << 20) for index in range(3)}
    for key, data in contents.items():
        running_client.put_object(Bucket=NAME, Key=key, Body=data)
    bucket_key = cluster.run_json("key", "create", "--volume", NAME)
    bucket = cluster.get_volume(NAME)
    assert (len(bucket["shards"]) > 1) == is_sharded
    # Its former members keep records under the first name.
    cluster.run("drain", "--node", bucket["owner"], "--node", bucket["witness"])

    assert DISPLACED_NAME in cluster.run("volume", "create", NAME, "--kind", "block", "--size", "64M").stderr

    assert cluster.get_volume(NAME)["kind"] == "block"
    assert cluster.run_json("volume", "show", NAME)["kind"] == "block"
    assert cluster.run_json("volume", "show", DISPLACED_NAME)["kind"] == "bucket"
    assert connect_nbd(cluster.start_gateway("nbd"), NAME).get_size() == 64 << 20
    new_endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    for client in (running_client, new_endpoint.create_client(tenant_key), new_endpoint.create_client(bucket_key)):
        assert list_bucket_names(client) == [NAME]
        client.put_object(Bucket=NAME, Key="later", Body=b"data")
        for key, data in contents.items():
            assert client.get_object(Bucket=NAME, Key=key)["Body"].read() == data
    cluster.run("key", "revoke", bucket_key["access_key"])
    with expect_s3_error("InvalidAccessKeyId"):
        new_endpoint.create_client(bucket_key).get_object(Bucket=NAME, Key="later")

    cluster.run("volume", "delete", NAME, "--force")
    assert "no volume is named" in cluster.run("volume", "delete", NAME, expected_status=None).stderr
    other_client = S3Endpoint(cluster).create_client(cluster.run_json("key", "create", "--tenant", "other"))
    with expect_s3_error("BucketAlreadyExists"):
        other_client.create_bucket(Bucket=NAME)
    assert "already exists" in cluster.run("volume", "create", NAME, "--kind", "bucket", expected_status=None).stderr

    for key in (*contents, "later"):
        running_client.delete_object(Bucket=NAME, Key=key)
    running_client.delete_bucket(Bucket=NAME)
    assert list_bucket_names(running_client) == []
    assert cluster.get_volume(DISPLACED_NAME) is None
    other_client.create_bucket(Bucket=NAME)


def test_other_volumes_keep_their_names(cluster):
    cluster.create_volume("photos", kind="bucket")
    cluster.create_volume(NAME)
    client = S3Endpoint(cluster).create_client(cluster.run_json("key", "create", "--tenant", "acme"))
    with expect_s3_error("BucketAlreadyExists"):
        client.create_bucket(Bucket=NAME)
    for name, message in (("photos", "already exists"), (DISPLACED_NAME, "reserved")):
        result = cluster.run("volume", "create", name, "--kind", "block", "--size", "1M", expected_status=None)
        assert result.returncode != 0 and message in result.stderr
