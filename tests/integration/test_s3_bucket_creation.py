"""CreateBucket under concurrency, at its limits, from a closed connection, and for a name with stale records."""

import contextlib
import socket
import time

import pytest

from harness.gateway import freeze_gateway
from harness.s3 import S3Endpoint, expect_s3_error


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(), "--retry-timeout", "30s")


def start_creation(endpoint, key, name, stack):
    connection = stack.enter_context(contextlib.closing(endpoint.connect()))
    connection.request("PUT", f"/{name}", headers=dict(endpoint.sign_request(key, "PUT", f"/{name}")[0].headers))
    return connection


def test_concurrent_creations_of_one_name_run_once(endpoint):
    key = endpoint.cluster.run_json("key", "create", "--tenant", "racing")
    with contextlib.ExitStack() as stack:
        with freeze_gateway(endpoint.gateway):
            connections = [start_creation(endpoint, key, "racing", stack) for _ in range(100)]
        assert sorted(connection.getresponse().status for connection in connections) == [200] + [409] * 99


def test_tags_are_refused_with_a_code_after_which_terraform_omits_them(endpoint):
    key = endpoint.cluster.run_json("key", "create", "--tenant", "tagging")
    body = ("<CreateBucketConfiguration><Tags><Tag><Key>team</Key><Value>a</Value></Tag></Tags>"
            "</CreateBucketConfiguration>")
    response = endpoint.send_signed(key, "PUT", "/tagged", body=body)
    assert (response.status, response.error_code) == (400, "UnsupportedArgument")
    assert endpoint.create_client(key).list_buckets()["Buckets"] == []


def test_tenant_has_a_limited_number_of_buckets(endpoint):
    key = endpoint.cluster.run_json("key", "create", "--tenant", "limited")
    client = S3Endpoint(endpoint.cluster, "--retry-timeout", "30s", "--max-buckets", 3).create_client(key)
    endpoint.cluster.run("volume", "create", "provided", "--kind", "bucket", "--tenant", "limited")
    for name in ("first", "second"):
        client.create_bucket(Bucket=name)
    with expect_s3_error("TooManyBuckets"):
        client.create_bucket(Bucket="third")
    client.delete_bucket(Bucket="first")
    client.create_bucket(Bucket="third")


def test_creation_from_a_closed_connection_does_not_undo_a_deletion(endpoint):
    key = endpoint.cluster.run_json("key", "create", "--tenant", "closed")
    client, paused = endpoint.create_client(key), S3Endpoint(endpoint.cluster)
    with contextlib.ExitStack() as stack:
        with freeze_gateway(paused.gateway):
            connection = start_creation(paused, key, "closed", stack)
            connection.sock.shutdown(socket.SHUT_WR)
            client.create_bucket(Bucket="closed")
            client.delete_bucket(Bucket="closed")
        assert connection.getresponse().status == 503
    assert client.list_buckets()["Buckets"] == []


def test_stale_record_does_not_hide_a_displaced_bucket(create_module_cluster):
    cluster = create_module_cluster(node_count=4)
    key = cluster.run_json("key", "create", "--tenant", "acme")
    client = S3Endpoint(cluster, "--retry-timeout", "30s").create_client(key)
    client.create_bucket(Bucket="data")
    first = cluster.get_volume("data")
    node_names = {node["name"] for node in cluster.run_json("cluster", "ps")["nodes"]}
    (destination,) = node_names - {first[role] for role in ("owner", "mirror", "witness")}
    cluster.run("move", "data", "--to", destination)
    first = cluster.get_volume("data")
    time.sleep(5)  # The former owner releases its copy, and then no longer learns of the deletion.
    client.delete_bucket(Bucket="data")
    client.create_bucket(Bucket="data")
    client.put_object(Bucket="data", Key="a", Body=b"content")
    cluster.create_volume("data", size="1M", owner=first["mirror"], mirror=first["witness"])
    cluster.run("volume", "delete", "data")
    cluster.kill(first["owner"])

    client = S3Endpoint(cluster, "--retry-timeout", "30s").create_client(key)
    assert client.get_object(Bucket="data", Key="a")["Body"].read() == b"content"
    assert cluster.run_json("tenant", "quota", "acme")["used_bytes"] == 1024
    cluster.run("key", "revoke", key["access_key"])
    with expect_s3_error("InvalidAccessKeyId"):
        client.get_object(Bucket="data", Key="a")
