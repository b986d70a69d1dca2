"""Snapshots of buckets, restored and then read through S3."""

import concurrent.futures
import os
import random
import threading

import pytest

from harness import wait_until
from harness.s3 import S3Endpoint, expect_s3_error, move_continuously
from harness.splitting_bucket import OBJECT_SIZE, SHARD_SIZE, SplittingBucket, run_concurrently

LARGE_SIZE = 300 << 10
PART_SIZE = 5 << 20


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(5), "--retry-timeout", "60s")


def list_versions(bucket):
    """Returns the listing, with the bytes and the tags of each version."""
    client, entries = bucket.client, []
    for page in client.get_paginator("list_object_versions").paginate(Bucket=bucket.name):
        entries += page.get("DeleteMarkers", [])
        for entry in page.get("Versions", []):
            address = {"Bucket": bucket.name, "Key": entry["Key"], "VersionId": entry["VersionId"]}
            entries.append({**entry, "data": client.get_object(**address)["Body"].read(),
                            "tags": client.get_object_tagging(**address)["TagSet"]})
    return entries


def test_restores_follow_splits_merges_and_moves_in_both_directions(endpoint):
    bucket = SplittingBucket(endpoint, "history")
    bucket.put_random_objects(5)
    bucket.create_snapshot("whole")
    with move_continuously(endpoint.cluster, "history"):
        bucket.put_random_objects(100)
        bucket.put_random_objects(12, size=LARGE_SIZE)
        bucket.create_snapshot("split")
        bucket.delete_objects(sorted(bucket.objects)[10:])
        for key in bucket.objects:
            bucket.put_object(key, size=2000)
        bucket.put_object("large", size=3 << 20)
        bucket.create_snapshot("merged")
    for name in ("split", "whole", "merged"):
        bucket.restore_snapshot(name)
        bucket.verify_objects(bucket.client)  # The gateway has cached the previous contents.
    bucket.put_random_objects(100)
    wait_until(lambda: bucket.count_ranges() >= 3, "further splits")
    bucket.verify_objects(bucket.client)
    listing = endpoint.cluster.run_json("snapshot", "list", "history")
    assert [snapshot["name"] for snapshot in listing["snapshots"]] == ["whole", "split", "merged"]


def test_snapshot_keeps_deleted_blobs_until_it_is_deleted(endpoint):
    bucket = SplittingBucket(endpoint, "space", "--tenant", "saver")
    bucket.put_random_objects(20, size=LARGE_SIZE)
    bucket.create_snapshot("full")

    def measure_current_bytes():
        usage = endpoint.cluster.run_json("tenant", "usage", "saver")
        return usage["allocated_bytes"] - usage["snapshot_bytes"]

    def delete_all_objects():
        bucket.delete_objects(list(bucket.objects))
        wait_until(lambda: measure_current_bytes() < LARGE_SIZE, "the release of the blobs")

    delete_all_objects()
    with expect_s3_error("BucketNotEmpty"):
        bucket.client.delete_bucket(Bucket="space")
    bucket.restore_snapshot("full")
    bucket.verify_objects(bucket.client)
    delete_all_objects()
    assert sum(bucket.list_shard_sizes()) >= 20 * LARGE_SIZE
    endpoint.cluster.run("snapshot", "delete", "space@full")
    wait_until(lambda: sum(bucket.list_shard_sizes()) < LARGE_SIZE, "the space of the snapshot")
    bucket.client.delete_bucket(Bucket="space")


@pytest.mark.parametrize("key_order", ["random", "increasing"])
def test_snapshots_overfill_no_range(endpoint, key_order):
    """Each round replaces all objects, which have three quarters of the shard size."""
    bucket, object_count = SplittingBucket(endpoint, key_order), 24
    for round_index in range(6):
        prefix = f"{round_index}/" if key_order == "increasing" else ""
        indexes = range(object_count) if prefix else random.sample(range(object_count), object_count)
        keys = [f"{prefix}{index:02}" for index in indexes]
        for start in range(0, object_count, 4):
            run_concurrently(bucket.put_object, keys[start:start + 4])
            if len(bucket.objects) > object_count:
                bucket.delete_objects(sorted(bucket.objects)[:4])
        assert max(bucket.list_shard_sizes()) < 2 * SHARD_SIZE
        bucket.create_snapshot(f"s{round_index}")
    bucket.verify_objects(bucket.client)
    if key_order == "random":
        bucket.restore_snapshot("s3")
        bucket.verify_objects(bucket.client)
    for name in bucket.snapshots:
        endpoint.cluster.run("snapshot", "delete", f"{bucket.name}@{name}")
    wait_until(lambda: sum(bucket.list_shard_sizes()) < 1.25 * object_count * OBJECT_SIZE, "the snapshots' space")


def test_restore_returns_versions_and_uploads_and_keeps_keys_and_settings(endpoint):
    cluster, bucket = endpoint.cluster, SplittingBucket(endpoint, "versions")
    client, name = bucket.client, {"Bucket": "versions"}
    bucket.put_random_objects(40)
    client.put_bucket_versioning(**name, VersioningConfiguration={"Status": "Enabled"})
    keys = sorted(bucket.objects)
    for key in keys[::2]:
        bucket.put_object(key, Tagging="state=old")
    client.delete_object(**name, Key=keys[0])
    upload = {**name, "Key": "upload", "UploadId": client.create_multipart_upload(**name, Key="upload")["UploadId"]}
    parts = [os.urandom(PART_SIZE), os.urandom(1000)]

    def complete_upload():
        client.upload_part(**upload, PartNumber=2, Body=parts[1])
        listed = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]}
                  for part in client.list_parts(**upload)["Parts"]]
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": listed})

    client.upload_part(**upload, PartNumber=1, Body=parts[0])
    expected = list_versions(bucket)
    bucket.create_snapshot("s")

    complete_upload()
    for entry in expected[::3]:
        client.delete_object(**name, Key=entry["Key"], VersionId=entry["VersionId"])
    bucket.put_object(keys[2])
    client.put_object_tagging(**name, Key=keys[2], Tagging={"TagSet": [{"Key": "state", "Value": "new"}]})
    rules = [{"ID": "logs", "Status": "Enabled", "Filter": {"Prefix": "logs/"}, "Expiration": {"Days": 1}}]
    client.put_bucket_lifecycle_configuration(**name, LifecycleConfiguration={"Rules": rules})
    bucket.client = endpoint.create_client(cluster.run_json("key", "create", "--volume", "versions"))
    cluster.run("key", "revoke", bucket.key["access_key"])

    bucket.restore_snapshot("s")
    for key in (keys[0], keys[-1]):
        with expect_s3_error("InvalidAccessKeyId"):
            client.get_object(**name, Key=key)
    client = bucket.client
    assert list_versions(bucket) == expected
    assert client.get_bucket_lifecycle_configuration(**name)["Rules"] == rules
    assert [part["PartNumber"] for part in client.list_parts(**upload)["Parts"]] == [1]
    complete_upload()
    assert client.get_object(**name, Key="upload")["Body"].read() == b"".join(parts)


def test_upload_that_is_completed_again_after_a_restore_is_not_served_from_the_cache(endpoint):
    bucket = SplittingBucket(endpoint, "completed")
    client, address = bucket.client, {"Bucket": "completed", "Key": "key"}
    upload = {**address, "UploadId": client.create_multipart_upload(**address)["UploadId"]}
    bucket.create_snapshot("open")

    def complete_upload(data):
        etag = client.upload_part(**upload, PartNumber=1, Body=data)["ETag"]
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
        assert client.get_object(**address)["Body"].read() == data

    complete_upload(os.urandom(OBJECT_SIZE))
    bucket.restore_snapshot("open")
    complete_upload(os.urandom(OBJECT_SIZE))


def test_upload_cannot_be_completed_with_a_part_that_a_restore_has_removed(endpoint):
    bucket = SplittingBucket(endpoint, "removed-part")
    client, address = bucket.client, {"Bucket": "removed-part", "Key": "key"}
    upload = {**address, "UploadId": client.create_multipart_upload(**address)["UploadId"]}
    bucket.create_snapshot("open")

    def upload_part(number):
        etag = client.upload_part(**upload, PartNumber=number, Body=os.urandom(PART_SIZE))["ETag"]
        return {"PartNumber": number, "ETag": etag}

    removed_part = upload_part(1)
    bucket.restore_snapshot("open")
    parts = [removed_part, upload_part(2)]
    with expect_s3_error("InvalidPart"):
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    with expect_s3_error("NoSuchKey"):
        client.get_object(**address)


def test_restore_is_refused_while_the_bucket_is_in_use_or_a_later_version_is_locked(endpoint):
    cluster, bucket = endpoint.cluster, SplittingBucket(endpoint, "locked")
    client, name = bucket.client, {"Bucket": "locked"}
    client.put_bucket_versioning(**name, VersioningConfiguration={"Status": "Enabled"})
    client.put_object_lock_configuration(**name, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
    bucket.put_object("early", ObjectLockLegalHoldStatus="ON")
    bucket.create_snapshot("s")
    bucket.put_random_objects(60)
    bucket.put_object("late", ObjectLockLegalHoldStatus="ON")
    is_stopped = threading.Event()

    def send_requests():
        while not is_stopped.wait(0.05):
            client.head_object(**name, Key="early")

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        requests = executor.submit(send_requests)
        try:
            assert "is open in a gateway" in cluster.run("snapshot", "restore", "locked@s", expected_status=3).stderr
        finally:
            is_stopped.set()
        requests.result()
    assert 'version of the object "late"' in cluster.run("snapshot", "restore", "locked@s", expected_status=3).stderr
    assert '"late"' in cluster.run_json("snapshot", "list", "locked")["restore_refusal"]
    bucket.verify_objects(client)
    client.put_object_legal_hold(**name, Key="late", LegalHold={"Status": "OFF"})
    bucket.restore_snapshot("s")
    assert "restore_refusal" not in cluster.run_json("snapshot", "list", "locked")
    bucket.verify_objects(client)


def test_restored_objects_count_against_the_quota_of_the_bucket(endpoint):
    bucket = SplittingBucket(endpoint, "quota", "--size", 4 * SHARD_SIZE)
    bucket.put_random_objects(100)
    bucket.create_snapshot("s")
    bucket.delete_objects(list(bucket.objects))
    bucket.put_random_objects(20)
    bucket.restore_snapshot("s")
    assert bucket.fill_quota() == 4 * SHARD_SIZE // OBJECT_SIZE
    bucket.verify_objects(bucket.client)


def test_restored_objects_count_against_the_quota_of_the_tenant(endpoint):
    cluster = endpoint.cluster
    key = cluster.run_json("key", "create", "--tenant", "acme")
    cluster.run("tenant", "quota", "acme", "--total-size", 4 * SHARD_SIZE)
    restored, other = (SplittingBucket(endpoint, name, "--tenant", "acme", key=key) for name in ("restored", "other"))
    restored.put_random_objects(60)
    restored.create_snapshot("s")
    restored.delete_objects(list(restored.objects))
    other.fill_quota()  # This takes the first bucket's allowance.
    other.delete_objects(list(other.objects))
    restored.restore_snapshot("s")
    assert other.fill_quota() == 4 * SHARD_SIZE // OBJECT_SIZE - 60
    refusal = cluster.run("snapshot", "create", "tenant_keys.acme@s", expected_status=2)
    assert "holds a tenant's keys" in refusal.stderr
