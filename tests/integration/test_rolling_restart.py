"""`fhv node restart` restarts a fleet under load, and stops when a step fails or a volume is at risk."""

import shlex
import signal
import subprocess
from pathlib import Path

import pytest

from harness import BINARY, wait_until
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


def make_hanging_command(cluster):
    """The command's grandchild ignores SIGTERM, has another process group, and stores its id in the file `pid`."""
    script = f"trap '' TERM; echo $$ >{cluster.root}/pid.new; mv {cluster.root}/pid.new {cluster.root}/pid; sleep 100"
    return f"timeout 100 sh -c {shlex.quote(script)}; {make_command(cluster)}"


def wait_for_hanging_command(cluster):
    wait_until((cluster.root / "pid").exists, "the start of the command")
    return int((cluster.root / "pid").read_text())


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.mark.parametrize("event", ["timeout", "end of the maintenance", "SIGKILL", "SIGSTOP", "frozen nodes"])
def test_command_does_not_outlast_its_restart(cluster, event):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    restart = cluster.spawn("node", "restart", "--command", make_hanging_command(cluster),
                            "--timeout", "10s" if event == "timeout" else "10m")
    pid = wait_for_hanging_command(cluster)
    if event == "end of the maintenance":
        cluster.run("node", "maintenance", "n0", "--end")
    elif event == "frozen nodes":
        for index in range(4):
            cluster.pause(f"n{index}")
    elif event != "timeout":
        restart.send_signal(getattr(signal, event))
    wait_until(lambda: not is_running(pid), "the end of the command", timeout=45)
    restart.send_signal(signal.SIGCONT)
    _, error = restart.communicate(timeout=60)
    assert read_restarts(cluster) == []
    expected_text = {"timeout": "not ended after 10 s", "end of the maintenance": "ended the maintenance of node n0",
                     "SIGKILL": "restarting", "SIGSTOP": "did not run", "frozen nodes": "no node has renewed"}[event]
    assert expected_text in error and restart.returncode == (-signal.SIGKILL if event == "SIGKILL" else 1)


def test_second_restart_waits_for_the_first(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    gate = cluster.root / "gate"
    first = cluster.spawn("node", "restart", "--command",
                          f"until [ -e {gate} ]; do sleep 0.1; done; {make_command(cluster)}")
    wait_until(lambda: list_states(cluster)[0] == "maintenance", "the first maintenance")
    command = f"echo second >>{cluster.root}/restarts; {make_command(cluster)}"
    refusal = cluster.run("node", "restart", "--command", command, "--timeout", "3s", expected_status=3)
    assert f"process {first.pid} " in refusal.stderr and read_restarts(cluster) == []
    second = cluster.spawn("node", "restart", "n0", "--command", command, stdout=subprocess.DEVNULL)
    assert "waiting for the lock" in second.stderr.readline()
    gate.touch()
    for restart in (first, second):
        assert restart.wait(120) == 0, restart.stderr.read()
    assert [line[-1] for line in read_restarts(cluster)] == ["n0", "n1", "n2", "n3", "second", "n0"]


def test_lock_of_a_killed_restart_expires(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    killed = cluster.spawn("node", "restart", "--command", make_hanging_command(cluster))
    pid = wait_for_hanging_command(cluster)
    killed.kill()
    assert cluster.run_json("node", "restart", "n0", "--command", make_command(cluster))["restarted"] == ["n0"]
    assert not is_running(pid)


def test_resumed_restart_goes_host_by_host(create_cluster):
    cluster = create_cluster(6, racks=3)
    cluster.create_volume("disk")
    cluster.run("node", "restart", "--rack", "r0", "--command", "false", expected_status=1)
    lock = cluster.root / "lock"
    command = f"mkdir {lock} || exit 8; sleep 1; {make_command(cluster)}; rmdir {lock}"
    assert len(cluster.run_json("node", "restart", "--rack", "r0", "--by-host", "--command", command)["restarted"]) == 2
    assert list_states(cluster) == ["active"] * 6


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
