"""The start of an S3 gateway whose threads share one port."""

import http.client
import socket
import time

from harness.environment import reserve_port
from harness.s3 import S3Endpoint


def test_first_accepted_connection_is_served(shared_cluster):
    for _ in range(10):
        port = reserve_port()
        gateway = shared_cluster.spawn("gateway", "s3", "--threads", 2, "--listen", f"127.0.0.1:{port}")
        deadline = time.monotonic() + 60
        with socket.socket() as client:
            while client.connect_ex(("127.0.0.1", port)) != 0:
                assert time.monotonic() < deadline, f"no gateway listens on port {port}"
            connection = http.client.HTTPConnection("127.0.0.1", port)
            connection.sock = client
            connection.request("GET", "/")
            assert connection.getresponse().status == 403
        gateway.terminate()
        gateway.wait()


def test_port_of_another_gateway_is_refused(shared_cluster):
    address = S3Endpoint(shared_cluster).gateway.address
    refusal = shared_cluster.run("gateway", "s3", "--threads", 2, "--listen", address, expected_status=1)
    assert f"listen on {address}: Address already in use" in refusal.stderr
