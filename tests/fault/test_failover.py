"""Partitions, freezes and returning nodes, under recorded load. Initially n0 is owner, n1 mirror and n2 witness."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fault_suite.history import EMPTY, OK
from fault_suite.machines import CLIENTS, Machines, start_orchestrator
from fault_suite.workload import KINDS, RECOVERY_TIMEOUT_SECONDS, Workload, list_volume_specs

pytestmark = pytest.mark.root
FAULT_SECONDS = 3


def send_failovers(workload, *node_names):
    processes = [workload.cluster.spawn("verb", "failover", name, "--node", node_name, "--generation",
                                        workload.volumes[name]["generation"])
                 for name in workload.clients for node_name in node_names]
    return [process.wait() for process in processes]


def assert_promises_without(machines, workload, node_name):
    """Also reads every key while `node_name` is dead, so that the other copy must hold all the data."""
    workload.wait_until_healthy()
    machines.kill(node_name)
    for name in workload.clients:
        workload.read_volume(name)
    machines.start(node_name)
    workload.assert_promises()


@pytest.mark.parametrize("kind", KINDS)
def test_deposed_owner_serves_no_read(create_machines, kind):
    """Without a mount, n0 gets no write, not even a session renewal, so only the read can reveal its replacement.

    With a mount, this checks that the kernel's cache does not answer either.
    """
    machines, workload = create_machines(kinds=[kind])
    readers = [clients[0] for clients in [*workload.clients.values(), *workload.nfs_tenants.values()]]
    assert all(reader.read("0").outcome == OK for reader in readers)
    workload.wait_until_healthy()
    machines.isolate("n0")
    send_failovers(workload, "n1")
    for volume in workload.volumes.values():
        [new_client] = workload.create_clients(volume, ["121s"])
        assert new_client.write("0").outcome == OK
    machines.partition(["n0", CLIENTS], ["n1", "n2", "n3"], replaces_others=True)
    with ThreadPoolExecutor() as executor:
        reads = [executor.submit(reader.read, "0") for reader in readers]
        time.sleep(FAULT_SECONDS)
        served_reads = [read.result() for read in reads if read.done() and read.result().outcome == OK]
        machines.heal()
    assert not served_reads
    workload.assert_promises()


def test_mirror_replaces_an_owner_that_reaches_only_its_clients(create_machines):
    """A scan makes n0 seal itself while no request is in progress, so its clients get refusals rather than timeouts."""
    machines, workload = create_machines(kinds=["block", "bucket"])
    machines.partition(["n0"], ["n1", "n2", "n3"])
    workload.scan_volumes()
    time.sleep(FAULT_SECONDS)
    assert all(clients[1].write("0").outcome == OK for clients in workload.clients.values())
    machines.heal()
    workload.assert_promises()


def test_both_copies_fail_over_at_once(create_machines):
    machines, workload = create_machines()
    with workload:
        machines.partition(["n0"], ["n1"])
        send_failovers(workload, "n0", "n1")
        workload.wait_for_progress()
        machines.heal()
    workload.assert_promises()


def test_fenced_owner_recruits_no_mirror(create_machines):
    machines, workload = create_machines()
    with workload:
        machines.freeze("n0")
        workload.wait_for_progress()
        machines.resume("n0")
        workload.wait_until_healthy()
    for name in workload.clients:
        history = workload.cluster.run_json("volume", "history", name)["history"]
        assert all({entry["owner"], entry["mirror"], entry["witness"]} == {"n0", "n1", "n2"} for entry in history)
    workload.assert_promises()


def test_one_copy_acknowledges_nothing(create_machines):
    machines, workload = create_machines()
    with workload:
        machines.kill("n1", "n2", "n3")
        start = time.monotonic()
        time.sleep(FAULT_SECONDS)
        machines.kill("n0")
        machines.start("n1")
        time.sleep(FAULT_SECONDS)
        end = time.monotonic()
        machines.start("n0", "n2", "n3")
        workload.wait_for_progress()
    assert not [operation for operation in workload.history.operations
                if operation.outcome == OK and start < operation.start and operation.end < end]
    workload.assert_promises()


@pytest.mark.parametrize("sender, receiver", [("n0", "n1"), ("n1", "n0")])
def test_unacknowledged_writes_settle_through_two_failovers(create_machines, sender, receiver):
    machines, workload = create_machines(disk_names=["n0", "n1"])
    with workload:
        machines.drop_packets([sender], [receiver, "n2"])
        time.sleep(0.5)
        machines.cut_power("n0", "n1")
        machines.restore_power("n0", "n1")
        workload.wait_for_progress()
        for name in ("n0", "n1"):
            workload.wait_until_healthy()
            machines.kill(name)
            workload.wait_for_progress()
            machines.start(name)
    assert_promises_without(machines, workload, "n0")


def test_returning_mirror_learns_overwrites_and_deletions(create_machines):
    machines, workload = create_machines(arguments=["--backfill-grace", "1h"])
    machines.isolate("n1")
    for _, client in workload.clients.values():
        for key in workload.keys[:16]:
            assert client.write(key, EMPTY if int(key) % 3 == 0 else None).outcome == OK
    machines.cluster.run("cluster", "stop", "n1")
    machines.heal()
    machines.start("n1")
    assert_promises_without(machines, workload, "n0")


@pytest.mark.parametrize("owner_returns_empty", [False, True])
def test_old_mirror_is_merged_with_the_new_one_after_the_owner_is_lost(create_machines, owner_returns_empty):
    """R12: n1 has the data up to its freeze, n2 only the later writes, and n0 loses its disk."""
    machines, workload = create_machines(disk_names=["n0"], arguments=["--backfill-grace", "1h"])
    with workload:
        machines.freeze("n1")
        for _ in range(10):
            workload.wait_for_progress()
        assert all(volume["complete_copies"] == ["n0"] for volume in workload.scan_volumes().values())
        machines.kill("n0")
        machines.disks["n0"].erase()
        time.sleep(FAULT_SECONDS)  # The incomplete n2 alone must serve nothing.
        if owner_returns_empty:
            machines.start("n0")
        machines.resume("n1")
        workload.wait_for_progress()
    start_orchestrator(machines.cluster, "--grace", "1s")
    workload.assert_promises()


def test_survivor_continues_after_two_members_are_retired(create_machines):
    machines, workload = create_machines(disk_names=["n0", "n2"])
    with workload:
        machines.kill("n0", "n2")
        assert all(volume["state"] == "unknown" for volume in workload.scan_volumes().values())
        machines.cluster.run("node", "retire", "n0", "n2", "--powered-off", "--not-deleted")
        for name in ("n0", "n2"):
            machines.disks[name].erase()
        machines.start("n0", "n2")
        start_orchestrator(machines.cluster)
        workload.wait_for_progress()
    workload.assert_promises()


def test_retired_node_that_restarts_with_its_disk_counts_as_unresponsive(create_machines):
    machines, workload = create_machines()
    machines.kill("n2")
    machines.cluster.run("node", "retire", "n2")
    machines.start("n2")
    assert machines.cluster.scan()["unreachable"] == ["n2"]
    assert not any(volume["witness_confirmed"] for volume in workload.scan_volumes().values())
    start_orchestrator(machines.cluster)
    workload.assert_promises()
    assert {volume["witness"] for volume in workload.volumes.values()} == {"n3"}


def test_unresponsive_rack_causes_no_repair_storm(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 9, racks=3, arguments=["--backfill-grace", "1h"])
    workload = Workload(cluster, list_volume_specs(9), key_count=128, interval=0.2, retry_timeouts=["120s"])
    start_orchestrator(cluster, "--grace", "1h")
    with workload:
        machines.isolate("n0", "n3", "n6")
        workload.wait_for_progress()
        time.sleep(3 * FAULT_SECONDS)
        machines.heal()
        workload.wait_until_healthy()
    sent_bytes = sum(node["transfer_bytes_sent"] for node in cluster.run_json("node", "list")["nodes"])
    # The rack holds a third of the copies, which is two thirds of these bytes.
    assert sent_bytes < sum(volume["allocated_bytes"] for volume in workload.volumes.values()) / 3
    workload.assert_promises()


@pytest.mark.parametrize("step, node_name", [("release", "n0"), ("fence", "n1"), ("commit", "n0"), ("activate", "n3")])
@pytest.mark.parametrize("fault", ["partition", "power_loss", "empty_disk"])
def test_fault_just_after_a_step_of_the_commit(create_machines, fault, step, node_name):
    """The node that completed `step` never gets its next message through, or loses what it did not sync, or all."""
    machines, workload = create_machines(kinds=["block"], disk_names=[node_name], arguments=["--backfill-grace", "1s"])
    cluster = machines.cluster
    with workload:
        cluster.set_breakpoint(node_name, step)
        cluster.spawn("move", "volume-0", "--from", "n0", "--to", "n3")
        cluster.wait_for_breakpoint(node_name)
        if fault == "partition":
            machines.isolate(node_name)
            machines.resume(node_name)
        else:
            machines.cut_power(node_name)
        workload.wait_for_progress()
        if fault == "partition":
            machines.heal()
        else:
            if fault == "empty_disk":
                machines.disks[node_name].erase()
            machines.restore_power(node_name)
        start_orchestrator(cluster)
        workload.wait_until_healthy()
    workload.assert_promises()


def move_volumes(workload, source, destination):
    """Repeats a move that a failover or an unfinished cleanup refuses."""
    def list_unmoved():
        names = [name for name, volume in workload.scan_volumes().items()
                 if destination not in volume["complete_copies"] or source in (volume["owner"], volume["mirror"])]
        for move in [workload.cluster.spawn("move", name, "--from", source, "--to", destination) for name in names]:
            move.wait(RECOVERY_TIMEOUT_SECONDS)
        return names

    workload.wait_for_volumes(list_unmoved, f"the moves from {source} to {destination}")


def test_delayed_cleanup_spares_a_copy_that_moved_back(create_machines):
    machines, workload = create_machines(kinds=["block"])
    with workload:
        machines.cluster.set_breakpoint("n0", "commit")
        machines.cluster.spawn("move", "volume-0", "--from", "n0", "--to", "n3")
        machines.cluster.wait_for_breakpoint("n0")
        workload.wait_for_progress()
        # The move back waits in n0's sockets, and so competes with the cleanup that n0 starts when it wakes.
        machines.cluster.spawn("move", "volume-0", "--from", "n3", "--to", "n0")
        time.sleep(0.5)
        machines.resume("n0")
        for source, destination in [("n3", "n0"), ("n0", "n3")] * 3 + [("n3", "n0")]:
            move_volumes(workload, source, destination)
    assert_promises_without(machines, workload, "n1")


def test_slow_move_converges_under_faster_writes(create_machines):
    """The tenants overwrite parts of blocks before and after the cursor, faster than the destination's link."""
    machines, workload = create_machines(key_count=128)
    machines.throttle(["n3"], "8mbit")
    workload.interval = 0
    with workload:
        move_volumes(workload, "n1", "n3")
    machines.throttle(["n3"], "10gbit")
    assert_promises_without(machines, workload, "n0")


def test_move_pulls_from_a_mirror_in_backfill(create_machines):
    """n3 takes the addresses that n2 has filled from n2, while the tenants overwrite them."""
    machines, workload = create_machines(key_count=128)
    machines.throttle(["n2"], "30mbit")
    workload.interval = 0.05
    with workload:
        machines.kill("n1")
        workload.wait_for_progress()
        machines.cluster.run("node", "retire", "n1", "--powered-off")
        start_orchestrator(machines.cluster)
        move_volumes(workload, "n0", "n3")
    machines.throttle(["n2"], "10gbit")
    assert_promises_without(machines, workload, "n2")
