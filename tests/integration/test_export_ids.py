"""NBD export names with an id, and the plain names of snapshots that need one."""

import socket
import subprocess
import threading

import nbd
import pytest

from harness import wait_until
from harness.gateway import UnixGateway
from harness.nbd_client import (DISCONNECT_REQUEST, connect_export, encode_read_request, get_export_uri,
                                run_raw_handshake)

REFUSED = 3


@pytest.fixture(autouse=True)
def create_disk(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")


@pytest.fixture
def gateway(cluster):
    return cluster.start_gateway("nbd", "--export", "disk", "--retry-timeout", "60s")


def get_disk_export(cluster):
    return cluster.run_json("attachment", "show", "disk")["export"]


def create_snapshot(cluster, gateway, content):
    """Returns the export name with an id of the new snapshot disk@s."""
    handle = connect_export(gateway, get_disk_export(cluster))
    handle.pwrite(content, 0)
    handle.shutdown()
    return "disk@s/" + cluster.run_json("snapshot", "create", "disk@s")["id"]


def read_content(gateway, export_name):
    handle = connect_export(gateway, export_name)
    content = handle.pread(3, 0)
    handle.shutdown()
    return content


def get_refusal(gateway, export_name):
    process = subprocess.run(["qemu-io", "-r", "-f", "raw", "-c", "read 0 512", get_export_uri(gateway, export_name)],
                             capture_output=True, text=True)
    assert process.returncode != 0
    return process.stderr


def restart_gateway(gateway):
    gateway.stop()
    gateway.start()


def test_id_never_opens_restored_content_or_a_later_disk(cluster, gateway):
    create_snapshot(cluster, gateway, b"old")
    first_export = get_disk_export(cluster)
    cluster.run("move", "disk", "--to", "n2")
    cluster.run("attachment", "reset", "disk")
    assert read_content(gateway, first_export) == b"old"

    cluster.run("snapshot", "restore", "disk@s")
    second_export = get_disk_export(cluster)
    assert "was deleted or restored" in get_refusal(gateway, first_export)
    guest = connect_export(gateway, second_export)
    guest.pwrite(b"new", 0)

    restart_gateway(gateway)
    cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk")  # The guest reserves no name.
    for export_name in first_export, second_export:
        assert "was deleted or restored" in get_refusal(gateway, export_name)
    assert read_content(gateway, get_disk_export(cluster)) == bytes(3)


def test_malformed_id_is_refused(gateway):
    for suffix in ["", "1", "x" * 16, "0" * 17, "-" + "1" * 15]:
        assert "16 hexadecimal digits" in get_refusal(gateway, f"disk/{suffix}")


def test_unclosed_tcp_reader_cannot_reconnect_to_the_next_snapshot_of_its_name(cluster, gateway):
    old_export = create_snapshot(cluster, gateway, b"old")
    reader = connect_export(gateway, "disk@s")
    assert reader.pread(3, 0) == b"old"
    restart_gateway(gateway)
    assert read_content(gateway, "disk@s") == b"old"  # Another client with that address.
    cluster.run("snapshot", "delete", "disk@s", "--force")
    new_export = create_snapshot(cluster, gateway, b"new")
    cluster.run("move", "disk", "--to", "n2")

    assert new_export in get_refusal(cluster.start_gateway("nbd"), "disk@s")
    get_refusal(gateway, old_export)
    assert read_content(gateway, new_export) == b"new"
    cluster.run("snapshot", "create", "disk@unused")
    assert read_content(gateway, "disk@unused") == b"new"
    cluster.run("attachment", "reset", "disk")
    assert read_content(gateway, "disk@s") == b"new"


def test_plain_snapshot_name_is_reusable_once_its_readers_have_closed(cluster, gateway):
    create_snapshot(cluster, gateway, b"old")
    reader = connect_export(gateway, "disk@s")
    cluster.run("snapshot", "delete", "disk@s", "--force")
    create_snapshot(cluster, gateway, b"new")
    assert "may not have closed" in get_refusal(gateway, "disk@s")
    reader.shutdown()
    later_reader = connect_export(gateway, "disk@s")
    assert read_content(gateway, "disk@s") == later_reader.pread(3, 0) == b"new"


def test_tcp_writer_with_an_id_is_recorded_until_it_has_reconnected_and_closed(cluster, gateway):
    export_name = get_disk_export(cluster)
    guest = connect_export(gateway, export_name)
    guest.pwrite(b"old", 0)
    restart_gateway(gateway)
    wait_until(lambda: "attachment reset" in cluster.run("volume", "delete", "disk", expected_status=REFUSED).stderr,
               "the refusal for the record")
    assert read_content(gateway, export_name) == b"old"
    cluster.run("volume", "delete", "disk")


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_process_that_has_not_closed_a_deleted_disk_opens_the_next_one_by_its_id(cluster, is_disconnected):
    gateway = UnixGateway(cluster).start()

    def connect_locally(export_name):
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///{export_name}?socket={gateway.path}")
        return handle

    old_handles = [connect_locally("disk"), connect_locally(get_disk_export(cluster))]
    for handle in old_handles:
        handle.pwrite(b"old", 0)
    if is_disconnected:
        restart_gateway(gateway)
    cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk")
    handle = connect_locally(get_disk_export(cluster))
    handle.pwrite(b"n", 0)
    assert handle.pread(3, 0) == b"n\0\0"


@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_process_that_has_closed_a_deleted_disk_opens_the_next_one_by_its_name(cluster, sends_disconnect):
    gateway = UnixGateway(cluster).start()
    for _ in range(10):
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///disk?socket={gateway.path}")
        assert handle.pread(3, 0) == bytes(3)
        handle.pwrite(b"old", 0)
        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk")
        with pytest.raises(nbd.Error):
            handle.pwrite(b"old", 0)
        if sends_disconnect:
            handle.aio_disconnect(0)
        del handle


def test_handshake_waits_for_a_close_that_its_process_has_already_sent(cluster):
    gateway = UnixGateway(cluster).start()
    with socket.socket(socket.AF_UNIX) as old_client, old_client.makefile("rb") as replies:
        old_client.connect(str(gateway.path))
        run_raw_handshake(old_client, "disk")
        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk")
        # The replies exceed the socket's buffer, which delays the gateway's handling of the close until they are read.
        old_client.sendall(encode_read_request(0, 0, 1) * 16000 + DISCONNECT_REQUEST)
        old_client.shutdown(socket.SHUT_WR)
        reader = threading.Timer(0.5, replies.read)
        reader.start()
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///disk?socket={gateway.path}")
        reader.join()
        assert handle.pread(3, 0) == bytes(3)
