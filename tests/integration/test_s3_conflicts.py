"""S3 requests whose statements conflict with the stored object, or with a concurrent write."""

import base64
import concurrent.futures
import datetime
import email.utils
import hashlib
import os
import zlib

import pytest

from harness import wait_until
from harness.s3 import S3Endpoint

MIB = 1 << 20


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(), "--retry-timeout", "30s")


def encode_crc32(data):
    return base64.b64encode(zlib.crc32(data).to_bytes(4, "big")).decode()


def get_used_bytes(client, bucket):
    return int(client.head_bucket(Bucket=bucket)["ResponseMetadata"]["HTTPHeaders"]["x-fhv-used-bytes"])


@pytest.mark.parametrize("bucket, expected_code", [("conditional", "PreconditionFailed"), ("unconditional", None)])
def test_copy_in_place_never_erases_a_concurrent_put(endpoint, bucket, expected_code):
    key = endpoint.create_bucket(bucket)
    client = endpoint.create_client(key)
    etag = client.put_object(Bucket=bucket, Key="a", Body=os.urandom(24 * MIB))["ETag"]
    # The limit makes the copy last for seconds.
    endpoint.cluster.run("volume", "limit", bucket, "--bandwidth", "12M")
    headers = {"x-amz-copy-source": f"/{bucket}/a", "x-amz-metadata-directive": "REPLACE", "x-amz-meta-step": "copy"}
    if expected_code:
        headers["x-amz-copy-source-if-match"] = etag
    with concurrent.futures.ThreadPoolExecutor() as executor:
        copy = executor.submit(endpoint.send_signed, key, "PUT", f"/{bucket}/a", headers)
        wait_until(lambda: get_used_bytes(client, bucket) == 48 * MIB, "the start of the copy", interval=0.005)
        client.put_object(Bucket=bucket, Key="a", Body=b"new")
        assert copy.result().error_code == expected_code
    response = client.get_object(Bucket=bucket, Key="a")
    assert response["Body"].read() == b"new"
    assert response["Metadata"] == ({} if expected_code else {"step": "copy"})


@pytest.mark.parametrize("bucket", ["current", "noncurrent"])
def test_copy_of_the_null_version_to_its_key_never_erases_a_concurrent_put(endpoint, bucket):
    def set_versioning(status):
        client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})

    client = endpoint.create_client(endpoint.create_bucket(bucket))
    client.put_object(Bucket=bucket, Key="a", Body=os.urandom(24 * MIB))
    set_versioning("Enabled")
    if bucket == "noncurrent":
        client.put_object(Bucket=bucket, Key="a", Body=b"successor")
    set_versioning("Suspended")
    endpoint.cluster.run("volume", "limit", bucket, "--bandwidth", "12M")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        copy = executor.submit(client.copy_object, Bucket=bucket, Key="a", MetadataDirective="REPLACE",
                               CopySource={"Bucket": bucket, "Key": "a", "VersionId": "null"},
                               Metadata={"step": "copy"})
        wait_until(lambda: get_used_bytes(client, bucket) >= 48 * MIB, "the start of the copy", interval=0.005)
        client.put_object(Bucket=bucket, Key="a", Body=b"new")
        copy.result()
    response = client.get_object(Bucket=bucket, Key="a")
    assert response["ContentLength"] == 3 and response["Metadata"] == {"step": "copy"}


def test_copy_in_place_keeps_its_own_condition(endpoint):
    key = endpoint.create_bucket("matched")
    etag = endpoint.create_client(key).put_object(Bucket="matched", Key="a", Body=b"data")["ETag"]
    headers = {"x-amz-copy-source": "/matched/a", "x-amz-metadata-directive": "REPLACE"}
    for condition, expected_status in [({"If-Match": '"other"'}, 412), ({"If-None-Match": "*"}, 412),
                                       ({"If-Match": etag}, 200)]:
        assert endpoint.send_signed(key, "PUT", "/matched/a", {**headers, **condition}).status == expected_status


@pytest.mark.parametrize("bucket", ["first", "repeated"])
def test_completion_checks_every_statement(endpoint, bucket):
    key = endpoint.create_bucket(bucket)
    client = endpoint.create_client(key)
    upload = {"Bucket": bucket, "Key": "a"}
    upload["UploadId"] = client.create_multipart_upload(**upload, ChecksumAlgorithm="CRC32")["UploadId"]
    etag = client.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
    part_checksum = f"<ChecksumCRC32>{encode_crc32(b'part')}</ChecksumCRC32>"
    wrong_checksum = f"<ChecksumCRC32>{encode_crc32(b'other')}</ChecksumCRC32>"
    composite = encode_crc32(zlib.crc32(b"part").to_bytes(4, "big"))
    sha512 = base64.b64encode(hashlib.sha512(b"other").digest()).decode()

    def complete_upload(elements, headers):
        body = (f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag>{elements}</Part>"
                "</CompleteMultipartUpload>")
        return endpoint.send_signed(key, "POST", f"/{bucket}/a?uploadId={upload['UploadId']}", headers, body).error_code

    if bucket == "repeated":
        assert complete_upload(part_checksum, {}) is None
    cases = [
        (f"<ChecksumSHA512>{sha512}</ChecksumSHA512>", {}, "InvalidPart"),
        (wrong_checksum, {}, "InvalidPart"),
        (wrong_checksum + part_checksum, {}, "InvalidPart"),
        (part_checksum.replace("CRC32", "CRC32C"), {}, "InvalidPart"),
        (part_checksum, {"x-amz-checksum-crc32": f"{composite}-2"}, "BadDigest"),
        (part_checksum, {"x-amz-checksum-crc32": f"{encode_crc32(b'other')}-1"}, "BadDigest"),
        (part_checksum, {"x-amz-checksum-type": "FULL_OBJECT"}, "InvalidRequest"),
        (part_checksum, {"x-amz-mp-object-size": "5"}, "InvalidRequest"),
        (part_checksum, {"x-amz-checksum-crc32": f"{composite}-1", "x-amz-mp-object-size": "4"}, None),
        (part_checksum, {"x-amz-checksum-crc32": composite}, None),
    ]
    assert [complete_upload(elements, headers) for elements, headers, _ in cases] == [code for _, _, code in cases]


def test_put_refuses_a_composite_checksum(endpoint):
    key = endpoint.create_bucket("suffixed")
    headers = {"x-amz-checksum-crc32": f"{encode_crc32(b'data')}-1"}
    assert endpoint.send_signed(key, "PUT", "/suffixed/a", headers, b"data").error_code == "InvalidRequest"


def test_dates_may_have_a_numeric_zone(endpoint):
    key = endpoint.create_bucket("dated")
    request, _ = endpoint.sign_request(key, "PUT", "/dated/a", {"Date": "replaced by the signer"})
    assert request.headers["Date"].endswith("-0000") and "x-amz-date" not in request.headers
    assert endpoint.send_raw("PUT", "/dated/a", request.headers, b"data").status == 200
    for zone_hours, offset_hours, expected_status in [(-5, 1, 304), (5, -1, 200)]:
        now = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=zone_hours)))
        headers = {"If-Modified-Since": email.utils.format_datetime(now + datetime.timedelta(hours=offset_hours))}
        assert endpoint.send_signed(key, "GET", "/dated/a", headers).status == expected_status
