"""Buckets that split by key range, under load, behave as whole ones do."""

import concurrent.futures
import os
import random

import botocore.exceptions
import pytest

from harness import wait_until
from harness.s3 import S3Endpoint, expect_s3_error

SHARD_SIZE = 1 << 20
OBJECT_SIZE = 32 << 10


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(5), "--retry-timeout", "60s")


@pytest.fixture(scope="module")
def other_endpoint(endpoint):
    return S3Endpoint(endpoint.cluster, "--retry-timeout", "60s")


class SplittingBucket:
    def __init__(self, endpoint, name, *arguments, key=None):
        self.cluster, self.name, self.objects = endpoint.cluster, name, {}
        self.cluster.run("volume", "create", name, "--kind", "bucket", "--shard-size", SHARD_SIZE, *arguments)
        self.key = key or self.cluster.run_json("key", "create", "--volume", name)
        self.client = endpoint.create_client(self.key)

    def put_object(self, key, size=OBJECT_SIZE, **arguments):
        data = os.urandom(size)
        self.client.put_object(Bucket=self.name, Key=key, Body=data, **arguments)
        self.objects[key] = data

    def put_random_objects(self, count, directory_count=5):
        keys = [f"d{random.randrange(directory_count)}/{random.getrandbits(48):x}" for _ in range(count)]
        run_concurrently(self.put_object, keys)

    def fill_quota(self):
        """Returns the number of objects once each of eight writers has been refused."""
        def put_until_refused(_):
            with expect_s3_error("QuotaExceeded"):
                while True:
                    try:
                        self.put_object(f"{random.getrandbits(48):012x}")
                    except botocore.exceptions.ClientError as error:
                        if error.response["Error"]["Code"] != "SlowDown":
                            raise

        run_concurrently(put_until_refused, range(8))
        return len(self.objects)

    def delete_objects(self, keys):
        reply = self.client.delete_objects(Bucket=self.name, Delete={"Objects": [{"Key": key} for key in keys]})
        assert sorted(entry["Key"] for entry in reply["Deleted"]) == sorted(keys)
        for key in list(keys):
            del self.objects[key]

    def list_shard_sizes(self):
        return [shard["allocated_bytes"] for shard in self.cluster.get_volume(self.name)["shards"]]

    def wait_for_splits(self):
        wait_until(lambda: max(self.list_shard_sizes()) < 1.1 * SHARD_SIZE, "the splits to end")

    def verify_objects(self, client):
        for page_size in (7, 1000):
            pages = list(client.get_paginator("list_objects_v2").paginate(Bucket=self.name, MaxKeys=page_size))
            assert [entry["Key"] for page in pages for entry in page["Contents"]] == sorted(self.objects)
            assert {page["KeyCount"] for page in pages[:-1]} <= {page_size}
        contents = run_concurrently(lambda key: client.get_object(Bucket=self.name, Key=key)["Body"].read(),
                                    self.objects)
        assert contents == list(self.objects.values())
        headers = client.head_bucket(Bucket=self.name)["ResponseMetadata"]["HTTPHeaders"]
        assert int(headers.get("x-fhv-object-count", len(self.objects))) == len(self.objects)
        self.cluster.run("verify", self.name)


def run_concurrently(function, arguments):
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        return list(executor.map(function, arguments))


def test_bucket_splits_shrinks_and_is_deleted(endpoint, other_endpoint):
    bucket = SplittingBucket(endpoint, "random")
    other_client = other_endpoint.create_client(bucket.key)
    for _ in range(2):
        bucket.put_random_objects(100)
        bucket.verify_objects(other_client)
        assert max(bucket.list_shard_sizes()) < 2 * SHARD_SIZE
    for page_size in (1, 1000):
        pages = other_client.get_paginator("list_objects").paginate(Bucket="random", Delimiter="/", MaxKeys=page_size)
        assert [entry["Prefix"] for page in pages for entry in page["CommonPrefixes"]] == [f"d{n}/" for n in range(5)]
    first_key, *other_keys = sorted(bucket.objects)
    with expect_s3_error("PreconditionFailed"):
        other_client.delete_object(Bucket="random", Key=first_key + "-absent")
        other_client.copy_object(Bucket="random", Key="copy", CopySource=f"random/{first_key}", CopySourceIfMatch="0")
    bucket.delete_objects(random.sample(other_keys, len(other_keys)))
    with expect_s3_error("BucketNotEmpty"):
        other_client.delete_bucket(Bucket="random")
    wait_until(lambda: sum(bucket.list_shard_sizes()) < SHARD_SIZE / 2, "the space of the deleted objects")
    bucket.verify_objects(other_client)
    bucket.delete_objects([first_key])
    other_client.delete_bucket(Bucket="random")
    assert endpoint.cluster.get_volume("random") is None
    with expect_s3_error("NoSuchBucket"):
        bucket.put_object(first_key)


def test_large_objects_and_open_uploads_follow_their_keys(endpoint, other_endpoint):
    bucket = SplittingBucket(endpoint, "mixed")
    upload = {"Bucket": "mixed", "Key": "d0/upload"}
    upload["UploadId"] = bucket.client.create_multipart_upload(**upload)["UploadId"]
    contents, parts = [os.urandom(size) for size in (5 << 20, 5 << 20, 1000)], []
    for number, content in enumerate(contents, 1):
        etag = bucket.client.upload_part(**upload, PartNumber=number, Body=content)["ETag"]
        parts.append({"PartNumber": number, "ETag": etag})
        bucket.put_object(f"d1/large{number}", 2 << 20)
        bucket.put_random_objects(50)
        assert [entry["UploadId"] for entry in bucket.client.list_multipart_uploads(Bucket="mixed")["Uploads"]] == [
            upload["UploadId"]]
    bucket.client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    bucket.objects["d0/upload"] = b"".join(contents)
    bucket.put_random_objects(50, directory_count=2)
    bucket.verify_objects(other_endpoint.create_client(bucket.key))
    bucket.delete_objects(bucket.objects)
    wait_until(lambda: sum(bucket.list_shard_sizes()) < SHARD_SIZE / 2, "the space of the deleted objects")


def test_revocation_and_forced_deletion_reach_every_range(endpoint):
    tenant_key = endpoint.cluster.run_json("key", "create", "--tenant", "recreating")
    bucket = SplittingBucket(endpoint, "recreated", "--tenant", "recreating", key=tenant_key)
    bucket.put_random_objects(100)
    key = endpoint.cluster.run_json("key", "create", "--volume", "recreated")
    client = endpoint.create_client(key)
    bucket.verify_objects(client)
    endpoint.cluster.run("key", "revoke", key["access_key"])
    for object_key in sorted(bucket.objects)[::5]:
        with expect_s3_error("InvalidAccessKeyId"):
            client.get_object(Bucket="recreated", Key=object_key)
    endpoint.cluster.run("volume", "delete", "recreated", "--force")
    successor = SplittingBucket(endpoint, "recreated", "--tenant", "recreating", key=tenant_key)
    successor.put_random_objects(16)
    successor.verify_objects(bucket.client)


@pytest.mark.parametrize("scope", ["bucket", "tenant"])
def test_quota_is_exact_across_ranges(endpoint, scope):
    name = f"{scope}-quota"
    bucket = SplittingBucket(endpoint, name, "--tenant", name,
                             key=endpoint.cluster.run_json("key", "create", "--tenant", name))
    bucket.put_random_objects(60)
    command = ["volume", "resize"] if scope == "bucket" else ["tenant", "quota"]
    for object_count, deleted_count in [(130, 50), (90, 30), (90, 0)]:
        endpoint.cluster.run(*command, name, "--size", object_count * OBJECT_SIZE)
        assert bucket.fill_quota() == object_count
        if deleted_count:
            bucket.delete_objects(sorted(bucket.objects)[:deleted_count])


def test_increasing_keys_split(endpoint):
    bucket = SplittingBucket(endpoint, "log")
    for index in range(250):
        bucket.put_object(f"2027/{index:06}")
    bucket.wait_for_splits()
    bucket.verify_objects(bucket.client)
