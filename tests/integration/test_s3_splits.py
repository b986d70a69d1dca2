"""Buckets that split by key range, under load, behave as whole ones do."""

import os
import random

import pytest

from harness import wait_until
from harness.s3 import S3Endpoint, expect_s3_error
from harness.splitting_bucket import OBJECT_SIZE, SHARD_SIZE, SplittingBucket, run_concurrently


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(5), "--retry-timeout", "60s")


@pytest.fixture(scope="module")
def other_endpoint(endpoint):
    return S3Endpoint(endpoint.cluster, "--retry-timeout", "60s")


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


@pytest.mark.parametrize("small_object_count", [0, 60])
def test_small_multipart_objects_overfill_no_shard(endpoint, small_object_count):
    bucket = SplittingBucket(endpoint, f"parts{small_object_count}")
    bucket.put_random_objects(small_object_count)
    for index in range(40):
        upload, data = {"Bucket": bucket.name, "Key": f"d0/{index}"}, os.urandom(100 << 10)
        upload["UploadId"] = bucket.client.create_multipart_upload(**upload)["UploadId"]
        part = {"PartNumber": 1, "ETag": bucket.client.upload_part(**upload, PartNumber=1, Body=data)["ETag"]}
        bucket.client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        bucket.objects[upload["Key"]] = data
    assert max(bucket.list_shard_sizes()) < 2 * SHARD_SIZE
    bucket.verify_objects(bucket.client)
    bucket.delete_objects(bucket.objects)
    wait_until(lambda: sum(bucket.list_shard_sizes()) < SHARD_SIZE / 2, "the space of the deleted objects")


def test_one_deletion_of_a_new_connection_spans_many_ranges(endpoint):
    bucket = SplittingBucket(endpoint, "wide")
    run_concurrently(lambda index: bucket.put_object(f"{index * 7919 % 1000:03}", 128 << 10), range(150))
    assert len(bucket.list_shard_sizes()) > 15
    bucket.client = S3Endpoint(endpoint.cluster, "--retry-timeout", "60s").create_client(bucket.key)
    bucket.delete_objects(list(bucket.objects))
    assert "Contents" not in bucket.client.list_objects_v2(Bucket="wide")


@pytest.mark.parametrize("index", range(3))
def test_one_deletion_succeeds_while_splits_move_its_keys(endpoint, index):
    bucket = SplittingBucket(endpoint, f"moving{index}", shard_size=64 * SHARD_SIZE)
    bucket.put_random_objects(150)
    bucket.cluster.run("volume", "resize", bucket.name, "--size", 0, "--shard-size", SHARD_SIZE // 2)
    wait_until(lambda: bucket.count_ranges() > 1, "the first split", interval=0)
    bucket.delete_objects(list(bucket.objects))
    assert "Contents" not in bucket.client.list_objects_v2(Bucket=bucket.name)


def test_increasing_keys_with_expiry_reuse_their_shards(endpoint):
    bucket = SplittingBucket(endpoint, "log")
    period_size = SHARD_SIZE // OBJECT_SIZE
    used_shards, spare_shards, reused_shards = set(), set(), set()
    for period in range(16):
        for index in range(period_size):
            bucket.put_object(f"{period:03}/{index:03}")
        assert max(bucket.list_shard_sizes()) < 2 * SHARD_SIZE
        if period >= 2:
            bucket.delete_objects([key for key in bucket.objects if key.startswith(f"{period - 2:03}/")])
        if period % 4 == 3:
            # An empty range remains beside a full one, at either end.
            wait_until(lambda: sum(entry["object_count"] == 0 for entry in bucket.list_ranges()) <= 2, "the merges")
        serving_shards = {entry["shard"] for entry in bucket.list_ranges()}
        reused_shards |= serving_shards & spare_shards
        used_shards |= serving_shards
        spare_shards = used_shards - serving_shards
    assert reused_shards
    bucket.verify_objects(bucket.client)


def test_random_overwrites_that_grow_and_shrink_overfill_no_shard(endpoint):
    bucket = SplittingBucket(endpoint, "overwritten")
    keys = [f"{index:03}" for index in range(96)]
    for max_size in (1 << 10, 16 << 10, 128 << 10, 128 << 10, 1 << 10):
        random.shuffle(keys)
        for start in range(0, len(keys), 32):
            run_concurrently(lambda key: bucket.put_object(key, random.randrange(max_size)), keys[start:start + 32])
            assert max(bucket.list_shard_sizes()) < 2 * SHARD_SIZE
    assert len(bucket.list_shard_sizes()) > 3
    wait_until(lambda: sum(bucket.list_shard_sizes()) < SHARD_SIZE / 2, "the space of the overwritten objects")
    bucket.verify_objects(bucket.client)


@pytest.mark.large
def test_bucket_of_small_objects_grows_to_five_times_a_node(create_cluster):
    capacity, shard_size, object_size = 256 << 20, 16 << 20, 128 << 10
    endpoint = S3Endpoint(create_cluster(24, arguments=["--capacity", str(capacity)]), "--retry-timeout", "60s")
    bucket = SplittingBucket(endpoint, "large", shard_size=shard_size)
    while len(bucket.objects) * object_size < 5 * capacity:
        bucket.put_random_objects(256, size=object_size)
        assert max(bucket.list_shard_sizes()) < 2 * shard_size
    assert run_concurrently(lambda key: bucket.client.get_object(Bucket="large", Key=key)["Body"].read(),
                            bucket.objects) == list(bucket.objects.values())
    while bucket.objects:
        bucket.delete_objects(list(bucket.objects)[:1000])
    wait_until(lambda: sum(bucket.list_shard_sizes()) < shard_size / 16, "the space of the deleted objects")
