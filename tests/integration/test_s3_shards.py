"""Buckets that have grown data shards behave as whole ones do."""

import concurrent.futures
import contextlib
import http.client
import io
import os
import time

import boto3.s3.transfer
import pytest

from harness import wait_until
from harness.s3 import S3Endpoint, expect_s3_error
from harness.sharded_bucket import MEBIBYTE, ShardedBucket


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(5), "--retry-timeout", "60s")


def test_bucket_grows_shrinks_and_is_deleted(endpoint):
    bucket = ShardedBucket(endpoint, "growing", fills_root=False)
    sizes = [0, 1000, 128 << 10, (128 << 10) + 1, MEBIBYTE, MEBIBYTE + 1, 3 * MEBIBYTE] * 8
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(bucket.put_object, map(str, range(len(sizes))), sizes))
    shards = bucket.list_shards()
    assert 6 <= len(shards) <= 14
    assert max(shard["allocated_bytes"] for shard in shards) < 10 * MEBIBYTE
    assert len({shard["owner"] for shard in shards}) > 2
    bucket.verify_objects()
    endpoint.cluster.run("verify", "growing")
    for key in list(bucket.objects):
        bucket.delete_object(key)
    bucket.wait_for_reclamation()
    for index in range(6):
        bucket.put_object(str(index), 3 * MEBIBYTE)
    assert len(bucket.list_shards()) == len(shards)
    bucket.verify_objects()
    for key in list(bucket.objects):
        bucket.delete_object(key)
    bucket.client.delete_bucket(Bucket="growing")
    assert endpoint.cluster.get_volume("growing") is None


def test_objects_below_one_chunk_make_a_bucket_grow(endpoint):
    bucket = ShardedBucket(endpoint, "medium")
    bucket.put_object("first", 200 << 10)
    wait_until(lambda: len(bucket.list_shards()) == 2, "the first data shard")
    for index in range(30):
        bucket.put_object(str(index), 512 << 10)
    assert bucket.get_data_shard_bytes() >= 14 * MEBIBYTE
    bucket.verify_objects()


def test_puts_wait_for_a_slow_first_growth(create_cluster):
    cluster = create_cluster(5)
    bucket = ShardedBucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "slow", fills_root=False)
    bucket.put_object("first", 1)
    volume = cluster.get_volume("slow")
    # The growth waits for this node's answer to its scan.
    paused_name = min({f"n{index}" for index in range(5)} - {volume["owner"], volume["mirror"], volume["witness"]})
    cluster.pause(paused_name)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        puts = [executor.submit(bucket.put_object, str(index), 512 << 10) for index in range(24)]
        concurrent.futures.wait(puts, timeout=1)
        cluster.resume(paused_name)
    for put in puts:
        put.result()
    assert bucket.list_shards()[0]["allocated_bytes"] < 6 * MEBIBYTE
    bucket.verify_objects()


def test_multipart_object_spans_shards(endpoint):
    bucket = ShardedBucket(endpoint, "multipart", fills_root=False)
    data = bucket.objects["large"] = os.urandom(40 * MEBIBYTE + 1000)
    configuration = boto3.s3.transfer.TransferConfig(multipart_threshold=MEBIBYTE, multipart_chunksize=5 * MEBIBYTE)
    bucket.client.upload_fileobj(io.BytesIO(data), "multipart", "large", Config=configuration)
    assert max(shard["allocated_bytes"] for shard in bucket.list_shards()) < 6 * MEBIBYTE
    for first, last in [(0, 0), (5 * MEBIBYTE - 1, 5 * MEBIBYTE), (9 * MEBIBYTE, len(data) - 1)]:
        assert bucket.get_object("large", Range=f"bytes={first}-{last}") == data[first:last + 1]
    assert bucket.get_object("large", PartNumber=3) == data[10 * MEBIBYTE:15 * MEBIBYTE]
    source = {"Bucket": "multipart", "Key": "large"}
    bucket.client.copy_object(Bucket="multipart", Key="copy", CopySource=source)
    bucket.client.copy(source, "multipart", "copied-parts", Config=configuration)
    bucket.objects["copy"] = bucket.objects["copied-parts"] = data
    upload = {"Bucket": "multipart", "Key": "aborted"}
    upload["UploadId"] = bucket.client.create_multipart_upload(**upload)["UploadId"]
    bucket.client.upload_part(**upload, PartNumber=1, Body=os.urandom(2 * MEBIBYTE))
    bucket.client.abort_multipart_upload(**upload)
    bucket.delete_object("large")
    bucket.wait_for_reclamation()
    bucket.verify_objects()


def test_refused_puts_free_their_data(endpoint):
    bucket = ShardedBucket(endpoint, "refused")
    data = os.urandom(2 * MEBIBYTE)
    with expect_s3_error("BadDigest"):
        bucket.client.put_object(Bucket="refused", Key="a", Body=data, ContentMD5="A" * 22 + "==")
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        statuses = executor.map(lambda _: endpoint.send_signed(bucket.key, "PUT", "/refused/a", {
            "If-None-Match": "*", "Expect": "100-continue"}, data[:200 << 10]).status, range(4))
        assert sorted(statuses) == [200, 412, 412, 412]
    bucket.objects["a"] = data[:200 << 10]
    bucket.wait_for_reclamation()
    bucket.verify_objects()


def test_quota_covers_all_shards(endpoint):
    bucket = ShardedBucket(endpoint, "quota", quota=16 * MEBIBYTE)
    for index, size in enumerate([4, 4, 3, 1]):
        bucket.put_object(str(index), size * MEBIBYTE)
    assert bucket.get_data_shard_bytes() >= 12 * MEBIBYTE
    for size in (0, MEBIBYTE, 2 * MEBIBYTE):
        with expect_s3_error("QuotaExceeded"):
            bucket.put_object("excess", size)
    bucket.put_object("3", MEBIBYTE)
    bucket.delete_object("0")
    bucket.put_object("excess", 4 * MEBIBYTE)
    bucket.verify_objects()


def test_bandwidth_limit_covers_all_shards(endpoint):
    bucket = ShardedBucket(endpoint, "limited", shard_size=MEBIBYTE)
    keys = list(map(str, range(8)))
    for key in keys:  # The shards exist beforehand, since each growth resets the root's token bucket.
        bucket.put_object(key, 2 * MEBIBYTE)
    for key in keys:
        bucket.delete_object(key)
    bucket.wait_for_reclamation()
    endpoint.cluster.run("volume", "limit", "limited", "--bandwidth", "4M")
    for transfer_object in (lambda key: bucket.put_object(key, 2 * MEBIBYTE), bucket.get_object):
        start_time = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(transfer_object, keys))
        assert time.monotonic() - start_time > 3  # 16 MiB take 4 s. Each shard's own 2 MiB take 0.5 s.


def test_stalled_get_survives_an_overwrite(endpoint):
    bucket = ShardedBucket(endpoint, "overwritten")
    bucket.put_object("a", 48 * MEBIBYTE)
    expected = bucket.objects["a"]
    body = bucket.client.get_object(Bucket="overwritten", Key="a")["Body"]
    start = body.read(MEBIBYTE)
    bucket.put_object("a", 2 * MEBIBYTE)
    time.sleep(19)  # Longer than the grace period of a replaced blob.
    assert start + body.read() == expected
    bucket.wait_for_reclamation()
    bucket.verify_objects()


def test_revocation_ends_transfers_with_data_shards(endpoint):
    bucket = ShardedBucket(endpoint, "revoked")
    bucket.put_object("a", 48 * MEBIBYTE)
    stored_bytes = bucket.get_data_shard_bytes()
    with contextlib.closing(endpoint.connect()) as reader, contextlib.closing(endpoint.connect()) as writer:
        request, _ = endpoint.sign_request(bucket.key, "GET", "/revoked/a")
        reader.request("GET", "/revoked/a", headers=dict(request.headers))
        response = reader.getresponse()
        request, _ = endpoint.sign_request(bucket.key, "PUT", "/revoked/b", {"Content-Length": str(3 * MEBIBYTE)})
        writer.request("PUT", "/revoked/b", os.urandom(2 * MEBIBYTE), dict(request.headers))
        wait_until(lambda: bucket.get_data_shard_bytes() >= stored_bytes + 2 * MEBIBYTE, "the first chunks")
        endpoint.cluster.run("key", "revoke", bucket.key["access_key"])
        with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            response.read()
        writer.send(bytes(MEBIBYTE))
        assert writer.getresponse().status == 403
    bucket.wait_for_reclamation()
