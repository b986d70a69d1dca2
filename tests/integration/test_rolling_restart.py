"""`fhv node restart` restarts a fleet under load, and stops when a step fails or a volume is at risk."""

import shlex

import pytest

from harness import BINARY
from harness.block_writer import BlockWriter


def make_command(cluster, between=""):
    """Returns a command that also appends its rack and nodes to the file `restarts`. `between` runs after the stop."""
    fhv = shlex.quote(str(cluster.binary))
    return (f'echo "$FHV_RACK $FHV_NODES" >>{cluster.root}/restarts; for node in $FHV_NODES; do '
            f'{fhv} cluster stop $node && {{ {between or ":"}; }} && {fhv} cluster start $node || exit 7; done')


def read_restarts(cluster):
    path = cluster.root / "restarts"
    return [tuple(line.split()) for line in path.read_text().splitlines()] if path.exists() else []


def list_states(cluster):
    return [node["state"] for node in cluster.run_json("node", "list")["nodes"]]


def list_members(cluster):
    return [(volume["owner"], volume["mirror"]) for volume in cluster.scan()["volumes"]]


@pytest.mark.parametrize("rack_count", [3, 2])
def test_writers_see_no_error_and_every_role_returns(create_cluster, rack_count):
    """In two racks, each holds two members of some volumes, so it is restarted host by host."""
    cluster = create_cluster(6, racks=rack_count, orchestrator=True)
    cluster.run("volume", "create", *(f"disk{index}" for index in range(12)), "--kind", "block", "--size", "4M")
    members = list_members(cluster)
    pids = {node["pid"] for node in cluster.run_json("cluster", "ps")["nodes"]}
    with BlockWriter(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk0") as writer:
        document = cluster.run_json("node", "restart", "--command", make_command(cluster), timeout=300)
        writer.wait_for_progress()
    assert sorted(document["restarted"]) == [f"n{index}" for index in range(6)]
    racks = [rack for rack, _ in read_restarts(cluster)]
    assert racks == sorted(racks) and len(racks) == 6
    assert not pids & {node["pid"] for node in cluster.run_json("cluster", "ps")["nodes"]}
    assert list_states(cluster) == ["active"] * 6 and list_members(cluster) == members

    version = cluster.run("--version").stdout.split()[1]
    assert cluster.run_json("node", "restart", "--command", "false", "--to-version", version)["restarted"] == []


@pytest.mark.parametrize("failure, expected_text", [
    ("exit", "status 3"), ("no restart", "has not restarted"), ("wrong version", "not 9.9"), ("no return", "n0")])
def test_failed_step_stops_at_its_rack_and_a_repetition_continues(cluster, failure, expected_text):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    options = {"exit": ["--command", "exit 3"], "no restart": ["--command", "true"],
               "wrong version": ["--command", make_command(cluster), "--to-version", "9.9"],
               "no return": ["--command", make_command(cluster, "exit 0")]}[failure]
    error = cluster.run_json("node", "restart", *options, "--timeout", "10s", expected_status=1)
    assert expected_text in error["message"] and "rack r0" in error["message"] and error["restarted"] == []
    assert list_states(cluster)[1:] == ["active"] * 3 and {rack for rack, _ in read_restarts(cluster)} <= {"r0"}
    cluster.start_all()
    assert cluster.run_json("node", "restart", "--command", make_command(cluster))["restarted"] == [
        "n0", "n1", "n2", "n3"]
    assert list_states(cluster) == ["active"] * 4


def test_empty_data_directory_stops_the_restart(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    command = make_command(cluster, f"rm -r {cluster.directory}/data/$node")
    assert "empty data directory" in cluster.run("node", "restart", "--command", command, expected_status=1).stderr
    assert read_restarts(cluster) == [("r0", "n0")]


def test_volume_at_risk_keeps_every_node_running_and_an_unused_dead_node_is_skipped(cluster):
    witness = cluster.create_volume("disk", owner="n0", mirror="n1")["witness"]
    cluster.kill(witness)
    refusal = cluster.run("node", "restart", "--command", make_command(cluster), "--timeout", "1s", expected_status=3)
    assert "'disk'" in refusal.stderr and read_restarts(cluster) == []
    cluster.start(witness)
    [unused] = {"n2", "n3"} - {witness}
    cluster.kill(unused)
    document = cluster.run_json("node", "restart", "--command", make_command(cluster))
    assert (document["restarted"], document["unreachable"]) == (["n0", "n1", witness], [unused])


@pytest.mark.large
def test_upgrade_from_the_previous_release(create_cluster, previous_binary):
    cluster = create_cluster(6, racks=3, binary=previous_binary)
    cluster.create_volume("disk", size="4M")
    with BlockWriter(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk") as writer:
        cluster.binary = BINARY
        version = cluster.run("--version").stdout.split()[1]
        cluster.run("node", "restart", "--command", make_command(cluster), "--to-version", version)
        writer.wait_for_progress()
    assert {node["version"] for node in cluster.run_json("node", "list")["nodes"]} == {version}
