"""S3's object, listing and multipart operations, through boto3 and raw requests."""

import base64
import concurrent.futures
import contextlib
import datetime
import hashlib
import os
import uuid
import zlib

import botocore.exceptions
import pytest

from harness.s3 import SPECIAL_KEYS, S3Endpoint, expect_s3_error

MIB = 1 << 20


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster())


@pytest.fixture(scope="module")
def key(endpoint):
    return endpoint.cluster.run_json("key", "create", "--tenant", "acme")


@pytest.fixture(scope="module")
def client(endpoint, key):
    return endpoint.create_client(key, region="any-region-9")


@pytest.fixture
def bucket(client):
    name = f"bucket-{uuid.uuid4().hex[:8]}"
    client.create_bucket(Bucket=name)
    return name


def read_object(client, bucket, name, **arguments):
    return client.get_object(Bucket=bucket, Key=name, **arguments)["Body"].read()


def encode_base64(digest):
    return base64.b64encode(digest).decode()


def encode_crc32(data):
    return encode_base64(zlib.crc32(data).to_bytes(4, "big"))


@pytest.mark.parametrize("size", [0, 1, 1024, 1025, MIB, MIB + 1, 9 * MIB + 5])
def test_put_get_and_copy_return_the_content(client, bucket, size):
    data = os.urandom(size)
    expected_etag = f'"{hashlib.md5(data).hexdigest()}"'
    assert client.put_object(Bucket=bucket, Key="a", Body=data)["ETag"] == expected_etag
    copied = client.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/a")
    assert copied["CopyObjectResult"]["ETag"] == expected_etag
    assert client.head_object(Bucket=bucket, Key="b")["ContentLength"] == size
    client.delete_object(Bucket=bucket, Key="a")
    assert read_object(client, bucket, "b") == data
    with expect_s3_error("NoSuchKey"):
        read_object(client, bucket, "a")
    for text, expected in [("1-", data[1:]), ("-3", data[-3:]), (f"{size // 3}-{size * 2}", data[size // 3:])]:
        if expected:
            assert read_object(client, bucket, "b", Range=f"bytes={text}") == expected
    with expect_s3_error("InvalidRange"):
        read_object(client, bucket, "b", Range=f"bytes={size}-")


def test_headers_are_stored_copied_replaced_and_overridden(client, bucket):
    attributes = {"ContentType": "text/x", "CacheControl": "no-cache", "ContentDisposition": "inline",
                  "ContentEncoding": "gzip", "ContentLanguage": "de", "Metadata": {"a": "1  2", "empty": ""}}
    client.put_object(Bucket=bucket, Key="a", Body=b"x", **attributes)
    client.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/a")
    assert attributes.items() <= client.head_object(Bucket=bucket, Key="b").items()
    overridden = client.get_object(Bucket=bucket, Key="a", ResponseContentType="a/b\r\nx-amz-meta-injected: 1")
    assert overridden["ContentType"].startswith("a/b") and "injected" not in overridden["Metadata"]
    with expect_s3_error("InvalidRequest"):
        client.copy_object(Bucket=bucket, Key="a", CopySource=f"{bucket}/a")
    client.copy_object(Bucket=bucket, Key="a", CopySource=f"{bucket}/a", MetadataDirective="REPLACE",
                       Metadata={"b": "2"})
    assert client.head_object(Bucket=bucket, Key="a")["Metadata"] == {"b": "2"}
    with expect_s3_error("MetadataTooLarge"):
        client.put_object(Bucket=bucket, Key="a", Metadata={"a": "x" * 2048})
    with expect_s3_error("KeyTooLongError"):
        client.put_object(Bucket=bucket, Key="x" * 1025)


def test_read_conditions(client, bucket):
    etag = client.put_object(Bucket=bucket, Key="a", Body=b"x")["ETag"]
    modified = client.head_object(Bucket=bucket, Key="a")["LastModified"]
    earlier = modified - datetime.timedelta(seconds=1)
    assert read_object(client, bucket, "a", IfMatch=etag, IfUnmodifiedSince=earlier) == b"x"
    assert read_object(client, bucket, "a", IfNoneMatch='"other"', IfModifiedSince=modified) == b"x"
    for name, value, code in [("IfMatch", '"other"', "PreconditionFailed"), ("IfNoneMatch", etag, "304"),
                              ("IfUnmodifiedSince", earlier, "PreconditionFailed"),
                              ("IfModifiedSince", modified, "304")]:
        with expect_s3_error(code):
            read_object(client, bucket, "a", **{name: value})
        with expect_s3_error("PreconditionFailed"):
            client.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/a", **{"CopySource" + name: value})


@pytest.mark.parametrize("size", [10, 2 * MIB])
def test_one_of_many_conditional_puts_wins(endpoint, key, client, bucket, size):
    condition = {"If-None-Match": "*"}
    for _ in range(2):
        bodies = [os.urandom(size) for _ in range(8)]

        def put(body):
            try:
                return endpoint.send_signed(key, "PUT", f"/{bucket}/a", condition, body).status
            except ConnectionError:  # The gateway refused before the body was sent.
                return 412

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            statuses = list(pool.map(put, bodies))
        assert sorted(statuses) == [200] + [412] * 7
        assert read_object(client, bucket, "a") == bodies[statuses.index(200)]
        condition = {"If-Match": client.head_object(Bucket=bucket, Key="a")["ETag"]}
    assert endpoint.send_signed(key, "PUT", f"/{bucket}/missing", condition, b"").error_code == "NoSuchKey"
    assert endpoint.send_signed(key, "DELETE", f"/{bucket}/a", {"If-Match": '"other"'}).status == 412


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_keys_with_special_characters_are_listed_copied_and_deleted(client, bucket, operation):
    for name in SPECIAL_KEYS:
        client.put_object(Bucket=bucket, Key=name, Body=name.encode())
        client.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": name})
        assert read_object(client, bucket, "copy") == name.encode()
    client.delete_object(Bucket=bucket, Key="copy")

    def list_names(**arguments):
        pages = client.get_paginator(operation).paginate(Bucket=bucket, PaginationConfig={"PageSize": 2}, **arguments)
        return sorted(entry.get("Key") or entry["Prefix"] for page in pages
                      for entry in page.get("Contents", []) + page.get("CommonPrefixes", []))

    assert list_names() == sorted(SPECIAL_KEYS)
    assert list_names(Delimiter="/") == sorted({"".join(name.partition("/")[:2]) for name in SPECIAL_KEYS})
    assert list_names(Prefix="a/", Delimiter="/") == ["a/../", "a//"]
    result = client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": name} for name in SPECIAL_KEYS]})
    assert [entry["Key"] for entry in result["Deleted"]] == SPECIAL_KEYS
    assert list_names() == []


def test_full_pages_and_batch_delete(client, bucket):
    names = [f"{index:04}/object" for index in range(1001)]
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: client.put_object(Bucket=bucket, Key=name, Body=bytes(4096)), names))
    page = client.list_objects_v2(Bucket=bucket, MaxKeys=5000)
    assert ([entry["Key"] for entry in page["Contents"]], page["IsTruncated"]) == (names[:1000], True)
    page = client.list_objects_v2(Bucket=bucket, Delimiter="/", StartAfter="0000/")
    assert (page["KeyCount"], page["IsTruncated"]) == (1000, False)
    assert client.list_objects_v2(Bucket=bucket, MaxKeys=0)["KeyCount"] == 0
    with expect_s3_error("MalformedXML"):
        client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": name} for name in names]})
    objects = [{"Key": names[0], "VersionId": "1"}] + [{"Key": name} for name in names[1:1000]]
    result = client.delete_objects(Bucket=bucket, Delete={"Objects": objects, "Quiet": True})
    assert [error["Code"] for error in result["Errors"]] == ["InvalidArgument"] and "Deleted" not in result
    assert [entry["Key"] for entry in client.list_object_versions(Bucket=bucket)["Versions"]] == [names[0], names[1000]]


def test_multipart_upload_with_part_copy(client, bucket):
    source, last = os.urandom(6 * MIB), os.urandom(100)
    client.put_object(Bucket=bucket, Key="source", Body=source)
    upload = {"Bucket": bucket, "Key": "a"}
    created = client.create_multipart_upload(**upload, Metadata={"a": "b"}, ChecksumAlgorithm="CRC32")
    upload["UploadId"] = created["UploadId"]
    etags = {number: client.upload_part(**upload, PartNumber=number, Body=last)["ETag"] for number in (9, 2, 5)}
    etags[2] = client.upload_part_copy(**upload, PartNumber=2, CopySource=f"{bucket}/source",
                                       CopySourceRange=f"bytes=1-{5 * MIB + 1}")["CopyPartResult"]["ETag"]
    pieces = [source[1:5 * MIB + 2], last]
    pages = client.get_paginator("list_parts").paginate(**upload, PaginationConfig={"PageSize": 2})
    assert list(pages.search("Parts[].Size")) == [5 * MIB + 1, 100, 100]

    def complete(*numbers):
        parts = [{"PartNumber": number, "ETag": etags.get(number, "0")} for number in numbers]
        return client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    for numbers, code in [((9, 2), "InvalidPartOrder"), ((2, 3), "InvalidPart"), ((5, 9), "EntityTooSmall")]:
        with expect_s3_error(code):
            complete(*numbers)
    result = complete(2, 9)
    assert result["ETag"] == f'"{hashlib.md5(b"".join(hashlib.md5(piece).digest() for piece in pieces)).hexdigest()}-2"'
    part_checksums = b"".join(base64.b64decode(encode_crc32(piece)) for piece in pieces)
    assert result["ChecksumCRC32"] == encode_crc32(part_checksums) + "-2"
    assert complete(2, 9)["ETag"] == result["ETag"]
    assert read_object(client, bucket, "a") == b"".join(pieces)
    assert read_object(client, bucket, "a", Range="bytes=-200") == b"".join(pieces)[-200:]
    part = client.get_object(Bucket=bucket, Key="a", PartNumber=2)
    assert (part["Body"].read(), part["PartsCount"], part["Metadata"]) == (last, 2, {"a": "b"})
    with expect_s3_error("NoSuchUpload"):
        client.abort_multipart_upload(**upload)


def test_uploads_are_listed_in_pages_and_aborted(client, bucket):
    uploads = [[name, client.create_multipart_upload(Bucket=bucket, Key=name)["UploadId"]] for name in "aaab"]
    pages = client.get_paginator("list_multipart_uploads").paginate(Bucket=bucket, PaginationConfig={"PageSize": 2})
    assert list(pages.search("Uploads[].[Key, UploadId]")) == uploads
    with expect_s3_error("NoSuchUpload"):
        client.upload_part(Bucket=bucket, Key="b", UploadId=uploads[0][1], PartNumber=1)
    for name, upload_id in uploads:
        client.abort_multipart_upload(Bucket=bucket, Key=name, UploadId=upload_id)
    assert "Uploads" not in client.list_multipart_uploads(Bucket=bucket)


def test_wrong_digests_store_nothing(endpoint, key, client, bucket):
    digests = {"x-amz-checksum-crc32": "cbf43926", "x-amz-checksum-crc32c": "e3069283",
               "x-amz-checksum-crc64nvme": "ae8b14860a799888",
               **{header: hashlib.new(name, b"123456789").hexdigest() for header, name in
                  [("x-amz-checksum-sha1", "sha1"), ("x-amz-checksum-sha256", "sha256"), ("content-md5", "md5")]}}
    for header, digest in digests.items():
        headers = {header: encode_base64(bytes.fromhex(digest))}
        assert endpoint.send_signed(key, "PUT", f"/{bucket}/a", headers, b"123456789").status == 200
        for body in (b"123456780", bytes(2 * MIB)):
            assert endpoint.send_signed(key, "PUT", f"/{bucket}/a", headers, body).error_code == "BadDigest"
        response = endpoint.send_signed(key, "GET", f"/{bucket}/a", {"x-amz-checksum-mode": "ENABLED"})
        assert response.body == b"123456789"
        assert header == "content-md5" or response.headers[header] == headers[header]
    response = endpoint.send_signed(key, "PUT", f"/{bucket}/a", {"x-amz-content-sha256": "0" * 64}, b"x")
    assert response.error_code == "XAmzContentSHA256Mismatch"


def test_signed_chunks_are_verified(endpoint, key, client, bucket):
    chunks = [os.urandom(700_000) for _ in range(3)] + [b""]
    request, signer = endpoint.sign_request(key, "PUT", f"/{bucket}/a", {
        "x-amz-content-sha256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "x-amz-decoded-content-length": "2100000",
        "content-encoding": "aws-chunked"})
    signature, body = request.headers["Authorization"][-64:], b""
    for chunk in chunks:
        signature = signer.signature("\n".join([
            "AWS4-HMAC-SHA256-PAYLOAD", request.context["timestamp"], signer.credential_scope(request), signature,
            hashlib.sha256().hexdigest(), hashlib.sha256(chunk).hexdigest()]), request)
        body += f"{len(chunk):x};chunk-signature={signature}\r\n".encode() + chunk + b"\r\n"
    for altered, code in [(body.replace(chunks[2], bytes(700_000)), "SignatureDoesNotMatch"),
                          (body[:-100], "IncompleteBody"), (body, None)]:
        assert client.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
        assert endpoint.send_raw("PUT", f"/{bucket}/a", request.headers, altered).error_code == code
    result = client.get_object(Bucket=bucket, Key="a")
    assert result["Body"].read() == b"".join(chunks) and "ContentEncoding" not in result


def test_directives_about_absent_features_are_accepted(endpoint, key, client, bucket):
    """The AWS CLI 2.36 sends these with every copy."""
    client.put_object(Bucket=bucket, Key="a", Body=b"x")
    headers = {"x-amz-copy-source": f"{bucket}/a", "x-amz-object-annotation-directive": "EXCLUDE",
               "x-amz-tagging-directive": "REPLACE"}
    assert endpoint.send_signed(key, "PUT", f"/{bucket}/b", headers).status == 200
    assert read_object(client, bucket, "b") == b"x"


def test_chunk_framing_is_never_stored(endpoint, key, bucket):
    headers = {"content-encoding": "aws-chunked", "x-amz-decoded-content-length": "1"}
    assert endpoint.send_signed(key, "PUT", f"/{bucket}/a", headers, b"1\r\nx\r\n0\r\n\r\n").status == 400


@pytest.mark.parametrize("body", [b"", b"x"])
def test_continue_is_sent_only_for_an_acceptable_put(endpoint, key, bucket, body):
    for name, expected in [(bucket, b"HTTP/1.1 100"), ("missing", b"HTTP/1.1 404")]:
        headers = {"Expect": "100-continue", "Content-Length": str(len(body))}
        with contextlib.closing(endpoint.connect()) as connection:
            request, _ = endpoint.sign_request(key, "PUT", f"/{name}/a", headers)
            connection.request("PUT", f"/{name}/a", headers=dict(request.headers))
            assert connection.sock.recv(len(expected)) == expected


def test_connection_is_reusable_after_an_empty_put(client, bucket):
    """Without "100 Continue" for the empty body, botocore 1.29 misreads the next response and waits for a minute."""
    for body in (b"", b"x"):
        assert client.put_object(Bucket=bucket, Key="a", Body=body)["ETag"] == f'"{hashlib.md5(body).hexdigest()}"'


def test_batch_delete_evaluates_each_condition(endpoint, key, client, bucket):
    etags = {name: client.put_object(Bucket=bucket, Key=name, Body=name.encode())["ETag"] for name in "abcd"}
    conditions = {"a": "", "b": f"<ETag>{etags['a']}</ETag>", "c": f"<ETag>{etags['c']}</ETag>", "d": ""}
    body = "".join(f"<Object><Key>{name}</Key>{condition}</Object>" for name, condition in conditions.items())
    response = endpoint.send_signed(key, "POST", f"/{bucket}?delete", body=f"<Delete>{body}</Delete>")
    assert b"<Error><Key>b</Key><Code>PreconditionFailed</Code>" in response.body
    assert [entry["Key"] for entry in client.list_objects(Bucket=bucket)["Contents"]] == ["b"]


def test_full_object_checksum_of_an_upload_is_verified(endpoint, key, client, bucket):
    pieces = [os.urandom(5 * MIB), b"last"]
    headers = {"x-amz-checksum-algorithm": "CRC32", "x-amz-checksum-type": "FULL_OBJECT"}
    assert endpoint.send_signed(key, "POST", f"/{bucket}/a?uploads", headers).status == 200
    upload_id = client.list_multipart_uploads(Bucket=bucket)["Uploads"][0]["UploadId"]
    body = ""
    for number, piece in enumerate(pieces, 1):
        etag = client.upload_part(Bucket=bucket, Key="a", UploadId=upload_id, PartNumber=number, Body=piece)["ETag"]
        body += f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
    for data, code in [(pieces[0], "BadDigest"), (b"".join(pieces), None)]:
        response = endpoint.send_signed(key, "POST", f"/{bucket}/a?uploadId={upload_id}",
                                        {"x-amz-checksum-crc32": encode_crc32(data)},
                                        f"<CompleteMultipartUpload>{body}</CompleteMultipartUpload>")
        assert response.error_code == code


def test_virtual_host_addressing(endpoint, key, client, bucket):
    assert endpoint.send_signed(key, "PUT", "/a/b", {"Host": f"{bucket}.localhost:1"}, b"x").status == 200
    assert read_object(client, bucket, "a/b") == b"x"


def test_get_ignores_a_query_that_selects_no_operation(endpoint, key, client, bucket):
    client.put_object(Bucket=bucket, Key="a", Body=b"original", ACL="public-read")
    for query in ("v=3", "1699999", "id=1&location=x", f"bucket={bucket}&key=a&etag=%22e%22"):
        for response in (endpoint.send_raw("GET", f"/{bucket}/a?{query}"),
                         endpoint.send_signed(key, "GET", f"/{bucket}/a?{query}")):
            assert (response.status, response.body) == (200, b"original")
        assert endpoint.send_raw("HEAD", f"/{bucket}/a?{query}").status == 200
    for method, query in [("GET", "torrent"), ("GET", "prefix=public"), ("GET", "response-set-cookie=a"),
                          ("GET", "acl&v=3"), ("HEAD", "tagging"), ("PUT", "v=3"), ("DELETE", "v=3")]:
        assert endpoint.send_signed(key, method, f"/{bucket}/a?{query}").status == 501, (method, query)
    assert read_object(client, bucket, "a") == b"original"


def test_unsupported_features_are_refused(client, bucket):
    client.put_object(Bucket=bucket, Key="a", Body=b"original")
    for call in [lambda: client.put_object(Bucket=bucket, Key="a", ServerSideEncryption="AES256"),
                 lambda: client.put_object(Bucket=bucket, Key="a", GrantRead="id=other"),
                 lambda: client.put_object(Bucket=bucket, Key="a", StorageClass="GLACIER"),
                 lambda: client.restore_object(Bucket=bucket, Key="a"),
                 lambda: client.put_bucket_logging(Bucket=bucket, BucketLoggingStatus={}),
                 lambda: client.delete_bucket_metrics_configuration(Bucket=bucket, Id="1")]:
        with pytest.raises(botocore.exceptions.ClientError, match="NotImplemented"):
            call()
    assert read_object(client, bucket, "a") == b"original"
