"""Quotas over all buckets of a tenant, and read-only keys."""

import concurrent.futures

import botocore.exceptions
import pytest

from harness.s3 import S3Endpoint, expect_s3_error

MEBIBYTE = 1 << 20


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(), "--retry-timeout", "30s")


def create_tenant(endpoint, name, *bucket_names):
    client = endpoint.create_client(endpoint.cluster.run_json("key", "create", "--tenant", name))
    for bucket_name in bucket_names:
        client.create_bucket(Bucket=bucket_name)
    return client


def put_object(client, bucket_name, key, mebibytes):
    client.put_object(Bucket=bucket_name, Key=key, Body=bytes(int(mebibytes * MEBIBYTE)))


def test_quota_covers_old_new_and_recreated_buckets(endpoint):
    cluster = endpoint.cluster
    client = create_tenant(endpoint, "acme", "old")
    put_object(client, "old", "a", 3)
    assert cluster.run_json("tenant", "quota", "acme", "--size", "8M") == {
        "tenant": "acme", "quota": 8 * MEBIBYTE, "used_bytes": 3 * MEBIBYTE}
    for _ in range(2):
        client.create_bucket(Bucket="new")
        put_object(client, "new", "a", 4)
        put_object(client, "old", "b", 1)
        for bucket_name, mebibytes in [("old", 0), ("new", 0), ("new", 2)]:
            with expect_s3_error("QuotaExceeded"):
                put_object(client, bucket_name, "excess", mebibytes)
        put_object(client, "old", "b", 1)
        client.delete_object(Bucket="new", Key="a")
        client.delete_bucket(Bucket="new")
    put_object(client, "old", "c", 4)
    cluster.run("volume", "create", "provided", "--kind", "bucket", "--tenant", "acme")
    bucket_client = endpoint.create_client(cluster.run_json("key", "create", "--volume", "provided"))
    with expect_s3_error("QuotaExceeded"):
        put_object(bucket_client, "provided", "a", 2)
    client.delete_object(Bucket="old", Key="a")
    put_object(bucket_client, "provided", "a", 3)
    cluster.run("tenant", "quota", "acme", "--size", "0")
    put_object(client, "old", "d", 4)
    cluster.run("tenant", "quota", "acme", "--size", "1M")
    with expect_s3_error("QuotaExceeded"):
        put_object(client, "old", "excess", 0)
    assert cluster.run_json("tenant", "quota", "acme")["used_bytes"] == 12 * MEBIBYTE


def test_lowered_quota_takes_back_what_is_deleted(endpoint):
    client = create_tenant(endpoint, "lowered", "lowered")
    endpoint.cluster.run("tenant", "quota", "lowered", "--size", "8M")
    for key in "ab":
        put_object(client, "lowered", key, 3)
    endpoint.cluster.run("tenant", "quota", "lowered", "--size", "4M")
    client.delete_object(Bucket="lowered", Key="a")
    with expect_s3_error("QuotaExceeded"):
        put_object(client, "lowered", "a", 3)
    put_object(client, "lowered", "a", 1)


def test_concurrent_puts_through_two_gateways_fill_the_quota_exactly(endpoint):
    bucket_names = [f"racing-{index}" for index in range(4)]
    clients = [create_tenant(endpoint, "racing", *bucket_names),
               create_tenant(S3Endpoint(endpoint.cluster, "--retry-timeout", "30s"), "racing")]
    endpoint.cluster.run("tenant", "quota", "racing", "--size", "5M")

    def try_put(index):
        try:
            put_object(clients[index // 4 % 2], bucket_names[index % 4], str(index), 1 / 16)
        except botocore.exceptions.ClientError as error:
            assert error.response["Error"]["Code"] in ("QuotaExceeded", "SlowDown")
            return False
        return True

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        stored_count = sum(executor.map(try_put, range(120)))
    assert stored_count + sum(map(try_put, range(120, 140))) == 80
    assert endpoint.cluster.run_json("tenant", "quota", "racing")["used_bytes"] == 5 * MEBIBYTE


def test_quota_of_an_unknown_tenant_is_refused(endpoint):
    result = endpoint.cluster.run("tenant", "quota", "nobody", "--size", "1G", expected_status=3)
    assert 'tenant "nobody"' in result.stderr


@pytest.mark.parametrize("scope", ["tenant", "volume"])
def test_read_only_key_changes_nothing(endpoint, scope):
    name = f"read-{scope}"
    writer = create_tenant(endpoint, name, name)
    writer.put_object(Bucket=name, Key="a", Body=b"data")
    upload_id = writer.create_multipart_upload(Bucket=name, Key="b")["UploadId"]
    key = endpoint.cluster.run_json("key", "create", f"--{scope}", name, "--read-only")
    reader = endpoint.create_client(key)
    for method, target in [("PUT", "/a"), ("DELETE", "/a"), ("POST", "?delete"), ("POST", "/b?uploads"), ("DELETE", ""),
                           ("DELETE", f"/b?uploadId={upload_id}"), ("PUT", f"/b?partNumber=1&uploadId={upload_id}"),
                           ("POST", f"/b?uploadId={upload_id}"), ("PUT", "-other")]:
        assert endpoint.send_signed(key, method, f"/{name}{target}").error_code == "AccessDenied", (method, target)
    writable_key = {**key, "access_key": key["access_key"][:4].upper() + key["access_key"][4:]}
    assert endpoint.send_signed(writable_key, "DELETE", f"/{name}/a").error_code == "SignatureDoesNotMatch"
    assert reader.get_object(Bucket=name, Key="a")["Body"].read() == b"data"
    assert reader.list_objects_v2(Bucket=name)["KeyCount"] == 1
    assert [bucket["Name"] for bucket in reader.list_buckets()["Buckets"]] == [name]
    listed = endpoint.cluster.run_json("key", "list", f"--{scope}", name)["keys"]
    assert [entry["access_key"] for entry in listed if entry["read_only"]] == [key["access_key"]]
    endpoint.cluster.run("key", "revoke", key["access_key"])
    assert endpoint.send_signed(key, "GET", f"/{name}/a").status == 403
