"""An NBD writer that has not closed its disk can reconnect at any time, as QEMU does at its guest's next request."""

import resource
import socket

import nbd
import pytest

from harness.gateway import UnixGateway
from harness.nbd_client import connect_export

REFUSED = 3


@pytest.fixture(autouse=True)
def create_disk(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")


def connect_disk(gateway):
    if not isinstance(gateway, UnixGateway):
        return connect_export(gateway, "disk")
    handle = nbd.NBD()
    handle.connect_uri(f"nbd+unix:///disk?socket={gateway.path}")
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


@pytest.mark.parametrize("options", [(), ("--exclusive", "host17")], ids=["shared", "exclusive"])
def test_writer_is_remembered_across_a_gateway_restart_until_it_closes(cluster, options):
    gateway = cluster.start_gateway("nbd", *options)
    guest, second_connection = connect_disk(gateway), connect_disk(gateway)
    second_connection.pwrite(b"first", 0)
    second_connection.shutdown()
    restart_gateway(gateway)
    cluster.run("move", "disk", "--to", "n2")

    expect_refusal(cluster, "volume", "delete", "disk")
    cluster.run("snapshot", "create", "disk@s")
    reader = connect_disk(gateway)
    assert reader.pread(5, 0) == b"first"
    reader.shutdown()
    expect_refusal(cluster, "snapshot", "restore", "disk@s")

    guest = connect_disk(gateway)
    guest.pwrite(b"later", 0)
    guest.shutdown()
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


def test_reset_permits_a_restore_and_fences_the_process(cluster):
    cluster.run("snapshot", "create", "disk@s")
    gateway = UnixGateway(cluster).start()
    guest = connect_disk(gateway)
    guest.pwrite(b"first", 0)
    restart_gateway(gateway)
    expect_refusal(cluster, "snapshot", "restore", "disk@s")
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
    cluster.run("attachment", "reset", "disk")
    connect_disk(gateway).pwrite(b"later", 0)
    with pytest.raises(nbd.Error):
        stale.pwrite(b"stale", 0)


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
