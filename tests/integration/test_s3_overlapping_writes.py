"""Changes that happen while an upload or a copy is in progress."""

import concurrent.futures
import contextlib
import time

import pytest

from harness.environment import wait_until
from harness.files import send_verb
from harness.s3 import S3Endpoint

MEBIBYTE = 1 << 20


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(), "--retry-timeout", "30s")


def get_used_bytes(client, name):
    return int(client.head_bucket(Bucket=name)["ResponseMetadata"]["HTTPHeaders"]["x-fhv-used-bytes"])


def get_modification_time(client, name):
    return client.list_objects_v2(Bucket=name)["Contents"][0]["LastModified"].timestamp()


def test_self_copy_through_the_volume_name_keeps_a_concurrent_put(endpoint):
    cluster = endpoint.cluster
    client = endpoint.create_client(cluster.run_json("key", "create", "--tenant", "acme"))
    client.create_bucket(Bucket="data")
    client.put_object(Bucket="data", Key="a", Body=bytes(12 * MEBIBYTE))
    cluster.run("volume", "create", "data", "--kind", "block", "--size", "1M")
    cluster.run("volume", "limit", "tenant_bucket.data", "--bandwidth", "6M")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        copy = executor.submit(client.copy_object, Bucket="data", Key="a", CopySource="tenant_bucket.data/a",
                               MetadataDirective="REPLACE")
        wait_until(lambda: get_used_bytes(client, "data") > 12 * MEBIBYTE, "the staging of the copy")
        client.put_object(Bucket="data", Key="a", Body=b"new")
        copy.result()
    assert client.head_object(Bucket="data", Key="a")["ContentLength"] == 3


@pytest.mark.parametrize("replaces_newer_object", [False, True])
def test_multipart_object_has_the_time_of_its_initiation(endpoint, replaces_newer_object):
    name = f"multipart-{int(replaces_newer_object)}"
    client = endpoint.create_client(endpoint.create_bucket(name))
    upload = {"Bucket": name, "Key": "a", "UploadId": client.create_multipart_upload(Bucket=name, Key="a")["UploadId"]}
    part = {"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}
    change_time = time.time()
    if replaces_newer_object:
        client.put_object(Bucket=name, Key="a", Body=b"other")
        cached_time = client.head_object(Bucket=name, Key="a")["LastModified"]
    time.sleep(1.1)
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    if replaces_newer_object:
        assert client.get_object(Bucket=name, Key="a", IfModifiedSince=cached_time)["Body"].read() == b"part"
    else:
        assert change_time - 60 < get_modification_time(client, name) <= change_time


def test_date_condition_sees_an_object_whose_upload_began_before_a_deleted_one(endpoint):
    target = {"Bucket": "deleted", "Key": "a"}
    client = endpoint.create_client(endpoint.create_bucket("deleted"))
    upload = {**target, "UploadId": client.create_multipart_upload(**target)["UploadId"]}
    part = {"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}
    time.sleep(1.1)
    client.put_object(**target, Body=b"other")
    cached_time = client.head_object(**target)["LastModified"]
    client.delete_object(**target)
    time.sleep(1.1)
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    response = client.get_object(**target, IfModifiedSince=cached_time)
    assert response["Body"].read() == b"part"
    assert client.get_object(**target, IfUnmodifiedSince=response["LastModified"])["Body"].read() == b"part"


@pytest.mark.parametrize("is_multipart_copy", [False, True])
def test_object_is_newer_than_a_copy_that_was_made_during_its_upload(endpoint, is_multipart_copy):
    name = f"copied-{int(is_multipart_copy)}"
    source, copy = ({"Bucket": name, "Key": key} for key in ("source", "copy"))
    client = endpoint.create_client(endpoint.create_bucket(name))
    client.put_object(**source, Body=b"old")
    upload = {**source, "UploadId": client.create_multipart_upload(**source)["UploadId"]}
    part = {"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"new")["ETag"]}
    time.sleep(2.1)
    if is_multipart_copy:
        copy_upload = {**copy, "UploadId": client.create_multipart_upload(**copy)["UploadId"]}
        etag = client.upload_part_copy(**copy_upload, PartNumber=1, CopySource=source)["CopyPartResult"]["ETag"]
        client.complete_multipart_upload(**copy_upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    else:
        client.copy_object(**copy, CopySource=source)
    time.sleep(1.1)
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    assert client.head_object(**source)["LastModified"] > client.head_object(**copy)["LastModified"]


def test_time_of_an_object_excludes_the_wait_for_its_bucket(cluster):
    endpoint = S3Endpoint(cluster, "--retry-timeout", "60s")
    key = endpoint.create_bucket("delayed")
    client = endpoint.create_client(key)
    headers = {**endpoint.sign_request(key, "PUT", "/delayed/a")[0].headers,
               "Content-Length": "1", "Expect": "100-continue"}
    with contextlib.closing(endpoint.connect()) as connection:
        connection.request("PUT", "/delayed/a", None, headers)
        assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")
        start_time = time.time()
        send_verb(cluster, "detach", "delayed")
        connection.send(b"a")
        time.sleep(3)
        send_verb(cluster, "attach", "delayed")
        assert connection.getresponse().status == 200
    assert start_time - 60 < get_modification_time(client, "delayed") < start_time + 1


def test_object_has_the_time_at_which_its_put_began(endpoint):
    key = endpoint.create_bucket("single")
    headers = {**endpoint.sign_request(key, "PUT", "/single/a")[0].headers, "Content-Length": str(2 * MEBIBYTE)}
    client = endpoint.create_client(key)
    with contextlib.closing(endpoint.connect()) as connection:
        connection.request("PUT", "/single/a", bytes(MEBIBYTE), headers)
        wait_until(lambda: get_used_bytes(client, "single") > 0, "the staging of the put")
        time.sleep(4)
        change_time = time.time()
        connection.send(bytes(MEBIBYTE))
        assert connection.getresponse().status == 200
    assert change_time - 60 < get_modification_time(client, "single") < change_time - 1
