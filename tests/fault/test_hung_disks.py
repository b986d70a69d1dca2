"""Nodes that answer while their file system is frozen."""

import pytest

from fault_suite.machines import Machines, start_orchestrator
from fault_suite.pinned_volumes import get_highest_generation, list_members, run_pinned_volumes
from harness import wait_until

pytestmark = pytest.mark.root
# A failover, a new witness, and two moves of which each may be rolled back once, with some to spare.
MAX_GENERATION = 10


@pytest.mark.parametrize("hung_name", ["n0", "n1", "n2", "n3"], ids=["owner", "mirror", "witness", "destination"])
def test_drain_ends_while_a_disk_hangs(create_cluster, hung_name):
    cluster = create_cluster(None)
    machines = Machines(cluster, 5, link_rate=None, disk_names=[hung_name])
    with run_pinned_volumes(cluster) as writers, machines.disks[hung_name].freeze():
        cluster.run("drain", "--node", "n0", timeout=60)
        for writer in writers:
            writer.wait_for_progress()
        assert "n0" not in list_members(cluster)
        assert get_highest_generation(cluster) <= MAX_GENERATION


@pytest.mark.parametrize("hung_name", ["n1", "n2"], ids=["mirror", "witness"])
def test_orchestrator_takes_every_role_from_a_hung_disk(create_cluster, hung_name):
    cluster = create_cluster(None)
    machines = Machines(cluster, 4, link_rate=None, disk_names=[hung_name])
    with run_pinned_volumes(cluster), machines.disks[hung_name].freeze():
        start_orchestrator(cluster, "--grace", "5s")
        wait_until(lambda: list_members(cluster) == set(machines.names) - {hung_name}, "the repair", interval=0.5)
        assert get_highest_generation(cluster) <= MAX_GENERATION


def test_hung_disk_of_an_unused_witness_is_replaced(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 4, link_rate=None, disk_names=["n2"])
    cluster.run("node", "cordon", "n3")
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.run("node", "uncordon", "n3")
    with machines.disks["n2"].freeze():
        start_orchestrator(cluster, "--grace", "1s")
        wait_until(lambda: cluster.get_volume("disk")["witness"] == "n3", "a new witness", interval=0.5)


def test_status_reports_the_hung_disk_of_a_witness(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 3, link_rate=None, disk_names=["n2"])
    cluster.create_volume("disk", owner="n0", mirror="n1")
    with machines.disks["n2"].freeze():
        wait_until(lambda: "disk: witness n2 is on a disk that has hung" in cluster.run("status").stdout, "the report",
                   interval=0.5)
        assert cluster.run_json("status")["node_counts"] == {"active": 2, "disk_hung": 1}
    wait_until(lambda: cluster.run_json("status")["at_risk_count"] == 0, "the disk to recover")
