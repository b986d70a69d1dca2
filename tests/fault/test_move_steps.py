"""Kills each party of a move at each durable step, while a tenant writes and checks its data (P1, P3, P4)."""

import re
import time

import pytest

from harness import REPOSITORY, wait_until
from harness.block_writer import BlockWriter, connect_nbd
from harness.sharded_tree import OFFLOAD_STEPS
from harness.splitting_bucket import SLICE_STEPS

ABANDONED_MOVE_SECONDS = 61  # Just over the owner's kAbandonedMoveAge.
# In protocol order, with the party that performs each step.
STEPS = {
    "admit": "destination",
    "seed": "destination",
    "detach": "owner",
    "prepare": "destination",
    "release": "owner",
    "fence": "mirror",
    "commit": "owner",
    "mirror_activate": "new_mirror",
    "activate": "new_owner",
    "cleanup": "source",
}
COMMITTED_STEPS = list(STEPS)[list(STEPS).index("fence"):]
INITIAL_PARTIES = {"owner": "n0", "mirror": "n1", "witness": "n2", "destination": "n3"}
PARTIES = {
    "owner": {**INITIAL_PARTIES, "source": "n0", "other_copy": "n1", "new_owner": "n3", "new_mirror": "n1"},
    "mirror": {**INITIAL_PARTIES, "source": "n1", "other_copy": "n0", "new_owner": "n0", "new_mirror": "n3"},
}


def test_every_step_of_the_node_is_listed():
    sources = "".join(path.read_text() for path in (REPOSITORY / "src/node").rglob("*.cpp"))
    assert set(re.findall(r'observe_step\("(\w+)"\)', sources)) == {*STEPS, *SLICE_STEPS, *OFFLOAD_STEPS}


def create_disk(cluster):
    cluster.run("node", "cordon", "n3")
    assert cluster.create_volume("disk", owner="n0", mirror="n1")["witness"] == "n2"
    cluster.run("node", "uncordon", "n3")


def create_writer(cluster):
    create_disk(cluster)
    return BlockWriter(cluster.start_gateway("nbd", "--retry-timeout", "120s"), "disk")


def wait_for_copies(cluster, *expected_sets):
    """Waits until the copies are on one of `expected_sets`. Every scan must show at most one authoritative copy."""
    volume = None

    def check_copies():
        nonlocal volume
        volume = cluster.get_volume("disk")
        assert len(volume["authoritative"]) <= 1, volume
        copies = {volume["owner"], volume["mirror"]}
        return (volume["state"] == "attached" and volume["move"] is None and copies in expected_sets
                and volume["authoritative"] == [volume["owner"]] and set(volume["complete_copies"]) == copies)

    try:
        wait_until(check_copies, f"copies on one of {expected_sets}")
    finally:
        print(volume, cluster.run("volume", "history", "disk", expected_status=None).stdout)
    return volume


def has_completed_move(cluster):
    history = cluster.run_json("volume", "history", "disk")["history"]
    return any(entry["cause"] == "move" and "n3" in (entry["owner"], entry["mirror"]) for entry in history)


@pytest.mark.parametrize("restart", ["at_once", "after_failover"])
@pytest.mark.parametrize("victim", ["source", "destination", "other_copy"])
@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("moved_role", PARTIES)
def test_node_is_killed(cluster, moved_role, step, victim, restart):
    parties = PARTIES[moved_role]
    stopped_node, killed_node = parties[STEPS[step]], parties[victim]
    with create_writer(cluster) as writer:
        cluster.set_breakpoint(stopped_node, step)
        move = cluster.spawn("move", "disk", "--from", parties["source"], "--to", "n3")
        cluster.wait_for_breakpoint(stopped_node)
        cluster.kill(killed_node)
        if stopped_node != killed_node:
            cluster.resume(stopped_node)
        if restart == "after_failover":
            writer.wait_for_progress()
        cluster.start(killed_node)

        _, move_errors = move.communicate(timeout=120)
        wait_for_copies(cluster, {"n0", "n1"}, {parties["other_copy"], "n3"})
        is_done = has_completed_move(cluster)
        assert is_done or step not in COMMITTED_STEPS
        assert is_done or move.returncode != 0
        assert move.returncode in (0, 1), move_errors
    cluster.run("verify")


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("moved_role", PARTIES)
def test_orchestrator_is_killed(cluster, moved_role, step):
    parties = PARTIES[moved_role]
    stopped_node = parties[STEPS[step]]
    with create_writer(cluster) as writer:
        cluster.run("node", "cordon", "n2")  # The witness would be as good a destination as n3.
        cluster.start("orchestrator")
        cluster.set_breakpoint(stopped_node, step)
        drain = cluster.spawn("drain", "--node", parties["source"])
        cluster.wait_for_breakpoint(stopped_node)
        drain.kill()
        cluster.kill("orchestrator")
        cluster.resume(stopped_node)
        writer.wait_for_progress()
        cluster.start("orchestrator")
        volume = wait_for_copies(cluster, {parties["other_copy"], "n3"})
        assert volume["witness"] == "n2"
    cluster.run("verify")


def start_offline_move(cluster, destination):
    """Returns the command's process once the volume is detached, with the destination stopped in its seed."""
    cluster.set_breakpoint(destination, "seed")
    move = cluster.spawn("move", "disk", "--from", "n1", "--to", destination, "--offline")
    cluster.wait_for_breakpoint(destination)
    wait_until(lambda: cluster.get_volume("disk")["state"] == "detached", "the detach")
    return move


def test_offline_move_attaches_after_a_failover_ends_it(create_cluster):
    """The failover makes the destination the mirror, so the move cannot continue."""
    cluster = create_cluster(3)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    move = start_offline_move(cluster, "n2")
    cluster.kill("n0")
    cluster.resume("n2")
    cluster.run("verb", "failover", "disk", "--node", "n1", "--generation", 1, expected_status=None)
    move.wait(60)

    def find_settled_volume():
        volume = cluster.get_volume("disk")
        return volume["authoritative"] == ["n1"] and not volume["move"] and volume

    assert wait_until(find_settled_volume, "the end of the move")["state"] != "detached"


def create_written_disk(cluster):
    create_disk(cluster)
    # The handoff of an empty volume starts before the breakpoint.
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(b"x" * 4096, 0)


def test_offline_move_attaches_after_its_owner_and_destination_die(create_cluster):
    """The restarted owner has no move to abort."""
    cluster = create_cluster(4)
    create_written_disk(cluster)
    move = start_offline_move(cluster, "n3")
    cluster.kill("n3")
    cluster.kill("n0")
    cluster.start("n0")
    wait_until(lambda: cluster.get_volume("disk")["state"] == "attached", "the rollback", 90)
    move.wait(60)


def test_aborted_offline_move_keeps_an_earlier_detach(create_cluster):
    cluster = create_cluster(4)
    create_written_disk(cluster)
    cluster.run("verb", "detach", "disk", "--node", "n0", "--generation", 1)
    move = start_offline_move(cluster, "n3")
    cluster.run("verb", "abort", "disk", "--node", "n0", "--generation", 1)
    cluster.resume("n3")
    move.wait(60)
    assert cluster.get_volume("disk")["state"] == "detached"


def test_offline_move_that_replaces_an_abandoned_one_stays_detached(create_cluster):
    cluster = create_cluster(4)
    create_written_disk(cluster)
    start_offline_move(cluster, "n3")
    cluster.kill("n3")
    time.sleep(ABANDONED_MOVE_SECONDS)
    move = start_offline_move(cluster, "n2")
    cluster.run("volume", "resize", "disk", "--size", "1G")
    wait_until(lambda: cluster.get_volume("disk")["state"] == "detached", "the detached successor")
    cluster.resume("n2")
    assert move.wait(60) == 0
    assert cluster.wait_until_healthy("disk")["mirror"] == "n2"
