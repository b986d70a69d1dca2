"""Buckets under moves and failures, and the return of their space."""

import concurrent.futures
import contextlib
import hashlib
import os
import re
import time
import urllib.request
from pathlib import Path

import pytest

from harness import reserve_port, wait_until
from harness.gateway import freeze_gateway
from harness.s3 import S3Endpoint, expect_s3_error, move_continuously

MIB = 1 << 20


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(), "--retry-timeout", "30s")


def wait_for_allocated_bytes(cluster, name, limit):
    wait_until(lambda: cluster.get_volume(name)["allocated_bytes"] < limit, f"{name} to shrink below {limit} bytes")


def test_quota_is_enforced_and_can_grow(endpoint):
    client = endpoint.create_client(endpoint.create_bucket("limited", size="4M"))
    client.put_object(Bucket="limited", Key="a", Body=bytes(3 * MIB))
    client.put_object(Bucket="limited", Key="b", Body=bytes(MIB))
    for size in (0, 2 * MIB):
        with expect_s3_error("QuotaExceeded"):
            client.put_object(Bucket="limited", Key="c", Body=bytes(size))
    client.delete_object(Bucket="limited", Key="a")
    client.put_object(Bucket="limited", Key="c", Body=bytes(3 * MIB))
    endpoint.cluster.run("volume", "resize", "limited", "--size", "8M")
    client.put_object(Bucket="limited", Key="d", Body=bytes(4 * MIB))


def test_space_returns_without_further_requests(endpoint):
    key = endpoint.create_bucket("reclaimed")
    client = endpoint.create_client(key)
    for _ in range(2):
        client.put_object(Bucket="reclaimed", Key="a", Body=os.urandom(4 * MIB))
    upload = {"Bucket": "reclaimed", "Key": "b"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    client.upload_part(**upload, PartNumber=1, Body=os.urandom(4 * MIB))
    client.abort_multipart_upload(**upload)
    request, _ = endpoint.sign_request(key, "PUT", "/reclaimed/truncated", {"Content-Length": str(20 * MIB)})
    with contextlib.closing(endpoint.connect()) as connection:
        connection.request("PUT", "/reclaimed/truncated", os.urandom(10 * MIB), dict(request.headers))
        wait_until(lambda: endpoint.cluster.get_volume("reclaimed")["allocated_bytes"] > 12 * MIB, "the staged chunks")
    client.delete_object(Bucket="reclaimed", Key="a")
    wait_for_allocated_bytes(endpoint.cluster, "reclaimed", 64 << 10)
    assert client.list_objects_v2(Bucket="reclaimed")["KeyCount"] == 0


def test_stalled_get_survives_an_overwrite(endpoint):
    client = endpoint.create_client(endpoint.create_bucket("overwritten"))
    old, new = os.urandom(48 * MIB), os.urandom(2 * MIB)
    client.put_object(Bucket="overwritten", Key="a", Body=old)
    body = client.get_object(Bucket="overwritten", Key="a")["Body"]
    start = body.read(MIB)
    client.put_object(Bucket="overwritten", Key="a", Body=new)
    assert client.get_object(Bucket="overwritten", Key="a")["Body"].read() == new
    time.sleep(19)  # Longer than the grace period of a replaced blob.
    assert start + body.read() == old
    wait_for_allocated_bytes(endpoint.cluster, "overwritten", 3 * MIB)


def test_limited_get_starts_its_response_on_a_node_with_little_space(create_cluster):
    cluster = create_cluster(3, arguments=["--capacity", "1G"])
    endpoint = S3Endpoint(cluster, "--retry-timeout", "60s")
    key = endpoint.create_bucket("data")
    client, content = endpoint.create_client(key), os.urandom(3 * MIB)
    client.put_object(Bucket="data", Key="key", Body=content)
    cluster.run("volume", "limit", "data", "--bandwidth", "1K")
    body = client.get_object(Bucket="data", Key="key")["Body"]
    assert body.read(1024) == content[:1024]
    cluster.run("volume", "limit", "data", "--bandwidth", "0")
    assert body.read() == content[1024:]


@pytest.mark.parametrize("arguments", [[], ["--capacity", "1G"]], ids=["default", "short_grace_period"])
def test_get_outlasts_a_stall_of_its_gateway_and_a_deletion(create_cluster, arguments):
    cluster = create_cluster(4, arguments=arguments)
    reader, writer = S3Endpoint(cluster), S3Endpoint(cluster)
    key = reader.create_bucket("data")
    client, content = writer.create_client(key), os.urandom(64 * MIB)
    client.put_object(Bucket="data", Key="key", Body=content)
    with contextlib.closing(reader.connect()) as connection:
        connection.request("GET", "/data/key", headers=dict(reader.sign_request(key, "GET", "/data/key")[0].headers))
        response = connection.getresponse()
        with freeze_gateway(reader.gateway):  # In the get's first second.
            client.delete_object(Bucket="data", Key="key")
            time.sleep(6)
        assert response.read() == content


def test_cache_never_serves_an_outdated_object(cluster):
    metrics_address = f"127.0.0.1:{reserve_port()}"
    reader, writer = S3Endpoint(cluster, "--metrics-listen", metrics_address), S3Endpoint(cluster)
    for _ in range(2):
        key = writer.create_bucket("cached")
        for _ in range(2):
            data = os.urandom(4096)
            assert writer.send_signed(key, "PUT", "/cached/a", body=data).status == 200
            assert reader.send_signed(key, "GET", "/cached/a").body == data
            assert reader.send_signed(key, "GET", "/cached/a", {"Range": "bytes=5-9"}).body == data[5:10]
        cluster.run("key", "revoke", key["access_key"])
        assert reader.send_signed(key, "GET", "/cached/a").status == 403
        cluster.run("volume", "delete", "cached")
    with urllib.request.urlopen(f"http://{metrics_address}/metrics") as metrics:
        assert b"fhv_s3_cache_hits_total 4" in metrics.read()


def test_concurrent_cached_gets_follow_every_put(cluster):
    """The readers outnumber the gateway's threads, so their version checks share commands."""
    reader, writer = S3Endpoint(cluster), S3Endpoint(cluster)
    key = writer.create_bucket("shared")

    def replace_and_read(index):
        path = f"/shared/{index}"
        for version in range(12):
            data = os.urandom(100 if version % 4 == 3 else 2000)
            headers = {"x-amz-meta-version": str(version)}
            assert writer.send_signed(key, "PUT", path, headers, data).status == 200
            for _ in range(4):
                response = reader.send_signed(key, "GET", path)
                assert (response.body, response.headers["x-amz-meta-version"]) == (data, str(version))
            if version % 4 == 1:
                assert writer.send_signed(key, "DELETE", path).status == 204
                assert reader.send_signed(key, "GET", path).status == 404

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(replace_and_read, range(8)))


def test_conditional_increments_run_once_across_moves(endpoint):
    key = endpoint.create_bucket("counter")
    endpoint.send_signed(key, "PUT", "/counter/a", body=b"0")

    def increment_until_moved(moves):
        success_count = 0
        while len(moves) < 5 and time.monotonic() < deadline:
            current = endpoint.send_signed(key, "GET", "/counter/a")
            response = endpoint.send_signed(key, "PUT", "/counter/a", {"If-Match": current.headers["ETag"]},
                                            b"%d" % (int(current.body) + 1))
            assert response.status in (200, 412), response.body
            success_count += response.status == 200
        return success_count

    deadline = time.monotonic() + 120
    with move_continuously(endpoint.cluster, "counter", 0.1) as moves, concurrent.futures.ThreadPoolExecutor(4) as pool:
        expected = sum(pool.map(increment_until_moved, [moves] * 4))
    assert int(endpoint.send_signed(key, "GET", "/counter/a").body) == expected > 0


def test_detached_bucket_answers_slow_down(cluster):
    metrics_address = f"127.0.0.1:{reserve_port()}"
    endpoint = S3Endpoint(cluster, "--metrics-listen", metrics_address)
    key = endpoint.create_bucket("detached")
    assert endpoint.send_signed(key, "PUT", "/detached/a", body=b"old").status == 200
    volume = cluster.get_volume("detached")
    verb_arguments = ["detached", "--node", volume["owner"], "--generation", volume["generation"]]
    cluster.run("verb", "detach", *verb_arguments)
    for method, body in [("PUT", b"new"), ("GET", None), ("DELETE", None)]:
        response = endpoint.send_signed(key, method, "/detached/a", body=body)
        assert (response.status, response.error_code) == (503, "SlowDown")
    cluster.run("verb", "attach", *verb_arguments)
    assert endpoint.send_signed(key, "GET", "/detached/a").body == b"old"
    with urllib.request.urlopen(f"http://{metrics_address}/metrics") as metrics:
        assert b'fhv_s3_errors_total{code="SlowDown"} 3' in metrics.read()


def test_upload_survives_a_move_a_failover_and_a_gateway_restart(cluster):
    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    client = endpoint.create_client(endpoint.create_bucket("uploads", owner="n0", mirror="n1"), attempt_count=None)
    upload = {"Bucket": "uploads", "Key": "a"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    faults = [lambda: cluster.run("move", "uploads", "--to", "n2"), lambda: cluster.kill("n2"),
              lambda: (endpoint.gateway.kill(), endpoint.gateway.start())]
    pieces, parts = [os.urandom(5 * MIB) for _ in faults], []
    for number, (piece, fault) in enumerate(zip(pieces, faults), 1):
        etag = client.upload_part(**upload, PartNumber=number, Body=piece)["ETag"]
        parts.append({"PartNumber": number, "ETag": etag})
        fault()
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert client.get_object(Bucket="uploads", Key="a")["Body"].read() == b"".join(pieces)


def test_tenant_keeps_working_after_its_nodes_are_drained_and_erased(create_cluster):
    cluster = create_cluster(6)
    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    key = cluster.run_json("key", "create", "--tenant", "acme")
    client = endpoint.create_client(key)
    client.create_bucket(Bucket="before")
    client.put_object(Bucket="before", Key="a", Body=b"x")
    key_volume = cluster.get_volume("tenant_keys.acme")
    for role in ("owner", "mirror"):
        cluster.run("drain", "--node", key_volume[role])
        cluster.kill(key_volume[role])
        cluster.erase(key_volume[role])
    client.create_bucket(Bucket="after")
    client.copy_object(Bucket="after", Key="a", CopySource="before/a")
    cluster.run("key", "revoke", key["access_key"])
    with expect_s3_error("InvalidAccessKeyId"):
        client.get_object(Bucket="after", Key="a")


def test_interrupted_revocation_is_listed_and_can_be_repeated(cluster):
    endpoint = S3Endpoint(cluster)
    key = cluster.run_json("key", "create", "--tenant", "acme")
    client = endpoint.create_client(key)
    for name in ("available", "detached"):
        client.create_bucket(Bucket=name)
        client.put_object(Bucket=name, Key="a")
    volume = cluster.get_volume("detached")
    verb_arguments = ["detached", "--node", volume["owner"], "--generation", volume["generation"]]
    cluster.run("verb", "detach", *verb_arguments)
    cluster.run("key", "revoke", key["access_key"], expected_status=1)
    assert [entry["state"] for entry in cluster.run_json("key", "list", "--tenant", "acme")["keys"]] == ["revoking"]
    with expect_s3_error("InvalidAccessKeyId"):
        client.get_object(Bucket="available", Key="a")
    cluster.run("verb", "attach", *verb_arguments)
    cluster.run("key", "revoke", key["access_key"])
    with expect_s3_error("InvalidAccessKeyId"):
        client.get_object(Bucket="detached", Key="a")


def test_bucket_is_deleted_during_a_move(endpoint):
    client = endpoint.create_client(endpoint.create_bucket("seeding", owner="n0", mirror="n1"))
    generation = endpoint.cluster.get_volume("seeding")["generation"]
    endpoint.cluster.run("verb", "seed", "seeding", "--node", "n0", "--generation", generation, "--to", "n2")
    client.delete_bucket(Bucket="seeding")
    assert endpoint.cluster.get_volume("seeding") is None


@pytest.mark.large
def test_single_put_of_5_gib_streams_in_bounded_memory_across_moves(cluster):
    endpoint = S3Endpoint(cluster)
    key = endpoint.create_bucket("large")
    size, expected_md5 = 5 << 30, hashlib.md5()

    def generate_body():
        for _ in range(size // MIB):
            expected_md5.update(chunk := os.urandom(MIB))
            yield chunk

    oversized = endpoint.send_signed(key, "PUT", "/large/a", {"Content-Length": str(size + 1)})
    assert oversized.error_code == "EntityTooLarge"
    client = endpoint.create_client(key, attempt_count=None)
    client.head_bucket(Bucket="large")
    with move_continuously(cluster, "large"):
        response = endpoint.send_signed(key, "PUT", "/large/a", {"Content-Length": str(size)}, generate_body())
        assert response.headers["ETag"] == f'"{expected_md5.hexdigest()}"', response.body
        actual_md5 = hashlib.md5()
        for chunk in client.get_object(Bucket="large", Key="a")["Body"].iter_chunks(MIB):
            actual_md5.update(chunk)
    assert actual_md5.digest() == expected_md5.digest()
    status = Path(f"/proc/{endpoint.gateway.process.pid}/status").read_text()
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", status)[1])
    print(f"gateway peak resident memory: {peak_kib} KiB")
    assert peak_kib < 256 << 10
