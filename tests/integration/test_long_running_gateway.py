"""A gateway keeps serving through a slow copy, the renewal of its certificate, and a stalled reader of its log."""

import fcntl
import os
import ssl
import xml.etree.ElementTree

import pytest

from harness import nfs_client as nfs
from harness import wait_until
from harness.gateway import Gateway
from harness.s3 import S3Endpoint, create_certificate

MIB = 1 << 20


@pytest.mark.parametrize("root_name", ["CopyObjectResult", "CopyPartResult", "Error"])
def test_slow_copy_starts_its_response_before_it_ends(cluster, root_name):
    endpoint = S3Endpoint(cluster, "--retry-timeout", "60s")
    key = endpoint.create_bucket("media")
    client, data = endpoint.create_client(key), os.urandom(32 * MIB)
    etag = client.put_object(Bucket="media", Key="source", Body=data)["ETag"]
    target, headers = "/media/target", {"x-amz-copy-source": "media/source"}
    if root_name == "CopyPartResult":
        target += "?partNumber=1&uploadId=" + client.create_multipart_upload(Bucket="media", Key="target")["UploadId"]
    cluster.run("volume", "limit", "media", "--bandwidth", "1M")

    connection = endpoint.connect()
    connection.request("PUT", target, None, dict(endpoint.sign_request(key, "PUT", target, headers)[0].headers))
    response = connection.getresponse()
    declaration = response.readline()
    assert response.status == 200 and response.read(2) == b"  "
    if root_name == "Error":
        cluster.run("key", "revoke", key["access_key"])
    cluster.run("volume", "limit", "media", "--bandwidth", "0")
    document = xml.etree.ElementTree.fromstring(declaration + response.read())
    assert document.tag.endswith(root_name)
    assert document.findtext("{*}ETag") == (None if root_name == "Error" else etag)
    if root_name == "CopyObjectResult":
        assert client.get_object(Bucket="media", Key="target")["Body"].read() == data


def test_slow_copy_announces_the_id_of_its_version(cluster):
    endpoint = S3Endpoint(cluster, "--retry-timeout", "60s")
    key = endpoint.create_bucket("media")
    client, data = endpoint.create_client(key), os.urandom(32 * MIB)
    client.put_bucket_versioning(Bucket="media", VersioningConfiguration={"Status": "Enabled"})
    source_id = client.put_object(Bucket="media", Key="source", Body=data)["VersionId"]
    cluster.run("volume", "limit", "media", "--bandwidth", "1M")

    connection = endpoint.connect()
    request = endpoint.sign_request(key, "PUT", "/media/target", {"x-amz-copy-source": "media/source"})[0]
    connection.request("PUT", "/media/target", None, dict(request.headers))
    response = connection.getresponse()
    concurrent_id = client.put_object(Bucket="media", Key="target", Body=b"concurrent")["VersionId"]
    cluster.run("volume", "limit", "media", "--bandwidth", "0")
    assert xml.etree.ElementTree.fromstring(response.read()).tag.endswith("CopyObjectResult")
    assert response.headers["x-amz-copy-source-version-id"] == source_id
    copy_id = response.headers["x-amz-version-id"]
    next_id = client.put_object(Bucket="media", Key="target", Body=b"next")["VersionId"]
    versions = client.list_object_versions(Bucket="media", Prefix="target")["Versions"]
    listed_ids = [entry["VersionId"] for entry in versions]
    # The copy can have ended before the concurrent put.
    assert listed_ids in ([next_id, copy_id, concurrent_id], [next_id, concurrent_id, copy_id])
    assert client.get_object(Bucket="media", Key="target", VersionId=copy_id)["Body"].read() == data


@pytest.mark.parametrize("step", ["staging", "publication"])
@pytest.mark.parametrize("is_versioned", [False, True], ids=["unversioned", "versioned"])
def test_copy_starts_its_response_while_its_target_is_stalled(cluster, is_versioned, step):
    endpoint = S3Endpoint(cluster, "--retry-timeout", "120s")
    client = endpoint.create_client(key := cluster.run_json("key", "create", "--tenant", "acme"))
    for name in ("sources", "media"):
        client.create_bucket(Bucket=name)
    if is_versioned:
        client.put_bucket_versioning(Bucket="media", VersioningConfiguration={"Status": "Enabled"})
    data = os.urandom(2 * MIB)
    client.put_object(Bucket="sources", Key="source", Body=data)
    connection = endpoint.connect()  # One connection has one thread, and so one cache of the settings.

    def send_request(method, target, headers=None, body=None):
        connection.request(method, target, body, dict(endpoint.sign_request(key, method, target, headers)[0].headers))
        return connection.getresponse()

    send_request("PUT", "/media/target", body=b"earlier").read()
    # A command starts once the earlier ones' bytes are paid for. That takes 500 s for `debt`, or 10 s for each chunk.
    cluster.run("volume", "limit", "media", "--bandwidth", "1K" if step == "staging" else "100K")
    if step == "staging":
        send_request("PUT", "/media/debt", body=bytes(500 << 10)).read()
    response = send_request("PUT", "/media/target", {"x-amz-copy-source": "sources/source"})
    assert response.chunked, "the response started only at the end of the copy"
    cluster.run("volume", "limit", "media", "--bandwidth", "0")
    assert xml.etree.ElementTree.fromstring(response.read()).tag.endswith("CopyObjectResult")
    stored = client.get_object(Bucket="media", Key="target")
    assert (stored.get("VersionId"), stored["Body"].read()) == (response.headers["x-amz-version-id"], data)


def test_renewed_certificate_is_served_once_its_key_matches(cluster, tmp_path):
    def fetch_certificate():
        return ssl.get_server_certificate((gateway.host, gateway.port)).split()

    gateway = S3Endpoint(cluster, is_secure=True).gateway
    certificate_file, key_file = create_certificate(cluster.root)
    new_certificate_file, new_key_file = create_certificate(tmp_path)
    old_certificate = certificate_file.read_text().split()

    def has_rejected_files():
        assert fetch_certificate() == old_certificate
        return "keeping the previous certificate" in gateway.log_file.read_text()

    certificate_file.write_text(new_certificate_file.read_text())
    wait_until(has_rejected_files, "the warning about the mismatched key")
    key_file.write_text(new_key_file.read_text())
    wait_until(lambda: fetch_certificate() == new_certificate_file.read_text().split(), "the renewed certificate")


def test_gateway_serves_while_its_log_is_not_read(cluster):
    gateway = Gateway(cluster, "nfs", [])
    process = cluster.spawn(*gateway.arguments, env={**cluster.environment, "FHV_LOG_LEVEL": "info"})
    wait_until(gateway.is_ready, "the start of the gateway")
    client, invalid_path = nfs.NfsClient(gateway), "/" + "!" * 1000
    call_count = (3 * MIB + fcntl.fcntl(process.stderr, fcntl.F_GETPIPE_SZ)) // len(invalid_path)
    for _ in range(call_count):
        assert client.try_mount(invalid_path)[0] == nfs.ACCES

    logged_count = dropped_count = 0
    while logged_count + dropped_count < call_count:
        line = process.stderr.readline()
        assert line
        logged_count += "refused to mount" in line
        dropped_count += int(line.split()[1]) if line.startswith("dropped ") else 0
    assert dropped_count > 0 and logged_count + dropped_count == call_count
