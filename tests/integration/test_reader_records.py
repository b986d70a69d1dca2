"""A reader is recorded in its volume, so it counts after every node that had its lease has restarted."""

import pytest

from harness import wait_until
from harness.gateway import freeze_gateway
from harness.nbd_client import connect_export

REFUSED = 3


def restart_members(cluster):
    for name in ("n0", "n1", "n2", "n3"):
        cluster.kill(name)
        cluster.start(name)
        wait_until(lambda: cluster.get_volume("disk")["state"] == "attached")


@pytest.mark.parametrize("export_name, command", [("disk@backup", "delete"), ("disk", "restore")])
def test_frozen_reader_counts_after_all_members_restart_until_its_gateway_is_killed(cluster, export_name, command):
    def expect_refusal():
        refusal = cluster.run_json("snapshot", command, "disk@backup", expected_status=REFUSED)
        assert refusal["error"] == "busy"
        return refusal["message"]

    cluster.create_volume("disk")
    cluster.run("snapshot", "create", "disk@backup")
    gateway = cluster.start_gateway("nbd", "--read-only", "--retry-timeout", "60s")
    handle = connect_export(gateway, export_name)
    expect_refusal()
    with freeze_gateway(gateway):
        restart_members(cluster)
        assert "may be frozen" in expect_refusal()
    assert handle.pread(512, 0) == bytes(512)
    assert "is open in a gateway" in expect_refusal()
    gateway.kill()
    cluster.run("snapshot", command, "disk@backup")


def test_reset_ends_the_record_of_a_reader_whose_end_no_node_has_seen(cluster):
    cluster.create_volume("disk")
    gateway = cluster.start_gateway("nbd", "--read-only")
    handle = connect_export(gateway, "disk")
    cluster.run("volume", "delete", "disk", expected_status=REFUSED)
    assert handle.pread(512, 0) == bytes(512)
    with freeze_gateway(gateway):
        restart_members(cluster)
        gateway.kill()
    assert "fhv attachment reset disk" in cluster.run("volume", "delete", "disk", expected_status=REFUSED).stderr
    cluster.run("attachment", "reset", "disk")
    cluster.run("volume", "delete", "disk")
