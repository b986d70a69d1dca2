"""What NBD's reconnections make impossible for plain export names and for proxies (docs/reference/block.md)."""

import socket

from harness import wait_until
from harness.gateway import UnixGateway
from harness.nbd_client import (connect_export, connect_raw_export, connect_unix_socket, encode_write_request,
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


@parametrize_trigger("a TCP client has no identity by which a gateway could find its earlier writes")
def test_resend_over_tcp_overwrites_nothing(cluster, has_trigger):
    def connect_client():
        if has_trigger:
            return connect_raw_export(gateway, "disk")
        return run_raw_handshake(connect_unix_socket(gateway), "disk")

    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd") if has_trigger else UnixGateway(cluster).start()
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    with connect_client() as client:
        client.sendall(encode_write_request(1, 0, b"old"))
        client.recv(1, socket.MSG_PEEK)
        other.pwrite(b"new", 0)
        restart_gateway(gateway)
    with connect_client() as client:
        client.sendall(encode_write_request(1, 0, b"old"))
        client.makefile("rb").read(16)
    expect_equal(bytes(other.pread(3, 0)), b"new")


@parametrize_trigger("the gateway cannot tell the client's own overlapping write from another machine's")
def test_resend_of_an_overlapped_write_overwrites_nothing(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    gateway = UnixGateway(cluster).start()
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    with run_raw_handshake(connect_unix_socket(gateway), "disk") as client:
        client.sendall(encode_write_request(1, 0, b"old") + encode_write_request(2, 2 if has_trigger else 3, b"own"))
        wait_until(lambda: len(client.recv(32, socket.MSG_PEEK)) == 32, "both replies")
        other.pwrite(b"new", 0)
        restart_gateway(gateway)
    with run_raw_handshake(connect_unix_socket(gateway), "disk") as client:
        client.sendall(encode_write_request(1, 0, b"old"))
        client.makefile("rb").read(16)
    expect_equal(bytes(other.pread(3, 0)), b"new")
