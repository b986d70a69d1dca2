"""What NBD's reconnections make impossible for plain export names and for proxies (docs/reference/block.md)."""

import socket

from harness.gateway import UnixGateway
from harness.nbd_client import (connect_as_other_machine, connect_export, connect_raw_export, encode_write_request,
                                run_raw_handshake)
from harness.qemu_client import start_qemu_client
from known_bugs.expectations import expect_equal, parametrize_trigger


def restart_gateway(gateway):
    gateway.stop()
    gateway.start()


@parametrize_trigger("a reconnection over TCP looks like another client with that address")
def test_disk_is_deleted_after_its_tcp_writer_has_closed_it(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    with start_qemu_client(f"server.type=inet,server.host={gateway.host},server.port={gateway.port}") as run_command:
        assert run_command("write -P 1 0 4k")
        if has_trigger:
            restart_gateway(gateway)
        assert run_command("read -P 1 0 4k")
    expect_equal(cluster.run("volume", "delete", "disk", expected_status=None).returncode, 0)


@parametrize_trigger("QEMU does not reconnect in order to close a read-only disk")
def test_process_reads_the_next_disk_of_a_name_that_it_has_closed(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    gateway = UnixGateway(cluster, "--retry-timeout", "60s").start()
    server_options = f"server.type=unix,server.path={gateway.path}"
    with start_qemu_client(server_options, "-r") as run_command:
        assert run_command("read 0 4k")
        if has_trigger:
            restart_gateway(gateway)
        assert run_command("close")
        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk", size="16M")
        assert run_command(f"open -r driver=nbd,{server_options},export=disk")
        is_readable = run_command("read 0 4k")
    expect_equal(is_readable, True)


@parametrize_trigger("only --proxied tells the gateway that an open connection proves nothing")
def test_late_write_behind_a_proxy_overwrites_nothing(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd", *([] if has_trigger else ["--proxied"]))
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    client, proxy_input = socket.socketpair()
    with connect_raw_export(gateway, "disk") as proxy_output, proxy_input:
        with client:
            client.sendall(encode_write_request(1, 0, b"old"))
        other.pwrite(b"new", 0)
        proxy_output.sendall(proxy_input.recv(4096))
        proxy_output.makefile("rb").read(16)
    expect_equal(bytes(other.pread(3, 0)), b"new")


@parametrize_trigger("a gateway cannot tell a resend from a new client's write while the first gateway has an idle one")
def test_resend_at_another_gateway_overwrites_nothing(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd")
    other = connect_as_other_machine(cluster.start_gateway("nbd"), "disk")
    with connect_raw_export(gateway, "disk") as client:
        client.sendall(encode_write_request(1, 0, b"old"))
        client.recv(1, socket.MSG_PEEK)
        other.pwrite(b"new", 0)
        restart_gateway(gateway)
    with connect_raw_export(cluster.start_gateway("nbd") if has_trigger else gateway, "disk") as client:
        client.sendall(encode_write_request(1, 0, b"old"))
        client.makefile("rb").read(16)
    expect_equal(bytes(other.pread(3, 0)), b"new")


@parametrize_trigger("two TCP clients at one address look like one client with two connections")
def test_resend_overwrites_no_write_from_its_own_address(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd")
    with connect_raw_export(gateway, "disk") as client:
        client.sendall(encode_write_request(1, 0, b"old"))
        client.recv(1, socket.MSG_PEEK)
        restart_gateway(gateway)
    source_address = ("127.0.0.1" if has_trigger else "127.0.0.2", 0)
    with run_raw_handshake(socket.create_connection((gateway.host, gateway.port), 60, source_address), "disk") as other:
        other.sendall(encode_write_request(1, 0, b"new"))
        other.makefile("rb").read(16)
        with connect_raw_export(gateway, "disk") as client:
            client.sendall(encode_write_request(1, 0, b"old"))
            client.makefile("rb").read(16)
    expect_equal(bytes(connect_export(gateway, "disk").pread(3, 0)), b"new")
