"""A write that QEMU resends after a lost connection takes effect at most once (R10)."""

import contextlib
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness import reserve_port, wait_until
from harness.environment import read_metric_sum
from harness.gateway import UnixGateway
from harness.nbd_client import (DISCONNECT_REQUEST, connect_as_other_machine, connect_export, connect_unix_socket,
                                encode_read_request, encode_write_request, get_export_uri, run_raw_handshake)
from harness.qemu_client import start_qemu_client

BLOCK = 4096
EIO = 5
TCP_REPAIR = 19

parametrize_transport = pytest.mark.parametrize("transport", ["unix", "tcp"])


def start_gateway(cluster, transport, *arguments):
    return UnixGateway(cluster, *arguments).start() if transport == "unix" else cluster.start_gateway("nbd", *arguments)


def connect_socket(gateway):
    if isinstance(gateway, UnixGateway):
        return connect_unix_socket(gateway)
    return socket.create_connection((gateway.host, gateway.port), 60)


def connect_client(gateway):
    return run_raw_handshake(connect_socket(gateway), "disk")


def format_server_options(gateway):
    if isinstance(gateway, UnixGateway):
        return f"server.type=unix,server.path={gateway.path}"
    return f"server.type=inet,server.host={gateway.host},server.port={gateway.port}"


def send_concurrent_writes(client, writes):
    """`writes` are (offset, content). Returns their errors, and leaves the replies unread."""
    client.sendall(b"".join(encode_write_request(cookie, *write) for cookie, write in enumerate(writes, 1)))
    size = 16 * len(writes)
    wait_until(lambda: len(client.recv(size, socket.MSG_PEEK)) == size, "the replies", interval=0.001)
    return list(client.recv(size, socket.MSG_PEEK)[7::16])


def interrupt_writes(gateway, writes):
    with connect_client(gateway) as client:
        assert send_concurrent_writes(client, writes) == [0] * len(writes)
        gateway.kill()
    gateway.start()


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
        with connect_socket(gateway) as client:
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
@parametrize_transport
def test_qemu_resend_never_overwrites_a_later_write(cluster, transport, outcome, command, content):
    volume = cluster.create_volume("disk", size="16M")
    metrics_address = f"127.0.0.1:{reserve_port()}"
    gateway = start_gateway(cluster, transport, "--retry-timeout", "60s", "--threads", "1", "--metrics-listen",
                            metrics_address)
    other = connect_as_other_machine(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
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

    with start_qemu_client(format_server_options(gateway)) as run_command, ThreadPoolExecutor() as executor:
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


@parametrize_transport
@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_resend_of_a_write_with_an_unread_reply_overwrites_nothing(cluster, transport, ending):
    cluster.create_volume("disk", size="16M")
    gateway = start_gateway(cluster, transport)
    other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
    with connect_client(gateway) as client:
        assert send_concurrent_writes(client, [(0, b"old")]) == [0]
        other.pwrite(b"new", 0)
        getattr(gateway, ending)()
    with connect_client(gateway.start()) as client:
        assert (send_writes(client, b"old"), other.pread(3, 0)) == ([EIO], b"new")


@parametrize_transport
@pytest.mark.parametrize("is_overwritten", [False, True], ids=["sole_writer", "overwritten"])
def test_resend_of_an_overlapped_write_overwrites_only_its_own_client(cluster, transport, is_overwritten):
    cluster.create_volume("disk", size="16M")
    gateway = start_gateway(cluster, transport)
    other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
    other.pwrite(b"000", 0)
    interrupt_writes(gateway, [(0, b"old"), (2, b"own"), (1, b"third")])
    if is_overwritten:
        other.pwrite(b"new", 0)
    with connect_client(gateway) as client:
        errors = send_writes(client, b"old")
    assert (errors, other.pread(3, 0)) == (([EIO], b"new") if is_overwritten else ([0], b"old"))


@parametrize_transport
def test_resend_that_its_client_overlaps_afterwards_succeeds(cluster, transport):
    cluster.create_volume("disk", size="32M")
    gateway = start_gateway(cluster, transport)
    size = 24 << 20  # The second write ends while the gateway compares the first with the disk.
    resend = (0, b"a" * size)
    interrupt_writes(gateway, [resend])
    with connect_client(gateway) as client:
        assert send_concurrent_writes(client, [resend, (size - 1, b"bb")]) == [0, 0]
    assert connect_export(cluster.start_gateway("nbd"), "disk").pread(3, size - 2) in (b"aab", b"abb")


@parametrize_transport
def test_write_that_equals_one_of_a_later_connection_succeeds(cluster, transport):
    cluster.create_volume("disk", size="16M")
    gateway = start_gateway(cluster, transport, "--threads", "1")
    with connect_client(gateway) as client:
        with connect_client(gateway) as later_client:
            later_client.sendall(encode_write_request(1, 0, b"a"))
            later_client.recv(1, socket.MSG_PEEK)
            later_client.sendall(encode_write_request(2, 0, b"b"))
            wait_until(lambda: len(later_client.recv(32, socket.MSG_PEEK)) == 32, "both replies", interval=0.001)
        wait_until_requests_are_sent(gateway)
        assert send_writes(client, b"a") == [0]
    assert connect_export(cluster.start_gateway("nbd"), "disk").pread(1, 0) == b"a"


@parametrize_transport
@pytest.mark.parametrize("offset", [0, (32 << 20) - 1], ids=["one_shard", "two_shards"])
@pytest.mark.parametrize("other_request", ["none", "adjacent_write", "write", "trim"])
def test_resend_with_a_changed_buffer_overwrites_only_its_own_client(cluster, transport, offset, other_request):
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "96M", "--shard-size", "32M")
    gateway = start_gateway(cluster, transport)
    other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
    interrupt_writes(gateway, [(offset, b"aa")])
    if other_request == "trim":
        other.trim(1, offset + 1)
    elif other_request != "none":
        other.pwrite(b"b", offset + (1 if other_request == "write" else 2))
    expected_error, expected_byte = {"write": (EIO, b"b"), "trim": (EIO, b"\0")}.get(other_request, (0, b"c"))
    with connect_client(gateway) as client:
        assert send_concurrent_writes(client, [(offset, b"cc")]) == [expected_error]
    assert other.pread(1, offset + 1) == expected_byte


@pytest.mark.root
@pytest.mark.parametrize("is_overwritten", [False, True], ids=["sole_writer", "overwritten"])
def test_resend_is_recognized_while_its_lost_connections_seem_open(cluster, is_overwritten):
    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd")
    other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
    for content in (b"a", b"b"):
        with connect_client(gateway) as client:
            assert send_concurrent_writes(client, [(0, content)]) == [0]
            client.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)  # The close then sends nothing.
    if is_overwritten:
        other.pwrite(b"c", 0)
    with connect_client(gateway) as client:
        assert (send_writes(client, b"a"), other.pread(1, 0)) == (([EIO], b"c") if is_overwritten else ([0], b"a"))


def test_connections_of_one_address_displace_no_record(cluster):
    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd")
    other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
    offsets = range(0, 80 * 16, 16)
    with contextlib.ExitStack() as stack:
        for offset in offsets:
            client = stack.enter_context(connect_client(gateway))
            assert send_concurrent_writes(client, [(offset + index, b"a") for index in range(16)]) == [0] * 16
        gateway.kill()
    other.pwrite(b"b" * offsets.stop, 0)
    with connect_client(gateway.start()) as client:
        assert send_concurrent_writes(client, [(offset, b"a") for offset in offsets]) == [EIO] * len(offsets)


@pytest.mark.parametrize("evidence", ["idle_connection", "close", "reused_cookie", "reset", "end_of_resends"])
def test_new_write_over_tcp_replaces_that_of_another_client(cluster, evidence):
    def read_byte(client):
        client.sendall(encode_read_request(1, BLOCK, 1))
        client.makefile("rb").read(17)

    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd")
    with connect_client(gateway) as first:
        assert send_writes(first, b"a") == [0]
        if evidence == "close":
            first.shutdown(socket.SHUT_WR)
            assert first.recv(1) == b""
        elif evidence == "reused_cookie":
            read_byte(first)
        if evidence != "idle_connection":
            gateway.kill()
            gateway.start()
        if evidence == "reset":
            cluster.run("attachment", "reset", "disk")
        other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
        other.pwrite(b"b", 0)
        content = b"c" if evidence == "end_of_resends" else b"a"
        with connect_client(gateway) as client:
            if evidence == "end_of_resends":
                read_byte(client)
            assert (send_writes(client, content), other.pread(1, 0)) == ([0], content)


@pytest.mark.parametrize("content", [b"a", b"c"], ids=["equal_data", "other_data"])
def test_sole_writer_returns_from_another_gateway(cluster, content):
    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd")
    interrupt_writes(gateway, [(0, b"a")])
    with connect_client(cluster.start_gateway("nbd")) as client:
        assert send_writes(client, b"b") == [0]
    with connect_client(gateway) as client:
        assert (send_writes(client, content), connect_export(gateway, "disk").pread(1, 0)) == ([0], content)


def test_probed_connection_keeps_its_keepalive_timer(cluster):
    def has_long_keepalive_timer(client):
        ports = f"{gateway.port:04X}", f"{client.getsockname()[1]:04X}"
        rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
        timers = (row[5].split(":") for row in rows if (row[1][-4:], row[2][-4:]) == ports)
        return any(kind == "02" and int(ticks, 16) > 10 * os.sysconf("SC_CLK_TCK") for kind, ticks in timers)

    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd")
    with connect_client(gateway) as idle_client:
        assert send_writes(idle_client, b"a") == [0]
        connect_as_other_machine(cluster.start_gateway("nbd"), "disk").pwrite(b"b", 0)
        with connect_client(gateway) as client:
            assert send_writes(client, b"a") == [0]
        wait_until(lambda: has_long_keepalive_timer(idle_client), "the keepalive timer of the idle connection")


def test_write_of_libnbd_over_tcp_is_always_new(cluster):
    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd")
    other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
    for _ in range(2):
        client = nbd.NBD()
        client.connect_uri(get_export_uri(gateway, "disk"))
        client.pwrite(b"a", 0)
        assert other.pread(1, 0) == b"a"
        other.pwrite(b"b", 0)
        gateway.kill()
        gateway.start()


@pytest.mark.parametrize("ending", ["crash", "close"])
def test_write_that_only_resembles_an_earlier_one_is_executed(cluster, ending):
    cluster.create_volume("disk", size="16M")
    gateway = UnixGateway(cluster).start()
    other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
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


@parametrize_transport
def test_overlapping_writes_of_one_qemu_survive_a_restart(cluster, transport):
    volume = cluster.create_volume("disk", size="16M")
    metrics_address = f"127.0.0.1:{reserve_port()}"
    gateway = start_gateway(cluster, transport, "--retry-timeout", "60s", "--threads", "1", "--metrics-listen",
                            metrics_address)
    other = connect_as_other_machine(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    other.pread(BLOCK, 0)
    with start_qemu_client(format_server_options(gateway)) as run_command:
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
    other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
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
