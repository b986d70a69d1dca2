"""A write that QEMU resends after a lost connection takes effect at most once (R10)."""

import contextlib
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import reserve_port, wait_until
from harness.environment import read_metric_sum
from harness.gateway import UnixGateway
from harness.nbd_client import (DISCONNECT_REQUEST, connect_export, connect_unix_socket, encode_write_request,
                                run_raw_handshake)
from harness.qemu_client import start_qemu_client

BLOCK = 4096
EIO = 5


def send_writes(client, *contents):
    """Returns the error of each write of offset 0."""
    errors = []
    for content in contents:
        client.sendall(encode_write_request(1, 0, content))
        errors.append(client.makefile("rb").read(16)[7])
    return errors


def wait_until_requests_are_sent(gateway):
    """The gateway's only thread sends the requests that it has received before its second greeting."""
    for _ in range(2):
        with connect_unix_socket(gateway) as client:
            client.recv(1)


@contextlib.contextmanager
def freeze_node(cluster, name):
    cluster.pause(name)
    try:
        yield
    finally:
        cluster.resume(name)


@pytest.mark.parametrize("command, content", [("write -P 97", b"a"), ("write -z", b"\0")], ids=["write", "zeros"])
@pytest.mark.parametrize("outcome", ["overwritten", "executed", "not_executed"])
def test_qemu_resend_never_overwrites_a_later_write(cluster, outcome, command, content):
    volume = cluster.create_volume("disk", size="16M")
    metrics_address = f"127.0.0.1:{reserve_port()}"
    gateway = UnixGateway(cluster, "--retry-timeout", "60s", "--threads", "1", "--metrics-listen", metrics_address)
    gateway.start()
    other = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    other.pwrite(b"0" * BLOCK, 0)

    def send_verb(verb):
        cluster.run("verb", verb, "disk", "--node", volume["owner"], "--generation",
                    cluster.get_volume("disk")["generation"])

    def start_write():
        byte_count = read_metric_sum(metrics_address, "fhv_nbd_bytes_total")
        result = executor.submit(run_command, f"{command} 0 4k")
        wait_until(lambda: read_metric_sum(metrics_address, "fhv_nbd_bytes_total") > byte_count, "the request",
                   interval=0.001)
        wait_until_requests_are_sent(gateway)
        return result

    with start_qemu_client(f"server.type=unix,server.path={gateway.path}") as run_command, \
            ThreadPoolExecutor() as executor:
        assert run_command("write 4k 4k")
        if outcome == "not_executed":
            send_verb("detach")
            result = start_write()
            gateway.kill()
            send_verb("attach")
        else:
            with freeze_node(cluster, volume["owner"]):
                result = start_write()
                gateway.process.send_signal(signal.SIGSTOP)
            wait_until(lambda: other.pread(BLOCK, 0) == content * BLOCK, "the effect of the write")
            gateway.kill()
        if outcome != "executed":
            other.pwrite(b"b" * BLOCK, 0)
        gateway.start()
        is_successful = result.result()
        assert other.pread(BLOCK, 0) == (b"b" if outcome == "overwritten" else content) * BLOCK
        assert is_successful == (outcome != "overwritten")

        # The same write is a new one once the first has ended.
        other.pwrite(b"c" * BLOCK, 0)
        assert run_command(f"{command} 0 4k")
        assert other.pread(BLOCK, 0) == content * BLOCK


def test_resend_of_a_write_with_an_unread_reply_overwrites_nothing(cluster):
    cluster.create_volume("disk", size="16M")
    gateway = UnixGateway(cluster).start()
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    with run_raw_handshake(connect_unix_socket(gateway), "disk") as client:
        client.sendall(encode_write_request(1, 0, b"old"))
        client.recv(1, socket.MSG_PEEK)
        other.pwrite(b"new", 0)
        gateway.kill()
    with run_raw_handshake(connect_unix_socket(gateway.start()), "disk") as client:
        assert (send_writes(client, b"old"), other.pread(3, 0)) == ([EIO], b"new")


@pytest.mark.parametrize("ending", ["crash", "close"])
def test_write_that_only_resembles_an_earlier_one_is_executed(cluster, ending):
    cluster.create_volume("disk", size="16M")
    gateway = UnixGateway(cluster).start()
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    with run_raw_handshake(connect_unix_socket(gateway), "disk") as client:
        assert send_writes(client, b"a") == [0]
        if ending == "crash":
            assert send_writes(client, b"b") == [0]
            gateway.kill()
            gateway.start()
        else:
            client.sendall(DISCONNECT_REQUEST)
            assert client.recv(1) == b""
            assert list(cluster.root.glob("nbd.socket.clients/*.writes")) == []
            other.pwrite(b"b", 0)
    with run_raw_handshake(connect_unix_socket(gateway), "disk") as client:
        assert (send_writes(client, b"a"), other.pread(1, 0)) == ([0], b"a")


def test_overlapping_writes_of_one_qemu_survive_a_restart(cluster):
    volume = cluster.create_volume("disk", size="16M")
    metrics_address = f"127.0.0.1:{reserve_port()}"
    gateway = UnixGateway(cluster, "--retry-timeout", "60s", "--threads", "1", "--metrics-listen", metrics_address)
    gateway.start()
    other = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    other.pread(BLOCK, 0)
    with start_qemu_client(f"server.type=unix,server.path={gateway.path}") as run_command:
        assert run_command("write 1M 4k")
        with freeze_node(cluster, volume["owner"]):
            assert run_command("aio_write -P 97 0 8k") and run_command("aio_write -P 98 4k 8k")
            wait_until(lambda: read_metric_sum(metrics_address, "fhv_nbd_bytes_total") == 5 * BLOCK, "the requests",
                       interval=0.001)
            wait_until_requests_are_sent(gateway)
            gateway.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: other.pread(3 * BLOCK, 0)[::2 * BLOCK] == b"ab", "the effect of both writes")
        gateway.kill()
        gateway.start()
        assert run_command("aio_flush")
    assert other.pread(3 * BLOCK, 0)[::BLOCK] in (b"aab", b"abb")


@pytest.mark.parametrize("ending", ["stop", "invalid_header"])
def test_write_with_a_read_reply_is_new_after_the_gateway_has_ended_the_connection(cluster, ending):
    cluster.create_volume("disk", size="16M")
    gateway = UnixGateway(cluster).start()
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    with run_raw_handshake(connect_unix_socket(gateway), "disk") as client:
        assert send_writes(client, b"a") == [0]
        if ending == "stop":
            gateway.stop()
            gateway.start()
        else:
            client.sendall(bytes(len(DISCONNECT_REQUEST)))
            assert client.recv(1) == b""
    other.pwrite(b"b", 0)
    with run_raw_handshake(connect_unix_socket(gateway), "disk") as client:
        assert (send_writes(client, b"a"), other.pread(1, 0)) == ([0], b"a")
