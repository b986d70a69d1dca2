"""The events that remove the record of an NBD client on a Unix socket, and those that must not."""

import subprocess
import sys

import nbd
import pytest

from harness import wait_until
from harness.gateway import UnixGateway

REFUSED = 3
INTERRUPTED_CLIENT = """
import nbd, sys
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
del handle
print("disconnected", flush=True)
sys.stdin.read()
"""


@pytest.fixture(autouse=True)
def create_disk(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")


def get_disk_uri(gateway):
    return f"nbd+unix:///disk?socket={gateway.path}"


def connect_disk(gateway):
    handle = nbd.NBD()
    handle.connect_uri(get_disk_uri(gateway))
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
