"""Lasting partitions that cut only some of a node's paths."""

import os

import pytest

from fault_suite.machines import CLIENTS, Machines
from fault_suite.pinned_volumes import get_highest_generation, list_members, run_pinned_volumes
from harness import wait_until
from harness.block_writer import connect_nbd

pytestmark = pytest.mark.root


def test_owner_that_reaches_no_gateway_serves_through_its_peers(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 4)
    with run_pinned_volumes(cluster) as writers:
        machines.partition(["n0"], [CLIENTS])
        for writer in writers:
            writer.wait_for_progress()
        assert get_highest_generation(cluster) == 1


def test_write_is_relayed_if_the_path_to_the_owner_drops_large_packets(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 4)
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "1M", "--owner", "n0", "--mirror", "n1")
    disk = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    rule = f'iifname "{machines.get_port(CLIENTS)}" oifname "{machines.get_port("n0")}" meta length > 1000 drop;'
    chain = f"chain forward {{ type filter hook forward priority 0; {rule} }}"
    machines.run_in_router("nft", "-f", "-", input=f"table ip faults {{\n{chain}\n}}\n")
    data = os.urandom(65536)
    disk.pwrite(data, 0)
    assert disk.pread(len(data), 0) == data
    assert get_highest_generation(cluster) == 1


def test_drain_empties_a_node_that_only_its_peers_reach(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 4)
    with run_pinned_volumes(cluster):
        machines.partition(["n0"], [CLIENTS])
        cluster.run("drain", "--node", "n0", timeout=60)
        assert list_members(cluster) == {"n1", "n2", "n3"}


def test_drain_avoids_a_node_that_the_owner_cannot_reach(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 5)
    with run_pinned_volumes(cluster):
        machines.partition(["n0"], ["n3"])
        cluster.run("drain", "--node", "n1", timeout=60)
        assert list_members(cluster) == {"n0", "n2", "n4"}


def test_drain_avoids_a_witness_that_the_owner_cannot_reach(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 5)
    with run_pinned_volumes(cluster):
        machines.partition(["n0"], ["n3"])
        cluster.run("drain", "--node", "n2", timeout=60)
        assert list_members(cluster, ["witness"]) == {"n4"}


def test_drain_replaces_a_move_that_a_partition_cuts(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 5)
    with run_pinned_volumes(cluster):
        drain = cluster.spawn("drain", "--node", "n1", "--rate-limit", "64K")
        wait_until(lambda: any(move["to"] == "n3" and move["phase"] == "seeding"
                               for move in cluster.run_json("move", "list")["moves"]), "a move to n3")
        machines.partition(["n0"], ["n3"])
        cluster.run("drain", "--node", "n1", "--resume", "--rate-limit", "0")
        assert drain.wait(timeout=90) == 0
        assert list_members(cluster) == {"n0", "n2", "n4"}


def test_drain_is_refused_if_the_owner_reaches_no_other_node(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 4)
    with run_pinned_volumes(cluster):
        machines.partition(["n0"], ["n3"])
        result = cluster.run("drain", "--node", "n2", expected_status=1, timeout=90)
        assert "its owner n0 cannot reach n3" in result.stderr
