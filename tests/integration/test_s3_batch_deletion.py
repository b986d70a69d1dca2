"""The answer to a DeleteObjects that can delete only some of its keys."""

import concurrent.futures

import pytest

from harness import wait_until
from harness.gateway import freeze_gateway
from harness.s3 import S3Endpoint, expect_s3_error

NAMES = [f"key-{index}" for index in range(10)]


@pytest.fixture(scope="module")
def endpoint(shared_cluster):
    return S3Endpoint(shared_cluster, "--retry-timeout", "60s")


def list_keys(client, bucket):
    return [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket).get("Contents", [])]


@pytest.mark.parametrize("status, refused_names", [("Suspended", ["key-2a"]), ("Enabled", ["key-2a", "key-5"])])
def test_quota_refuses_only_the_markers_that_need_space(endpoint, status, refused_names):
    bucket = status.lower()
    client = endpoint.create_client(endpoint.create_bucket(bucket, size="4M"))
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})
    for name in NAMES:
        client.put_object(Bucket=bucket, Key=name, Body=bytes(200_000))
    client.put_object(Bucket=bucket, Key="remaining", Body=bytes(1_000_000))
    client.delete_object(Bucket=bucket, Key="key-5")
    endpoint.cluster.run("volume", "resize", bucket, "--size", "512K")
    names = [*NAMES, "key-2a"]
    result = client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": name} for name in names]})
    assert {error["Key"]: error["Code"] for error in result["Errors"]} == dict.fromkeys(refused_names, "QuotaExceeded")
    assert [entry["Key"] for entry in result["Deleted"]] == [name for name in names if name not in refused_names]
    assert list_keys(client, bucket) == ["remaining"]
    with expect_s3_error("QuotaExceeded"):
        client.delete_object(Bucket=bucket, Key="key-2a")


def test_refusal_after_a_deletion_is_an_internal_error(endpoint):
    key = endpoint.create_bucket("revoked")
    observer = S3Endpoint(endpoint.cluster, "--retry-timeout", "60s").create_client(
        endpoint.cluster.run_json("key", "create", "--volume", "revoked"))
    # Each conditional deletion is a command of its own, so the request takes 1,000 round trips.
    objects = "".join(f"<Object><Key>{name}</Key><ETag>{'*' if name != 'kept' else 0}</ETag></Object>"
                      for name in ["first", *["kept"] * 900, "middle", *["kept"] * 97, "last"])
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        def interrupt_deletion():
            """Returns the pending response, or None if the request was near its end when the gateway stopped."""
            for name in ("first", "kept", "middle", "last"):
                observer.put_object(Bucket="revoked", Key=name)
            response = executor.submit(endpoint.send_signed, key, "POST", "/revoked?delete",
                                       body=f"<Delete>{objects}</Delete>")
            wait_until(lambda: "first" not in list_keys(observer, "revoked"), "the first deletion", interval=0.001)
            with freeze_gateway(endpoint.gateway):
                if "middle" in list_keys(observer, "revoked"):
                    endpoint.cluster.run("key", "revoke", key["access_key"])
                    return response
            assert response.result().status == 200
            return None

        response = wait_until(interrupt_deletion, "an interrupted deletion").result()
    assert (response.status, response.error_code) == (500, "InternalError")
    assert {"kept", "last"} <= set(list_keys(observer, "revoked"))
