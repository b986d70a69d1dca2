"""Clients that stop reading cost an S3 gateway bounded memory, and block no other client."""

import contextlib
import http.client
import os
import re
import socket
from pathlib import Path

import pytest

from harness.s3 import S3Endpoint

MIB = 1 << 20
CONNECTION_COUNT = 500


def start_download(endpoint, key, target, stack):
    """Returns the response, with its body unread. Small segments keep the kernel from buffering the body."""
    connection = stack.enter_context(contextlib.closing(http.client.HTTPConnection(endpoint.gateway.address)))
    connection.sock = socket.socket()
    connection.sock.settimeout(60)
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    connection.sock.connect((endpoint.gateway.host, endpoint.gateway.port))
    connection.request("GET", target, headers=dict(endpoint.sign_request(key, "GET", target)[0].headers))
    return connection.getresponse()


@pytest.mark.parametrize("size", [MIB, 8 * MIB])
def test_stalled_downloads_hold_bounded_memory(cluster, size):
    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    key = endpoint.create_bucket("stalled")
    client = endpoint.create_client(key)
    data = os.urandom(size)
    client.put_object(Bucket="stalled", Key="a", Body=data)
    with contextlib.ExitStack() as stack:
        responses = [start_download(endpoint, key, "/stalled/a", stack) for _ in range(CONNECTION_COUNT)]
        status = Path(f"/proc/{endpoint.gateway.process.pid}/status").read_text()
        resident_mib = int(re.search(r"VmRSS:\s*(\d+)", status)[1]) >> 10
        print(f"resident memory of the gateway: {resident_mib} MiB")
        assert resident_mib < 400 or os.environ.get("FHV_SANITIZER")
        assert responses[-1].read() == data

        client.put_object(Bucket="stalled", Key="b", Body=data[::-1])
        client.copy_object(Bucket="stalled", Key="c", CopySource="stalled/b")
        assert client.get_object(Bucket="stalled", Key="c", Range="bytes=7-")["Body"].read() == data[::-1][7:]

        # A download that dropped its data never continues with that of another version.
        response = start_download(endpoint, key, "/stalled/a", stack)
        client.put_object(Bucket="stalled", Key="a", Body=data[::-1])
        try:
            assert response.read() == data
        except http.client.IncompleteRead as error:
            assert size == MIB and data.startswith(error.partial)
