"""Drains, rebalancing and maintenance while tenants write."""

import contextlib
import json
import os
import re
import subprocess

import nbd
import pytest

from harness import BINARY, REPOSITORY, wait_until
from harness.block_writer import BlockWriter, connect_nbd

ROLES = ("owner", "mirror", "witness")
RACK_NODES = {"n0", "n4"}
VOLUME_NAMES = [f"disk-{index}" for index in range(12)]


@pytest.fixture
def loaded_cluster(create_cluster):
    """Eight nodes in four racks, with a checked writer on each volume until the test ends."""
    cluster = create_cluster(8, racks=4)
    cluster.run("volume", "create", *VOLUME_NAMES, "--kind", "block", "--size", "64M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    with contextlib.ExitStack() as stack:
        for name in VOLUME_NAMES:
            stack.enter_context(BlockWriter(gateway, name))
        yield cluster
    cluster.run("verify")


def list_roles(cluster):
    return {(volume["name"], role): volume[role] for volume in cluster.scan()["volumes"] for role in ROLES}


def list_moves(cluster):
    return cluster.run_json("move", "list")["moves"]


def count_rack_copies(cluster):
    return sum(node in RACK_NODES and role != "witness" for (_, role), node in list_roles(cluster).items())


def start_slow_drain(cluster):
    """Returns the command's process once every move has started."""
    copy_count = count_rack_copies(cluster)
    drain = cluster.spawn("drain", "--rack", "r0", "--rate-limit", "64K")
    wait_until(lambda: len(list_moves(cluster)) == copy_count, "the moves to start")
    return drain


def erase_rack(cluster):
    assert not RACK_NODES & set(list_roles(cluster).values())
    for name in RACK_NODES:
        cluster.kill(name)
        cluster.erase(name)
    assert all(len(volume["complete_copies"]) == 2 and volume["witness_confirmed"]
               for volume in cluster.scan()["volumes"])


def test_drain_does_what_its_dry_run_plans(loaded_cluster):
    roles = list_roles(loaded_cluster)
    plan = loaded_cluster.run_json("drain", "--rack", "r0", "--dry-run")
    assert len(plan["actions"]) == sum(node in RACK_NODES for node in roles.values())
    assert list_roles(loaded_cluster) == roles
    assert loaded_cluster.run_json("status")["node_counts"] == {"active": 8}
    expected_bytes = pytest.approx(count_rack_copies(loaded_cluster) * (4 << 20), rel=0.001)  # Keys vary with writes.
    assert plan["total_bytes"] == expected_bytes
    text = loaded_cluster.run("drain", "--rack", "r0", "--dry-run", "--link-rate", "8mbit").stdout.splitlines()
    assert text[0].startswith("Dry run: ") and text[2].startswith("Expected time: ") and len(text) <= 16
    slow_plan = loaded_cluster.run_json("drain", "--rack", "r0", "--dry-run", "--link-rate", "8mbit")
    assert plan["total_bytes"] / 6e6 < slow_plan["expected_seconds"] < plan["total_bytes"] / 1e6
    assert loaded_cluster.run_json("drain", "--rack", "r0")["moved_bytes"] == expected_bytes
    for action in plan["actions"]:
        assert action["to"] in (None, *loaded_cluster.get_volume(action["name"])["complete_copies"])
    assert loaded_cluster.run_json("drain", "--rack", "r0")["volume_count"] == 0
    wait_until(lambda: loaded_cluster.run_json("status")["node_counts"] == {"active": 6, "drained": 2})
    erase_rack(loaded_cluster)


@pytest.mark.root
def test_drain_of_a_dead_node_reports_the_backfill(create_cluster):
    cluster = create_cluster(4, link_rate="1gbit")
    cluster.run("node", "cordon", "n3")
    cluster.create_volume("disk", size="64M", owner="n0", mirror="n1")
    client = connect_nbd(cluster.start_gateway("nbd"), "disk")
    for offset in range(0, 32 << 20, 256 << 10):
        client.pwrite(os.urandom(256 << 10), offset)
    cluster.run("cluster", "throttle", "n2", "50mbit")
    cluster.run("node", "uncordon", "n3")
    cluster.kill("n0")
    cluster.run("verb", "failover", "disk", "--node", "n1", "--generation", 1)
    wait_until(lambda: re.search(r"mirror n2 is incomplete, with \d+% of the data", cluster.run("status").stdout))
    assert 0 < cluster.run_json("drain", "--node", "n0")["moved_bytes"] < 33 << 20


def test_orchestrators_adopt_moves_of_killed_drain_and_killed_orchestrator(loaded_cluster):
    cluster = loaded_cluster
    cluster.start("orchestrator")
    start_slow_drain(cluster).kill()
    move_ids = {move["id"] for move in list_moves(cluster)}
    cluster.restart("orchestrator")
    second_orchestrator = cluster.spawn("orchestrator", "run")
    cluster.run("drain", "--rack", "r0", "--resume", "--rate-limit", "0")
    wait_until(lambda: not RACK_NODES & set(list_roles(cluster).values()), "the rack to be empty")
    assert second_orchestrator.poll() is None
    histories = [cluster.run_json("volume", "history", name)["history"] for name in VOLUME_NAMES]
    assert {entry["move_id"] for history in histories for entry in history} == {None, *move_ids}
    cluster.run("drain", "--rack", "r0")
    erase_rack(cluster)


def test_second_drain_joins_the_first(loaded_cluster):
    first = start_slow_drain(loaded_cluster)
    loaded_cluster.run("drain", "--rack", "r0", "--rate-limit", "0")
    assert first.wait(timeout=60) == 0
    erase_rack(loaded_cluster)


def test_drain_is_paused_and_cancelled(loaded_cluster):
    cluster = loaded_cluster
    copy_count = count_rack_copies(cluster)
    drain = start_slow_drain(cluster)
    cluster.run("drain", "--rack", "r0", "--pause")
    assert "2 drain_paused: n0,n4" in cluster.run("status").stdout
    assert any("is blocked: the drain of n" in line for line in drain.stderr)
    cluster.run("drain", "--rack", "r1", "--cancel", expected_status=3)
    assert cluster.run_json("drain", "--rack", "r0", "--cancel") == {"aborted_move_count": copy_count}
    assert "cancelled" in drain.communicate(timeout=60)[1] and drain.returncode == 1
    assert (list_moves(cluster), count_rack_copies(cluster)) == ([], copy_count)
    assert cluster.run_json("status")["node_counts"] == {"active": 8}
    cluster.run("drain", "--rack", "r0", "--resume", expected_status=3)


def test_pause_and_resume_fail_for_an_unreachable_node(create_cluster):
    cluster = create_cluster(8, racks=4)
    cluster.run("drain", "--rack", "r0")
    cluster.kill("n4")
    for option in ("--pause", "--resume"):
        assert "not confirmed on n4" in cluster.run("drain", "--rack", "r0", option, expected_status=1).stderr


def test_drain_empties_rack_with_frozen_node(loaded_cluster):
    loaded_cluster.pause("n4")
    loaded_cluster.run("drain", "--rack", "r0")
    erase_rack(loaded_cluster)


def test_rebalance_refills_drained_rack(loaded_cluster):
    cluster = loaded_cluster
    cluster.run("drain", "--rack", "r0")
    cluster.run("node", "uncordon", "--rack", "r0")
    assert cluster.run_json("rebalance", "--dry-run")["total_bytes"] > 0 == count_rack_copies(cluster)
    assert "no move of a rebalance" in cluster.run("rebalance", "--cancel", expected_status=3).stderr
    cluster.run("rebalance", "--rate-limit", "1G")
    assert {node["owner_count"] + node["mirror_count"] for node in cluster.run_json("node", "list")["nodes"]} == {3}
    assert cluster.run_json("rebalance", "--dry-run")["actions"] == []


def test_rolling_restart_shows_tenants_no_error_and_restores_roles(loaded_cluster):
    cluster = loaded_cluster
    cluster.start("orchestrator")
    roles = list_roles(cluster)
    for name in (f"n{index}" for index in range(8)):
        node = cluster.run_json("node", "maintenance", name)["nodes"][0]
        assert (node["state"], node["owner_count"], node["mirror_count"]) == ("maintenance", 0, 0)
        if node["allocated_bytes"] > 0:
            wait_until(lambda: f"during the maintenance of {name}" in cluster.run("status").stdout)
        cluster.run("cluster", "stop", name)
        cluster.start(name)
        cluster.run("node", "maintenance", name, "--end")
        received_bytes = cluster.run_json("node", "list")["nodes"][int(name[1:])]["transfer_bytes_received"]
        assert received_bytes < node["allocated_bytes"] or node["allocated_bytes"] == 0
    assert list_roles(cluster) == roles


def test_blocked_drain_names_the_cause(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("disk", owner="n0")
    result = cluster.run_json("drain", "--node", "n0", expected_status=1)
    assert result["blocked"] == [{"name": "disk", "cause": "it needs three reachable, uncordoned nodes"}]
    assert "r9" in cluster.run("drain", "--rack", "r9", expected_status=3).stderr
    cluster.run("drain", expected_status=2)


def test_full_node_is_relieved_by_rebalance(create_cluster):
    cluster = create_cluster(6, racks=3, arguments=["--capacity", "512M"])
    names = VOLUME_NAMES[:6]
    for index, name in enumerate(names):
        cluster.create_volume(name, size="1G", owner="n0", mirror=("n1", "n2", "n4")[index % 3])
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    handles = [connect_nbd(gateway, name) for name in names]
    data = os.urandom(4 << 20)
    with pytest.raises(nbd.Error, match="No space"):
        for offset in range(0, 512 << 20, len(data)):
            for handle in handles:
                handle.pwrite(data, offset)
    assert cluster.run_json("status")["fullest_nodes"][0]["name"] == "n0"
    cluster.run("rebalance")
    wait_until(lambda: cluster.run_json("node", "list")["nodes"][0]["free_bytes"] > 64 << 20, "free space on n0")
    for handle in handles:
        handle.pwrite(data, 900 << 20)
        assert handle.pread(len(data), 0) == data


def test_s3_new_orchestrator_adopts_every_move_in_flight():
    """The benchmark exits with status 1 if a scan finds no single owner, or if a move is lost or repeated."""
    options = ["--fhv", BINARY, "--nodes", "20", "--racks", "5", "--volumes", "300", "--moves", "20"]
    report = json.loads(subprocess.check_output([REPOSITORY / "bench/fleet", *options]))
    assert report["moves_in_flight"] == 20
    assert report["sent_bytes_per_moved_byte"] <= 1.1


@pytest.mark.root
def test_move_command_ends_when_the_move_to_a_dead_node_is_aborted(create_cluster):
    cluster = create_cluster(4, link_rate="1gbit")
    cluster.run("node", "cordon", "n3")
    cluster.create_volume("disk", size="64M", owner="n0", mirror="n1")
    cluster.run("node", "uncordon", "n3")
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(os.urandom(16 << 20), 0)
    cluster.run("cluster", "throttle", "n3", "1mbit")
    command = cluster.spawn("move", "disk", "--to", "n3")
    wait_until(lambda: any(move["copied_bytes"] > 0 for move in list_moves(cluster)), "the copy to start")
    cluster.kill("n3")
    assert any("Connection refused" in line for line in command.stderr)
    cluster.run("verb", "abort", "disk", "--node", "n0", "--generation", 1)
    assert "was aborted" in command.communicate(timeout=60)[1] and command.returncode == 1


@pytest.mark.root
def test_maintenance_command_ends_when_its_node_dies(create_cluster):
    cluster = create_cluster(3, link_rate="1gbit")
    cluster.create_volume("disk", size="64M", owner="n0", mirror="n1")
    cluster.run("node", "maintenance", "n0")
    connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk").pwrite(os.urandom(16 << 20), 0)
    cluster.run("cluster", "throttle", "n0", "1mbit")
    command = cluster.spawn("node", "maintenance", "n0", "--end")
    assert "waiting for 1 volume" in command.stderr.readline()
    cluster.kill("n0")
    assert "has not answered" in command.communicate(timeout=60)[1] and command.returncode == 1


def test_rebalance_fails_if_no_node_answers(cluster):
    cluster.run("cluster", "down")
    assert "no node answered" in cluster.run("rebalance", expected_status=1).stderr
    assert cluster.run_json("rebalance", "--dry-run", expected_status=1)["unreachable"] == ["n0", "n1", "n2", "n3"]
