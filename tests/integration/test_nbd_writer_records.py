"""The events that remove the record of an NBD client on a Unix socket, and those that must not."""

import subprocess
import sys

import nbd
import pytest

from harness import wait_until
from harness.gateway import UnixGateway

REFUSED = 3
INTERRUPTED_CLIENT = """
import nbd, os, sys
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
os.write(handle.aio_get_fd(), b"a partial request")
del handle
print("disconnected", flush=True)
sys.stdin.read()
"""


@pytest.fixture(autouse=True)
def create_disk(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")


def get_disk_uri(gateway, export_name="disk"):
    return f"nbd+unix:///{export_name}?socket={gateway.path}"


def connect_disk(gateway, export_name="disk"):
    handle = nbd.NBD()
    handle.connect_uri(get_disk_uri(gateway, export_name))
    return handle


def is_deletion_refused_for_record(cluster):
    """The deletion must be refused. Returns False if the reason is a lease."""
    return "attachment reset" in cluster.run("volume", "delete", "disk", expected_status=REFUSED).stderr


def wait_for_deletion(cluster):
    wait_until(lambda: cluster.run("volume", "delete", "disk", expected_status=None).returncode == 0, "the deletion")


def test_exit_after_the_end_of_the_lease_removes_the_record(cluster):
    command = [sys.executable, "-c", INTERRUPTED_CLIENT, get_disk_uri(UnixGateway(cluster).start())]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
        assert client.stdout.readline() == "disconnected\n"
        wait_until(lambda: is_deletion_refused_for_record(cluster), "the refusal for the record")
    wait_for_deletion(cluster)


def test_record_lasts_until_each_connection_from_before_a_restart_is_closed(cluster):
    gateway = UnixGateway(cluster).start()
    handles = [connect_disk(gateway), connect_disk(gateway)]
    handles[0].pwrite(b"first", 0)
    gateway.stop()
    gateway.start()
    connect_disk(gateway).shutdown()
    wait_until(lambda: is_deletion_refused_for_record(cluster), "the refusal for the record")
    connect_disk(gateway).shutdown()
    wait_for_deletion(cluster)


def test_take_keeps_the_record_of_a_holder_name_that_it_does_not_fence(cluster):
    gateway = UnixGateway(cluster, "--exclusive", "host17").start()
    reader = connect_disk(gateway)
    reader.pread(512, 0)
    gateway.stop()
    gateway.start()
    cluster.run("attachment", "take", "disk", "--holder", "host18")
    cluster.run("attachment", "release", "disk")
    wait_until(lambda: is_deletion_refused_for_record(cluster), "the refusal for the record")
    connect_disk(gateway).shutdown()
    wait_for_deletion(cluster)


@pytest.mark.parametrize("holder", ["standby", "fenced"])
def test_client_that_opens_while_its_holder_is_excluded_is_recorded(cluster, holder):
    gateway = UnixGateway(cluster, "--exclusive", holder).start()
    for earlier_holder in ("fenced", "first"):
        cluster.run("attachment", "take", "disk", "--holder", earlier_holder)
    guest = connect_disk(gateway)
    guest.pread(512, 0)
    gateway.stop()
    gateway.start()
    for later_holder in ("second", holder):
        cluster.run("attachment", "take", "disk", "--holder", later_holder)
    wait_until(lambda: is_deletion_refused_for_record(cluster), "the refusal for the record")
    guest = connect_disk(gateway)
    guest.pwrite(b"first", 0)
    guest.shutdown()
    wait_for_deletion(cluster)


def test_idle_socket_that_a_running_process_closes_is_a_close(cluster):
    """libnbd closes a handle without NBD_CMD_DISC."""
    gateway = UnixGateway(cluster).start()
    for _ in range(2):
        connect_disk(gateway).pwrite(b"first", 0)
        wait_for_deletion(cluster)
        cluster.create_volume("disk")


@pytest.mark.parametrize("export_name", ["disk", "disk@s"])
def test_reader_of_a_deleted_export_cannot_read_the_next_one_until_it_closes(cluster, export_name):
    cluster.run("snapshot", "create", "disk@s")
    gateway = UnixGateway(cluster, "--read-only").start()
    reader = connect_disk(gateway, export_name)
    gateway.stop()
    gateway.start()
    reader = connect_disk(gateway, export_name)
    assert reader.pread(5, 0) == bytes(5)
    gateway.stop()
    gateway.start()
    if export_name == "disk":
        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk")
    else:
        cluster.run("snapshot", "delete", "disk@s", "--force")
        cluster.run("snapshot", "create", "disk@s")
    reader = connect_disk(gateway, export_name)
    with pytest.raises(nbd.Error) as failure:
        reader.pread(5, 0)
    assert failure.value.errno == "EIO"
    reader.shutdown()
    assert connect_disk(gateway, export_name).pread(5, 0) == bytes(5)
