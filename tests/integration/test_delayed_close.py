"""R11 for an NBD connection whose close the network delays, and its cost for connections that stay open."""

import contextlib
import random
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import reserve_port, wait_until
from harness.environment import read_metric_sum
from harness.gateway import freeze_gateway
from harness.nbd_client import connect_export, connect_raw_export, encode_write_request, get_export_uri
from harness.network_namespace import drop_packets, enter_network_namespace

BLOCK_SIZE = 4096
BLOCK_COUNT = 8
SHARD_SIZE = 16 << 20
SIMPLE_REPLY_SIZE = 16


def start_gateway(cluster, *arguments):
    metrics_address = f"127.0.0.1:{reserve_port()}"
    gateway = cluster.start_gateway("nbd", "--metrics-listen", metrics_address, "--retry-timeout", "60s", *arguments)
    gateway.read_metric = lambda name: read_metric_sum(metrics_address, name)
    return gateway


def write_raw(client, offset, data):
    client.sendall(encode_write_request(0, offset, data))
    assert client.recv(SIMPLE_REPLY_SIZE, socket.MSG_WAITALL)[4:] == bytes(12)


@pytest.fixture
def network_namespace():
    with enter_network_namespace():
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
        yield


def limit_link_rate(port):
    commands = ["qdisc add dev lo root handle 1: htb",
                "class add dev lo parent 1: classid 1:1 htb rate 2mbit quantum 1514",
                f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@pytest.mark.root
@pytest.mark.parametrize("variant", ["shared", "exclusive", "older_writer"])
def test_retransmitted_writes_of_a_closed_socket_never_overwrite_later_ones(network_namespace, cluster, variant):
    cluster.create_volume("disk")
    arguments = ("--exclusive", "host17") if variant == "exclusive" else ()
    old_gateway, new_gateway = start_gateway(cluster, *arguments), start_gateway(cluster, *arguments)
    limit_link_rate(old_gateway.port)
    new_client = connect_export(new_gateway, "disk") if variant == "older_writer" else None
    old_client = connect_raw_export(old_gateway, "disk")
    old_client.setblocking(True)
    if new_client:
        new_client.pwrite(b"initial", 0)
    else:
        write_raw(old_client, 0, b"initial")

    expected = b"n" * BLOCK_SIZE * BLOCK_COUNT
    with drop_packets(old_client):
        for index in range(BLOCK_COUNT):
            old_client.sendall(encode_write_request(index, index * BLOCK_SIZE, b"o" * BLOCK_SIZE))
        old_client.close()
        new_client = new_client or connect_export(new_gateway, "disk")
        new_client.pwrite(expected, 0)

    wait_until(lambda: old_gateway.read_metric("fhv_nbd_connections") == 0, "the gateway to end the connection")
    assert new_client.pread(len(expected), 0) == expected
    assert old_gateway.read_metric("fhv_client_conflicts_total") > 0


@pytest.mark.root
@pytest.mark.parametrize("offset", [0, SHARD_SIZE], ids=["root", "shard"])
@pytest.mark.parametrize("event", ["none", "move", "failover"])
def test_write_never_overwrites_a_later_one_if_its_close_is_lost(network_namespace, cluster, offset, event):
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", 2 * SHARD_SIZE, "--shard-size", SHARD_SIZE,
                "--owner", "n0", "--mirror", "n1")
    gateway = start_gateway(cluster)
    old_client, new_client = connect_raw_export(gateway, "disk"), connect_export(start_gateway(cluster), "disk")
    old_client.setblocking(True)
    write_raw(old_client, offset, b"...")

    with contextlib.ExitStack() as stack:
        with freeze_gateway(gateway):
            old_client.sendall(encode_write_request(1, offset, b"old"))
            stack.enter_context(drop_packets(old_client))
            old_client.close()
            new_client.pwrite(b"new", offset)
            if event == "move":
                cluster.run("drain", "--node", "n0")
            elif event == "failover":
                cluster.kill("n0")
        wait_until(lambda: new_client.pread(3, offset) != b"new" or gateway.read_metric("fhv_nbd_probe_bytes_total"),
                   "the gateway to apply the write or to send a probe")
        new_client.pwrite(b"!", offset + 3)
        assert new_client.pread(4, offset) == b"new!"

    wait_until(lambda: gateway.read_metric("fhv_nbd_connections") == 0, "the reset to end the connection")
    assert new_client.pread(4, offset) == b"new!"


@pytest.mark.parametrize("is_structured", [False, True])
@pytest.mark.parametrize("queue_depth", [1, 16])
def test_open_connections_write_the_same_blocks_without_errors_during_moves(cluster, is_structured, queue_depth):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    gateways = [start_gateway(cluster), start_gateway(cluster)]
    handles = [connect_export(gateway, "disk", is_structured) for gateway in gateways * 2]

    def move_disk():
        for destination in ["n2", "n0", "n3"] * 8:
            cluster.run("move", "disk", "--to", destination)

    def write_blocks(index):
        handle, buffer = handles[index], nbd.Buffer.from_bytearray(bytearray([index + 1]) * BLOCK_SIZE)
        while not moves.done():
            for cookie in [handle.aio_pwrite(buffer, random.randrange(2) * BLOCK_SIZE) for _ in range(queue_depth)]:
                while not handle.aio_command_completed(cookie):
                    handle.poll(-1)

    with ThreadPoolExecutor(len(handles) + 1) as pool:
        moves = pool.submit(move_disk)
        list(pool.map(write_blocks, range(len(handles))))
        moves.result()
    for index, handle in enumerate(handles):
        handle.pwrite(b"last%d" % index, 0)
        assert handles[0].pread(5, 0) == b"last%d" % index
    assert all(gateway.read_metric("fhv_nbd_probe_bytes_total") > 0 for gateway in gateways)


def test_trim_of_many_shards_that_another_connection_has_written_succeeds(cluster):
    shard_count = 16
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", shard_count * SHARD_SIZE,
                "--shard-size", SHARD_SIZE)
    trimmer, writer = (connect_export(start_gateway(cluster), "disk") for _ in range(2))
    for index in range(shard_count):
        writer.pwrite(b"x", index * SHARD_SIZE)
    trimmer.trim(shard_count * SHARD_SIZE, 0)
    assert [writer.pread(1, index * SHARD_SIZE) for index in range(shard_count)] == [b"\0"] * shard_count


def test_qemu_accepts_a_reply_that_starts_with_probes(cluster):
    cluster.create_volume("disk")
    gateway = start_gateway(cluster)
    other_client = connect_export(start_gateway(cluster), "disk")
    with subprocess.Popen(["qemu-io", "-f", "raw", get_export_uri(gateway, "disk")], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True, bufsize=1) as qemu:
        qemu.stdin.write("write -P 1 0 4k\n")
        wait_until(lambda: other_client.pread(1, 0) == b"\1", "the first write of qemu-io")
        other_client.pwrite(b"\2", 0)
        assert qemu.communicate("write -P 3 0 4k\n")[0].count("wrote 4096/4096") == 2
    assert other_client.pread(1, 0) == b"\3"
    assert gateway.read_metric("fhv_nbd_probe_bytes_total") > 0


def test_proxied_connection_ends_instead_of_overwriting_a_write_that_follows_its_handshake(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    gateway = start_gateway(cluster, "--proxied")
    old_client = connect_export(gateway, "disk")
    assert not old_client.can_multi_conn()
    old_client.pwrite(b"...", 0)
    cluster.run("move", "disk", "--to", "n2")
    old_client.pwrite(b"...", 0)

    new_client = connect_export(gateway, "disk")
    new_client.pwrite(b"new", BLOCK_SIZE)
    with pytest.raises(nbd.Error):
        old_client.pwrite(b"old", BLOCK_SIZE)  # Like a proxy's socket, this one acknowledges everything.
    assert not old_client.aio_is_ready()
    assert new_client.pread(3, BLOCK_SIZE) == b"new"
    connect_export(gateway, "disk").pwrite(b"resent", BLOCK_SIZE)
    assert new_client.pread(6, BLOCK_SIZE) == b"resent"
