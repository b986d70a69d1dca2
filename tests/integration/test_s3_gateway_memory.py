"""XML bodies, listings and small puts that stall cost an S3 gateway bounded memory, and block no other tenant."""

import concurrent.futures
import contextlib
import os
import re
import socket
from pathlib import Path

import pytest

from harness.s3 import S3Endpoint

MEBIBYTE = 1 << 20
LONG_KEYS = [str(index).ljust(1024, "&") for index in range(1000)]


@pytest.fixture
def endpoint(shared_cluster):
    return S3Endpoint(shared_cluster, "--retry-timeout", "30s")


@pytest.fixture
def start_request(endpoint):
    """Returns a function that sends a request but for the last byte of its body, and returns the socket."""
    with contextlib.ExitStack() as stack:
        def send_request(key, method, target, body_size=0):
            connection = stack.enter_context(socket.socket())
            connection.settimeout(60)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            connection.connect((endpoint.gateway.host, endpoint.gateway.port))
            headers = {**endpoint.sign_request(key, method, target)[0].headers, "Content-Length": body_size}
            lines = [f"{method} {target} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
            with contextlib.suppress(ConnectionError):
                connection.sendall("\r\n".join(lines).encode() + b" " * (body_size - 1))
            return connection

        yield send_request


def check_resident_memory(endpoint, max_mebibytes):
    status = Path(f"/proc/{endpoint.gateway.process.pid}/status").read_text()
    assert int(re.search(r"VmRSS:\s*(\d+)", status)[1]) >> 10 < max_mebibytes or os.environ.get("FHV_SANITIZER")


def test_stalled_xml_bodies_leave_memory_for_other_tenants(endpoint, start_request):
    key = endpoint.create_bucket("bodies")
    for _ in range(60):
        start_request(key, "POST", "/bodies?delete=", 8 * MEBIBYTE)
    check_resident_memory(endpoint, 300)
    client = endpoint.create_client(endpoint.create_bucket("neighbour"))
    result = client.delete_objects(Bucket="neighbour", Delete={"Objects": [{"Key": name} for name in LONG_KEYS]})
    assert len(result["Deleted"]) == len(LONG_KEYS)


def test_revoked_key_is_refused_before_its_xml_body(endpoint, start_request):
    key = endpoint.create_bucket("revoked")
    endpoint.cluster.run("key", "revoke", key["access_key"])
    assert start_request(key, "POST", "/revoked?delete=", MEBIBYTE).recv(12) == b"HTTP/1.1 403"


def test_unread_listings_shorten_further_pages(endpoint, start_request):
    key = endpoint.create_bucket("listings")
    client = endpoint.create_client(key)
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: client.put_object(Bucket="listings", Key=name), LONG_KEYS))
    assert client.list_objects_v2(Bucket="listings")["KeyCount"] == len(LONG_KEYS)
    for _ in range(80):
        assert start_request(key, "GET", "/listings").recv(12) == b"HTTP/1.1 200"
    check_resident_memory(endpoint, 300)
    pages = client.get_paginator("list_objects_v2").paginate(Bucket="listings")
    assert [entry["Key"] for page in pages for entry in page["Contents"]] == sorted(LONG_KEYS)


def test_stalled_small_puts_hold_bounded_memory(endpoint, start_request):
    key = endpoint.create_bucket("puts")
    connections = [start_request(key, "PUT", "/puts/a", MEBIBYTE) for _ in range(500)]
    connections[-1].sendall(b" ")
    assert connections[-1].makefile("rb").read(12) == b"HTTP/1.1 200"  # The first byte comes early.
    check_resident_memory(endpoint, 420)
    assert endpoint.send_signed(key, "GET", "/puts/a").body == b" " * MEBIBYTE
