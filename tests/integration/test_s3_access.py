"""Access keys, tenants and the life cycle of buckets."""

import concurrent.futures
import time
import urllib.parse

import botocore.exceptions
import pytest

from harness.s3 import S3Endpoint, expect_s3_error


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster())


def create_tenant(endpoint, name):
    key = endpoint.cluster.run_json("key", "create", "--tenant", name)
    return key, endpoint.create_client(key)


def list_bucket_names(client):
    return [bucket["Name"] for bucket in client.list_buckets()["Buckets"]]


def list_access_keys(cluster, *arguments):
    return [key["access_key"] for key in cluster.run_json("key", "list", *arguments)["keys"]]


def test_bucket_key_opens_one_bucket_until_revoked(endpoint):
    key, other_key = endpoint.create_bucket("First_Volume"), endpoint.create_bucket("second")
    client = endpoint.create_client(key)
    client.put_object(Bucket="First_Volume", Key="a", Body=b"x")
    endpoint.create_client(other_key).put_object(Bucket="second", Key="a", Body=b"x")
    assert list_bucket_names(client) == ["First_Volume"]
    for call in [lambda: client.get_object(Bucket="second", Key="a"), lambda: client.create_bucket(Bucket="third"),
                 lambda: client.copy_object(Bucket="First_Volume", Key="b", CopySource="second/a")]:
        with expect_s3_error("AccessDenied"):
            call()
    assert list_access_keys(endpoint.cluster, "--volume", "First_Volume") == [key["access_key"]]
    endpoint.cluster.run("key", "revoke", key["access_key"])
    with expect_s3_error("InvalidAccessKeyId"):
        client.get_object(Bucket="First_Volume", Key="a")
    remaining_keys = list_access_keys(endpoint.cluster)
    assert other_key["access_key"] in remaining_keys and key["access_key"] not in remaining_keys


def test_key_commands_reject_bad_input(endpoint):
    endpoint.cluster.create_volume("disk")
    for arguments, status in [(["create"], 2), (["create", "--volume", "disk"], 2), (["create", "--volume", "none"], 3),
                              (["create", "--tenant", "a/b"], 2), (["create", "--volume", "tenant_keys.a"], 2),
                              (["revoke", "text"], 2), (["revoke", "FHVT0000000000000001-none"], 3),
                              (["revoke", "FHVB0000000000000001-none"], 1)]:
        endpoint.cluster.run("key", *arguments, expected_status=status)
    with expect_s3_error("AccessDenied"):
        create_tenant(endpoint, "disk-reader")[1].get_object(Bucket="disk", Key="a")


def test_tenants_are_isolated(endpoint):
    (_, first), (_, second) = create_tenant(endpoint, "first"), create_tenant(endpoint, "other")
    first.create_bucket(Bucket="first-data")
    second.create_bucket(Bucket="other-data")
    first.put_object(Bucket="first-data", Key="a", Body=b"x")
    upload_id = second.create_multipart_upload(Bucket="other-data", Key="a")["UploadId"]
    assert list_bucket_names(second) == ["other-data"]
    for call in [lambda: second.get_object(Bucket="first-data", Key="a"),
                 lambda: second.list_objects_v2(Bucket="first-data"), lambda: second.delete_bucket(Bucket="first-data"),
                 lambda: second.delete_bucket(Bucket="tenant_keys.other"),
                 lambda: second.copy_object(Bucket="other-data", Key="a", CopySource="first-data/a"),
                 lambda: second.upload_part_copy(Bucket="other-data", Key="a", UploadId=upload_id, PartNumber=1,
                                                 CopySource="first-data/a")]:
        with expect_s3_error("AccessDenied"):
            call()
    with expect_s3_error("BucketAlreadyExists"):
        second.create_bucket(Bucket="first-data")


def test_revoked_tenant_key_opens_no_bucket(endpoint):
    (key, revoked), (kept_key, kept) = create_tenant(endpoint, "rotating"), create_tenant(endpoint, "rotating")
    kept.create_bucket(Bucket="used")
    kept.create_bucket(Bucket="unused")
    revoked.put_object(Bucket="used", Key="a")
    endpoint.cluster.run("key", "revoke", key["access_key"])
    kept.create_bucket(Bucket="later")
    listings = [lambda name=name: revoked.list_objects(Bucket=name) for name in ("used", "unused", "later", "none")]
    for call in [revoked.list_buckets, lambda: revoked.create_bucket(Bucket="new"), *listings]:
        with expect_s3_error("InvalidAccessKeyId"):
            call()
    assert list_access_keys(endpoint.cluster, "--tenant", "rotating") == [kept_key["access_key"]]


def test_bucket_is_deleted_only_when_empty_and_its_name_is_reusable(endpoint):
    (_, first), (_, second) = create_tenant(endpoint, "previous"), create_tenant(endpoint, "next")
    with expect_s3_error("InvalidBucketName"):
        first.create_bucket(Bucket="Upper")
    first.create_bucket(Bucket="reused", CreateBucketConfiguration={"LocationConstraint": "eu-west-1"})
    bucket_client = endpoint.create_client(endpoint.cluster.run_json("key", "create", "--volume", "reused"))
    with expect_s3_error("BucketAlreadyOwnedByYou"):
        first.create_bucket(Bucket="reused")
    assert first.get_bucket_location(Bucket="reused")["LocationConstraint"] is None
    bucket_client.put_object(Bucket="reused", Key="a")
    with expect_s3_error("BucketNotEmpty"):
        first.delete_bucket(Bucket="reused")
    first.delete_object(Bucket="reused", Key="a")
    first.delete_bucket(Bucket="reused")
    assert endpoint.cluster.get_volume("reused") is None
    with expect_s3_error("NoSuchBucket"):
        bucket_client.put_object(Bucket="reused", Key="a")
    second.create_bucket(Bucket="reused")
    second.head_bucket(Bucket="reused")
    for client in (first, bucket_client):
        with expect_s3_error("AccessDenied"):
            client.list_objects(Bucket="reused")


def test_put_and_bucket_deletion_never_both_succeed(endpoint):
    _, client = create_tenant(endpoint, "racing")
    for index in range(10):
        name = f"race-{index}"
        client.create_bucket(Bucket=name)
        client.head_bucket(Bucket=name)
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            futures = [pool.submit(client.delete_bucket, Bucket=name),
                       pool.submit(client.put_object, Bucket=name, Key="a")]
        errors = [future.exception() for future in futures if future.exception()]
        assert len(errors) == 1 and isinstance(errors[0], botocore.exceptions.ClientError)


def test_signatures_bind_the_request(endpoint):
    key = endpoint.create_bucket("signed")
    client = endpoint.create_client(key)

    def presign(operation, lifetime=60):
        url = client.generate_presigned_url(operation, {"Bucket": "signed", "Key": "a b+c"}, lifetime)
        return urllib.parse.urlsplit(url)._replace(scheme="", netloc="").geturl()

    short_lived = presign("get_object", 1)
    assert endpoint.send_raw("PUT", presign("put_object"), body=b"x").status == 200
    assert endpoint.send_raw("GET", presign("get_object")).body == b"x"
    headers = dict(endpoint.sign_request(key, "GET", "/signed/a")[0].headers)
    time.sleep(2)
    for response, code in [
        (endpoint.send_raw("GET", "/signed/a%20b%2Bc"), "AccessDenied"),
        (endpoint.send_raw("GET", short_lived), "AccessDenied"),
        (endpoint.send_raw("GET", presign("get_object", 604801)), "AuthorizationQueryParametersError"),
        (endpoint.send_raw("DELETE", presign("get_object")), "SignatureDoesNotMatch"),
        (endpoint.send_raw("PUT", presign("put_object"), {"x-amz-copy-source": "signed/b"}), "AccessDenied"),
        (endpoint.send_raw("GET", "/signed/b", headers), "SignatureDoesNotMatch"),
        (endpoint.send_raw("GET", "/signed/a?acl", headers), "SignatureDoesNotMatch"),
        (endpoint.send_signed({**key, "secret_key": "0" * 40}, "GET", "/signed"), "SignatureDoesNotMatch"),
        (endpoint.send_signed({**key, "access_key": "UNKNOWN"}, "GET", "/signed"), "InvalidAccessKeyId"),
        (endpoint.send_raw("GET", "/signed/a", {name: value.replace(headers["X-Amz-Date"][:8], "20200101")
                                                for name, value in headers.items()}), "RequestTimeTooSkewed"),
    ]:
        assert response.error_code == code
