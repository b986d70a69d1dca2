"""A write from a connection that its client has closed never overwrites a later write (R11)."""

import socket
import struct
import time

import pytest

from harness import nfs_client as nfs
from harness import reserve_port, wait_until
from harness.environment import read_metric_sum
from harness.gateway import freeze_gateway
from harness.nbd_client import DISCONNECT_REQUEST, connect_export, connect_raw_export, encode_write_request
from harness.s3 import S3Endpoint

BLOCK_SIZE = 4096
SIMPLE_REPLY = struct.Struct(">IIQ")


class Metrics:
    def __init__(self):
        self.address = f"127.0.0.1:{reserve_port()}"
        self.arguments = ("--metrics-listen", self.address, "--retry-timeout", "60s")

    def read_sum(self, name):
        return read_metric_sum(self.address, name)


def read_reply_errors(client, count):
    """Returns the error of each simple reply by its cookie."""
    with client.makefile("rb") as reader:
        return {cookie: error for _, error, cookie in SIMPLE_REPLY.iter_unpack(reader.read(count * SIMPLE_REPLY.size))}


@pytest.mark.parametrize("ending", [b"", DISCONNECT_REQUEST], ids=["close", "disconnect"])
@pytest.mark.parametrize("event", ["none", "move", "failover", "backlog"])
def test_nbd_write_in_a_frozen_gateway_never_overwrites_a_later_one(cluster, ending, event):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    metrics = Metrics()
    gateway = cluster.start_gateway("nbd", *metrics.arguments)
    old_client, new_client = connect_raw_export(gateway, "disk"), connect_export(cluster.start_gateway("nbd"), "disk")
    for _ in range(2):  # Both connections then have the current attachment epoch.
        old_client.sendall(encode_write_request(0, 0, b"a"))
        assert read_reply_errors(old_client, 1) == {0: 0}
        new_client.pwrite(b"b", 0)

    with freeze_gateway(gateway):
        old_client.sendall(encode_write_request(1, 0, b"old"))
        if event == "backlog":  # The close then waits behind data that the gateway's socket has no room for.
            old_client.setblocking(False)
            assert old_client.send(encode_write_request(2, 0, b"old" * 1365) * 8192) > 256 * 1024
        else:
            old_client.sendall(ending)
        old_client.close()
        new_client.pwrite(b"new", 0)
        if event == "move":
            cluster.run("move", "disk", "--to", "n2")
        elif event == "failover":
            cluster.kill("n0")
        assert new_client.pread(3, 0) == b"new"
        time.sleep(0.1 if event == "backlog" else 0)

    wait_until(lambda: metrics.read_sum("fhv_nbd_connections") == 0, "the gateway to end the connection")
    new_client.pwrite(b"!", 3)
    assert new_client.pread(4, 0) == b"new!"


@pytest.mark.parametrize("is_moved", [False, True])
def test_nbd_requests_before_a_disconnect_and_a_half_close_are_applied_and_answered(cluster, is_moved):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    reader = connect_export(gateway, "disk")
    reader.pwrite(b"x" * 600 * 16, 0)
    client = connect_raw_export(gateway, "disk")
    values = [b"%16d" % index for index in range(600)]
    with freeze_gateway(gateway):
        client.sendall(b"".join(encode_write_request(index, 16 * index, value) for index, value in enumerate(values)))
        client.sendall(DISCONNECT_REQUEST)
        client.shutdown(socket.SHUT_WR)
        if is_moved:
            cluster.run("move", "disk", "--to", "n2")
    assert read_reply_errors(client, 601) == dict.fromkeys(range(600), 0)
    assert reader.pread(600 * 16, 0) == b"".join(values)


def test_nbd_writes_to_separate_blocks_are_sent_once(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    all_metrics = [Metrics(), Metrics()]
    handles = [connect_export(cluster.start_gateway("nbd", *metrics.arguments), "disk") for metrics in all_metrics]
    for index in range(200):
        handles[index % 2].pwrite(b"x" * BLOCK_SIZE, index % 10 * BLOCK_SIZE)
        if index == 100:
            assert [metrics.read_sum("fhv_client_conflicts_total") for metrics in all_metrics] == [0, 0]
            cluster.run("move", "disk", "--to", "n2")
    # The new owner does not know where the other connection wrote after each connection's last reply.
    assert [metrics.read_sum("fhv_client_conflicts_total") for metrics in all_metrics] == [1, 1]
    for handle in handles:
        handle.pwrite(b"y", 0)
    assert all_metrics[1].read_sum("fhv_client_conflicts_total") == 2


def send_s3_request(endpoint, key, method, target, headers=None, body=None, connection=None):
    """Returns the connection without waiting for the response."""
    connection = connection or endpoint.connect()
    connection.request(method, target, body, dict(endpoint.sign_request(key, method, target, headers)[0].headers))
    return connection


@pytest.mark.parametrize("operation", ["put", "put_before_delete", "copy", "delete", "complete"])
def test_s3_request_in_a_frozen_gateway_never_overwrites_a_later_one(cluster, operation):
    metrics = Metrics()
    endpoint = S3Endpoint(cluster, *metrics.arguments)
    key = endpoint.create_bucket("bucket")
    new_endpoint = S3Endpoint(cluster)
    client = new_endpoint.create_client(key)
    client.put_object(Bucket="bucket", Key="source", Body=b"old")
    upload_id = client.create_multipart_upload(Bucket="bucket", Key="a")["UploadId"]
    etag = client.upload_part(Bucket="bucket", Key="a", UploadId=upload_id, PartNumber=1, Body=b"old")["ETag"]
    parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    request = {"copy": ("PUT", "/bucket/a", {"x-amz-copy-source": "bucket/source"}),
               "delete": ("DELETE", "/bucket/a"),
               "complete": ("POST", f"/bucket/a?uploadId={upload_id}", None, parts + "</CompleteMultipartUpload>")}

    with freeze_gateway(endpoint.gateway):
        send_s3_request(endpoint, key, *request.get(operation, ("PUT", "/bucket/a", None, b"old"))).close()
        if operation == "put_before_delete":
            client.delete_object(Bucket="bucket", Key="a")
        else:
            client.put_object(Bucket="bucket", Key="a", Body=b"new")

    def read_object():
        response = new_endpoint.send_signed(key, "GET", "/bucket/a")
        return response.error_code or response.body

    expected = "NoSuchKey" if operation == "put_before_delete" else b"new"
    wait_until(lambda: metrics.read_sum("fhv_s3_errors_total") == 1 or read_object() != expected, "the request's end")
    assert read_object() == expected


def test_s3_change_in_a_frozen_gateway_never_overwrites_a_later_one_that_changes_nothing(cluster):
    tags = "<Tagging><TagSet><Tag><Key>state</Key><Value>{}</Value></Tag></TagSet></Tagging>"
    rule = "<Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule>"
    cors = "<CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>*</AllowedOrigin></CORSRule>"
    public_acl, private_acl = (("PUT", {"x-amz-acl": acl}, None) for acl in ("public-read", "private"))
    deletion = ("DELETE", None, None)
    # The target, the closed connection's request, and the later one. The bucket "plain" never had a setting.
    cases = [("/plain?lifecycle", ("PUT", None, f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>"), deletion),
             ("/bucket?cors", ("PUT", None, f"<CORSConfiguration>{cors}</CORSConfiguration>"), deletion),
             ("/bucket?tagging", ("PUT", None, tags.format("late")), deletion),
             ("/bucket?acl", public_acl, private_acl),
             ("/bucket/tagged?tagging", ("PUT", None, tags.format("late")), ("PUT", None, tags.format("kept"))),
             ("/bucket/untagged?tagging", ("PUT", None, tags.format("late")), deletion),
             ("/bucket/untagged?acl", public_acl, private_acl)]
    metrics = Metrics()
    endpoint, new_endpoint = S3Endpoint(cluster, *metrics.arguments), S3Endpoint(cluster)
    key = cluster.run_json("key", "create", "--tenant", "acme")
    client = endpoint.create_client(key)
    for name in ("plain", "bucket"):
        client.create_bucket(Bucket=name)
    client.put_object(Bucket="bucket", Key="tagged", Tagging="state=kept", ACL="public-read")
    client.put_object(Bucket="bucket", Key="untagged")

    def read_value(target):
        response = new_endpoint.send_signed(key, "GET", target)
        return response.error_code or response.body

    overwritten_targets = []
    for index, (target, (late_method, *late_request), (later_method, *later_request)) in enumerate(cases):
        # Only a connection whose earlier writes were answered needs no proof that it is open.
        connection, bucket_name = endpoint.connect(), target[1:].replace("?", "/").partition("/")[0]
        for _ in range(3):
            send_s3_request(endpoint, key, "PUT", f"/{bucket_name}/other", connection=connection).getresponse().read()
        with freeze_gateway(endpoint.gateway):
            send_s3_request(endpoint, key, late_method, target, *late_request, connection=connection).close()
            assert new_endpoint.send_signed(key, later_method, target, *later_request).status < 300
            expected = read_value(target)
        wait_until(lambda: metrics.read_sum("fhv_s3_errors_total") > index or read_value(target) != expected,
                   "the request's end")
        if read_value(target) != expected:
            overwritten_targets.append(target)
    assert overwritten_targets == []


@pytest.mark.root
def test_s3_put_that_timed_out_on_a_slow_link_never_replaces_a_later_one(create_cluster):
    cluster = create_cluster(3, link_rate="6mbit")
    endpoints = [S3Endpoint(cluster, "--retry-timeout", "60s") for _ in range(2)]
    key = endpoints[0].create_bucket("bucket")
    clients = [endpoint.create_client(key) for endpoint in endpoints]
    for client in clients * 4:
        client.put_object(Bucket="bucket", Key="first", Body=b"")
    sizes = [200_000, 800_000, 1_600_000]
    for size in sizes:
        connection = send_s3_request(endpoints[0], key, "PUT", f"/bucket/{size}", None, b"x" * size)
        time.sleep(0.05)
        connection.close()
        clients[1].put_object(Bucket="bucket", Key=str(size), Body=b"new")
        clients[0].put_object(Bucket="bucket", Key="filler", Body=b"x" * size)  # It outlasts the abandoned put.
    assert [clients[1].head_object(Bucket="bucket", Key=str(size))["ContentLength"] for size in sizes] == [3] * 3


@pytest.mark.parametrize("operation", ["write", "large_write", "truncate", "remove"])
def test_nfs_call_in_a_frozen_gateway_never_overwrites_a_later_one(cluster, operation):
    cluster.create_volume("tree", kind="file")
    metrics = Metrics()
    gateway = cluster.start_gateway("nfs", *metrics.arguments)
    old_client, new_client = nfs.NfsClient(gateway), nfs.NfsClient(cluster.start_gateway("nfs"))
    root = old_client.mount("tree")
    file = old_client.create_file(root, b"file")
    offset = 65536 if operation == "large_write" else 0
    assert old_client.call(nfs.WRITE, file, 0, offset, 3, nfs.FILE_SYNC, b"one")[0] == nfs.OK
    call = {"truncate": (nfs.SETATTR, file, 0, 0, 0, 1, 0, 0, 0, 0, 0), "remove": (nfs.REMOVE, root, b"file")}

    with freeze_gateway(gateway):
        old_client.send_call(*call.get(operation, (nfs.WRITE, file, 0, offset, 3, nfs.FILE_SYNC, b"old")))
        # The gateway reads the close only after these calls, by which time it has sent the first one.
        for _ in range(200):
            old_client.send_call(nfs.GETATTR, root)
        old_client.close()
        assert new_client.call(nfs.WRITE, file, 0, offset, 3, nfs.FILE_SYNC, b"new")[0] == nfs.OK

    wait_until(lambda: metrics.read_sum("fhv_nfs_connections") == 0, "the gateway to end the connection")
    new_client.create_file(root, b"later")
    status, result = new_client.call(nfs.READ, file, 0, offset, 3)
    assert (status, result[-4:]) == (nfs.OK, b"new\0")
