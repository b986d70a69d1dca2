"""An NBD writer that has not closed its disk can reconnect at any time, as QEMU does at its guest's next request."""

import os
import resource
import socket
import subprocess

import nbd
import pytest

from harness import wait_until
from harness.gateway import UnixGateway
from harness.nbd_client import connect_export, get_export_uri

REFUSED = 3
with_both_sockets = pytest.mark.parametrize("is_unix", [True, False], ids=["unix", "tcp"])


@pytest.fixture(autouse=True)
def create_disk(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")


def start_gateway(cluster, is_unix, *options):
    return UnixGateway(cluster, *options).start() if is_unix else cluster.start_gateway("nbd", *options)


def get_disk_uri(gateway):
    is_unix = isinstance(gateway, UnixGateway)
    return f"nbd+unix:///disk?socket={gateway.path}" if is_unix else get_export_uri(gateway, "disk")


def connect_disk(gateway):
    if not isinstance(gateway, UnixGateway):
        return connect_export(gateway, "disk")
    handle = nbd.NBD()
    handle.connect_uri(get_disk_uri(gateway))
    return handle


def restart_gateway(gateway):
    gateway.stop()
    gateway.start()


def expect_refusal(cluster, *arguments):
    refusal = cluster.run_json(*arguments, expected_status=REFUSED)
    assert refusal["error"] == "busy" and "fhv attachment reset disk" in refusal["message"]


def expect_fenced_write(gateway):
    with pytest.raises(nbd.Error) as failure:
        connect_disk(gateway).pwrite(b"stale", 0)
    assert failure.value.errno == "EPERM"


@with_both_sockets
@pytest.mark.parametrize("options", [(), ("--exclusive", "host17")], ids=["shared", "exclusive"])
def test_writer_is_remembered_across_a_gateway_restart_until_it_closes(cluster, options, is_unix):
    gateway = start_gateway(cluster, is_unix, *options)
    guest, second_connection = connect_disk(gateway), connect_disk(gateway)
    second_connection.pwrite(b"first", 0)
    second_connection.shutdown()
    restart_gateway(gateway)
    cluster.run("move", "disk", "--to", "n2")

    expect_refusal(cluster, "volume", "delete", "disk")
    cluster.run("snapshot", "create", "disk@s")
    for command in ("read 0 512", "write 4k 512"):
        subprocess.run(["qemu-io", "-f", "raw", "-c", command, get_disk_uri(gateway)], check=True)
    expect_refusal(cluster, "snapshot", "restore", "disk@s")

    guest = connect_disk(gateway)
    guest.pwrite(b"later", 0)
    guest.shutdown()
    if not is_unix:  # That can have been another client with the guest's address.
        expect_refusal(cluster, "snapshot", "restore", "disk@s")
        cluster.run("attachment", "reset", "disk")
    cluster.run("snapshot", "restore", "disk@s")
    assert connect_disk(gateway).pread(5, 0) == b"first"


def test_destination_of_a_migration_counts_before_its_first_write(cluster):
    source_gateway, gateway = (cluster.start_gateway("nbd", "--exclusive", holder) for holder in ("h1", "h2"))
    source = connect_disk(source_gateway)
    source.pwrite(b"first", 0)
    cluster.run("attachment", "share", "disk", "--holder", "h2")
    destination = connect_disk(gateway)
    source.shutdown()
    cluster.run("attachment", "take", "disk", "--holder", "h2")
    assert destination.pread(5, 0) == b"first"
    restart_gateway(gateway)
    expect_refusal(cluster, "volume", "delete", "disk")
    cluster.run("attachment", "release", "disk")
    cluster.run("volume", "delete", "disk")


@pytest.mark.parametrize("reset_count", [1, 2])
def test_reset_permits_a_restore_and_fences_the_process(cluster, reset_count):
    cluster.run("snapshot", "create", "disk@s")
    gateway = UnixGateway(cluster).start()
    guest = connect_disk(gateway)
    guest.pwrite(b"first", 0)
    restart_gateway(gateway)
    expect_refusal(cluster, "snapshot", "restore", "disk@s")
    for _ in range(reset_count):
        cluster.run("attachment", "reset", "disk")
    cluster.run("snapshot", "restore", "disk@s")
    expect_fenced_write(gateway)
    assert connect_disk(gateway).pread(5, 0) == bytes(5)


def test_fenced_tcp_writer_stays_fenced_until_a_reset(cluster):
    gateway = cluster.start_gateway("nbd")
    stale = connect_disk(gateway)
    stale.pwrite(b"first", 0)
    cluster.run("attachment", "take", "disk", "--holder", "h2")
    cluster.run("attachment", "release", "disk")
    expect_fenced_write(gateway)
    expect_fenced_write(cluster.start_gateway("nbd"))
    cluster.run("attachment", "reset", "disk")
    connect_disk(gateway).pwrite(b"later", 0)
    with pytest.raises(nbd.Error):
        stale.pwrite(b"stale", 0)


@pytest.mark.parametrize("is_closed", [False, True])
def test_new_client_with_a_fenced_address_counts_until_it_closes(cluster, is_closed):
    cluster.run("snapshot", "create", "disk@s")
    gateway = cluster.start_gateway("nbd")
    connect_disk(gateway).pwrite(b"first", 0)
    restart_gateway(gateway)
    cluster.run("attachment", "take", "disk", "--holder", "h2")
    cluster.run("attachment", "release", "disk")
    guest = connect_disk(gateway)
    assert guest.pread(5, 0) == b"first"
    if is_closed:
        guest.shutdown()
        cluster.run("snapshot", "restore", "disk@s")
    else:
        restart_gateway(gateway)
        expect_refusal(cluster, "snapshot", "restore", "disk@s")
    expect_fenced_write(gateway)


def test_take_does_not_fence_the_address_of_a_reader_and_keeps_its_record(cluster):
    gateway = cluster.start_gateway("nbd")
    reader = connect_disk(gateway)
    reader.pread(5, 0)
    restart_gateway(gateway)
    cluster.run("attachment", "take", "disk", "--holder", "h2")
    cluster.run("attachment", "release", "disk")
    expect_refusal(cluster, "volume", "delete", "disk")
    connect_disk(gateway).pwrite(b"later", 0)


def test_fenced_holder_stays_fenced_after_64_later_holders(cluster):
    gateway = cluster.start_gateway("nbd", "--exclusive", "first")
    connect_disk(gateway).pwrite(b"first", 0)
    for index in range(64):
        cluster.run("attachment", "take", "disk", "--holder", f"h{index}")
    cluster.run("attachment", "release", "disk")
    expect_fenced_write(gateway)
    cluster.run("attachment", "take", "disk", "--holder", "first")
    connect_disk(gateway).pwrite(b"later", 0)


def test_process_that_the_gateway_cannot_identify_is_refused(cluster):
    gateway = UnixGateway(cluster, "--threads", "1").start()
    stale = connect_disk(gateway)
    stale.pwrite(b"first", 0)
    cluster.run("attachment", "take", "disk", "--holder", "h2")
    cluster.run("attachment", "release", "disk")
    stale.shutdown()
    stream = socket.socket(socket.AF_UNIX)
    stream.connect(str(gateway.path))
    assert stream.recv(1, socket.MSG_PEEK)
    limits = resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    handle = nbd.NBD()
    handle.set_export_name("disk")
    with pytest.raises(nbd.Error):
        handle.connect_socket(stream.detach())
        handle.pwrite(b"stale", 0)
    resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, limits)
    expect_fenced_write(gateway)


@with_both_sockets
def test_connection_that_ends_without_a_disconnect_request_is_no_close(cluster, is_unix):
    handle = connect_disk(start_gateway(cluster, is_unix))
    handle.pwrite(b"first", 0)
    if is_unix:  # Only a client that has no request to resend closes by ending such a socket.
        os.write(handle.aio_get_fd(), b"a partial request")
    del handle
    # Until the gateway ends its lease, the refusal is for that.
    wait_until(lambda: "attachment reset" in cluster.run("volume", "delete", "disk", expected_status=REFUSED).stderr,
               "the refusal for the record")


def test_client_of_the_same_address_does_not_replace_an_interrupted_connection(cluster):
    gateway = cluster.start_gateway("nbd")
    guest, second_client = connect_disk(gateway), connect_disk(gateway)
    with socket.fromfd(guest.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as stream:
        stream.settimeout(60)
        stream.shutdown(socket.SHUT_WR)
        assert stream.recv(1) == b""
    for client in (connect_disk(gateway), second_client):
        client.pwrite(b"other", 0)
        client.shutdown()
    expect_refusal(cluster, "volume", "delete", "disk")


@with_both_sockets
def test_client_counts_before_its_first_write(cluster, is_unix):
    cluster.run("snapshot", "create", "disk@s")
    gateway = start_gateway(cluster, is_unix)
    guest = connect_disk(gateway)
    guest.pread(5, 0)
    restart_gateway(gateway)
    expect_refusal(cluster, "snapshot", "restore", "disk@s")


@with_both_sockets
def test_stock_tools_leave_no_record(cluster, is_unix):
    cluster.run("snapshot", "create", "disk@s")
    uri, image = get_disk_uri(start_gateway(cluster, is_unix)), cluster.root / "image"
    image.write_bytes(b"x" * 65536)
    for command in (["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri], ["nbdcopy", image, uri],
                    ["qemu-img", "info", "-f", "raw", uri], ["nbdcopy", uri, "null:"], ["nbdinfo", uri],
                    ["nbdinfo", "--map", uri], ["nbdinfo", "--list", uri]):
        subprocess.run(command, check=True)
        cluster.run("snapshot", "restore", "disk@s")


def test_exit_of_a_local_process_is_its_close(cluster):
    gateway = UnixGateway(cluster).start()
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write -P 1 0 512", "-c", "sigraise 9", get_disk_uri(gateway)])
    assert cluster.get_volume("disk")["allocated_bytes"] > 0
    cluster.run("volume", "delete", "disk")


def test_process_of_a_deleted_disk_cannot_use_the_next_one_until_it_closes(cluster):
    gateway = UnixGateway(cluster).start()
    guest = connect_disk(gateway)
    guest.pwrite(b"first", 0)
    restart_gateway(gateway)
    cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk")
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write -P 1 0 512", get_disk_uri(gateway)], check=True)
    guest = connect_disk(gateway)
    for send_request in (lambda: guest.pwrite(b"stale", 0), lambda: guest.pread(5, 0)):
        with pytest.raises(nbd.Error) as failure:
            send_request()
        assert failure.value.errno == "EIO"
    guest.shutdown()
    assert connect_disk(gateway).pread(5, 0) == b"\1" * 5


@pytest.mark.parametrize("deletion", ["forced", "after_take"])
def test_name_of_a_disk_with_an_unclosed_tcp_client_is_reserved_until_a_reset(cluster, deletion):
    gateway = cluster.start_gateway("nbd", "--exclusive", "h1")
    guest = connect_disk(gateway)
    guest.pwrite(b"first", 0)
    restart_gateway(gateway)
    if deletion == "after_take":
        cluster.run("attachment", "take", "disk", "--holder", "h2")
    cluster.run("volume", "delete", "disk", *["--force"] * (deletion == "forced"))
    assert cluster.run("volume", "delete", "disk", "--force", expected_status=None).returncode != 0
    cluster.run("scan")
    refusal = cluster.run("volume", "create", "disk", "--kind", "block", "--size", "1M", expected_status=REFUSED)
    assert "fhv attachment reset disk" in refusal.stderr
    cluster.run("attachment", "reset", "disk")
    cluster.create_volume("disk")
    guest = connect_disk(gateway)
    guest.pwrite(b"later", 0)
    guest.shutdown()
    cluster.run("volume", "delete", "disk")
    cluster.create_volume("disk")


@pytest.mark.parametrize("export_name", ["disk", "disk@s"])
@pytest.mark.parametrize("is_closed", [False, True])
def test_unclosed_tcp_reader_prevents_only_the_reuse_of_the_disk_name(cluster, export_name, is_closed):
    for name in ("disk@s", "disk@other"):
        cluster.run("snapshot", "create", name)
    gateway = cluster.start_gateway("nbd", "--read-only")
    initial_bytes = cluster.get_volume("disk")["allocated_bytes"]
    reader = connect_export(gateway, export_name)
    wait_until(lambda: cluster.get_volume("disk")["allocated_bytes"] > initial_bytes, "the storage of the record")
    connect_export(gateway, "disk@other").shutdown()
    if is_closed:
        reader.shutdown()
    else:
        restart_gateway(gateway)
    cluster.run("snapshot", "restore", "disk@s")
    for name in ("disk@s", "disk@other"):
        # The lease lasts until the gateway has removed the record.
        wait_until(lambda: cluster.run("snapshot", "delete", name, expected_status=None).returncode == 0, name)
    cluster.run("volume", "delete", "disk")
    if not is_closed:
        refusal = cluster.run("volume", "create", "disk", "--kind", "block", "--size", "1M", expected_status=REFUSED)
        assert "fhv attachment reset disk" in refusal.stderr
        cluster.run("attachment", "reset", "disk")
    cluster.create_volume("disk")


@pytest.mark.parametrize("command", ["take", "share"])
def test_readmission_of_a_holder_ends_the_record_of_its_old_tcp_client(cluster, command):
    gateway = cluster.start_gateway("nbd", "--exclusive", "h1")
    connect_disk(gateway).pwrite(b"first", 0)
    restart_gateway(gateway)
    cluster.run("attachment", "take", "disk", "--holder", "h2")
    cluster.run("attachment", command, "disk", "--holder", "h1")
    guest = connect_disk(gateway)
    guest.pwrite(b"later", 0)
    guest.shutdown()
    cluster.run("volume", "delete", "disk")
    cluster.create_volume("disk")
