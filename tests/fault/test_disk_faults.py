"""Failing, full, old and corrupt disks, under recorded load. Initially n0 is owner, n1 mirror and n2 witness."""

import itertools
import os
import re
import time

import pytest

from fault_suite.history import OK, REFUSED
from fault_suite.machines import Machines, start_orchestrator
from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, Workload, list_volume_specs
from harness import wait_until

pytestmark = pytest.mark.root
DAMAGED_KEYS = ("3", "11", "19", "27")  # Those of 64 KiB, which every kind of volume stores in extents.
COMMIT_NOTICE_SECONDS = 1.5  # Until then the owner still contacts the mirror about its last write.


def test_all_nodes_lose_power_and_recover_without_an_operator(create_machines):
    names = ["n0", "n1", "n2", "n3"]
    machines, workload = create_machines(disk_names=names)
    with workload:
        for _ in range(3):
            machines.cut_power(*names)
            machines.restore_power(*names)
            workload.wait_for_progress()
    workload.assert_promises()


def test_power_loss_drops_unsynced_writes(create_machines):
    """Without this, the tests of power loss would be tests of SIGKILL."""
    machines, _ = create_machines(kinds=["block"], key_count=1, disk_names=["n3"])
    path = machines.disks["n3"].path / "unsynced"
    machines.freeze("n3")
    path.write_bytes(b"data")
    machines.cut_power("n3")
    machines.disks["n3"].remount()
    assert not path.exists() or path.read_bytes() != b"data"


@pytest.mark.parametrize("node_name", ["n0", "n1"])
def test_node_exits_after_a_failed_fsync(create_machines, node_name):
    machines, workload = create_machines(disk_names=[node_name])
    with workload:
        machines.disks[node_name].shut_down()
        workload.wait_for_progress()
        machines.wait_for_exit(node_name)
        machines.restore_power(node_name)
    workload.assert_promises()


def test_read_from_a_failed_disk_is_answered_by_the_other_copy(create_machines):
    machines, workload = create_machines(kinds=["block"], disk_names=["n0"])
    time.sleep(2)  # An idle store stops writing, so the read is the first to meet the failure.
    machines.disks["n0"].shut_down()
    read = workload.clients["volume-0"][1].read("3")
    assert read.outcome == OK, read
    machines.cluster.run("cluster", "stop", "n0")
    machines.restore_power("n0")
    start_orchestrator(machines.cluster)
    workload.assert_promises()


@pytest.mark.parametrize("node_name, other_copy", [("n0", "n1"), ("n1", "n0")])
def test_old_disk_does_not_roll_back_the_other_copy(create_machines, node_name, other_copy):
    machines, workload = create_machines(disk_names=[node_name])
    machines.kill(node_name)
    machines.disks[node_name].save_snapshot()
    machines.start(node_name)
    with workload:
        workload.wait_until_healthy()
        workload.wait_for_progress()
        machines.kill(node_name, other_copy)
        machines.disks[node_name].restore_snapshot()
        machines.start(node_name)
        time.sleep(3)  # The old disk and the witness are a majority.
        machines.start(other_copy)
        workload.wait_for_progress()
    workload.assert_promises()


def test_full_disk_refuses_writes_and_can_be_drained(create_machines):
    machines, workload = create_machines(disk_names=["n0"], disk_size=256 << 20)
    machines.disks["n0"].fill()
    for _, client in workload.clients.values():
        wait_until(lambda: client.write("3").outcome == REFUSED, f"no_space on {client.volume}", interval=0.01)
        assert client.read("3").outcome == OK
    machines.cluster.run("drain", "--node", "n0")
    with workload:
        workload.wait_for_progress()
    workload.assert_promises()


def find_stored_keys(machines, workload, node_name):
    """Maps each (volume, key) of DAMAGED_KEYS whose middle is stored intact to a segment file and an offset."""
    segments = machines.cluster.read_segments(node_name)
    locations = {}
    for write in workload.history.operations:
        if write.action == "write" and write.key in DAMAGED_KEYS:
            data = workload.clients[write.volume][0].encode(write.key, write.value)
            # A frame's trailer can split one of the two samples.
            locations[write.volume, write.key] = [(path, content.find(data[offset:offset + 16]))
                                                  for path, content in segments.items() for offset in (30_000, 30_100)]
    found = {key: [entry for entry in entries if entry[1] >= 0] for key, entries in locations.items()}
    return {key: entries for key, entries in found.items() if entries}


def flip_stored_bits(machines, workload, node_name, keys=DAMAGED_KEYS):
    locations = find_stored_keys(machines, workload, node_name)
    assert len(locations) == len(DAMAGED_KEYS) * len(workload.clients)
    for path, offset in itertools.chain(*(entries for (_, key), entries in locations.items() if key in keys)):
        with path.open("r+b") as segment:
            byte = os.pread(segment.fileno(), 1, offset)[0]
            os.pwrite(segment.fileno(), bytes([byte ^ 1]), offset)
            os.fsync(segment.fileno())


def wait_for_repair(machines, workload, node_name):
    expected_count = len(DAMAGED_KEYS) * len(workload.clients)
    wait_until(lambda: len(find_stored_keys(machines, workload, node_name)) == expected_count, "the repair", 120, 1)


def assert_repair(machines, workload, node_name, other_copy):
    """Waits until the damaged ranges are stored anew, and then makes that copy the only one."""
    wait_for_repair(machines, workload, node_name)
    machines.kill(other_copy)
    machines.disks[other_copy].erase()
    machines.start(other_copy)
    start_orchestrator(machines.cluster)
    workload.assert_promises()


def test_flipped_bits_are_repaired_on_read(create_machines):
    machines, workload = create_machines(disk_names=["n1"], arguments=["--scrub-period", "0"])
    flip_stored_bits(machines, workload, "n0")
    # The first client has not seen these keys, so no gateway cache answers for the node.
    assert all(clients[0].read(key).outcome == OK for clients in workload.clients.values() for key in DAMAGED_KEYS)
    assert_repair(machines, workload, "n0", "n1")


def test_damage_on_both_copies_fails_only_the_reads_that_cover_it(create_machines):
    machines, workload = create_machines(arguments=["--scrub-period", "0"])
    lost_key, owner_key, mirror_key, _ = DAMAGED_KEYS
    flip_stored_bits(machines, workload, "n0", [lost_key, owner_key])
    flip_stored_bits(machines, workload, "n1", [lost_key, mirror_key])
    for volume, (client, _) in workload.clients.items():
        generation = machines.cluster.get_volume(volume)["generation"]
        client.connect()
        with pytest.raises(client.error_types, match="Input/output error|InternalError"):
            client.read_bytes(lost_key)  # Not recorded, since the checker assumes one intact copy.
        assert all(client.read(key).outcome == OK for key in DAMAGED_KEYS if key != lost_key)
        assert machines.cluster.get_volume(volume)["generation"] == generation
        assert client.write(lost_key).outcome == OK
    wait_until(lambda: machines.cluster.run("verify", expected_status=None).returncode == 0, "the repair")
    workload.assert_promises()


@pytest.mark.parametrize("fault", ["drain", "failover"])
def test_sector_without_an_intact_copy_is_carried_along_as_lost(create_machines, fault):
    machines, workload = create_machines(arguments=["--scrub-period", "0"])
    cluster, lost_key = machines.cluster, DAMAGED_KEYS[0]
    for node_name in ("n0", "n1"):
        flip_stored_bits(machines, workload, node_name, [lost_key])
    workload.keys.remove(lost_key)  # The checker assumes one intact copy.
    for keys in workload.deletable_keys.values():
        keys[:] = [key for key in keys if key != lost_key]
    with workload:
        if fault == "failover":
            machines.kill("n1")
            machines.cluster.erase("n1")
            machines.start("n1")
            start_orchestrator(cluster)
        cluster.run("drain", "--node", "n0", timeout=RECOVERY_TIMEOUT_SECONDS)
        workload.wait_until_healthy()
    workload.assert_no_tenant_error()

    def count_lost_ranges():
        return len(re.findall(r"LOST on both copies .* bytes at offset \d+", cluster.run("status").stdout))

    wait_until(lambda: count_lost_ranges() == len(workload.clients), "the lost ranges in the status")
    for client, _ in workload.clients.values():
        client.connect()
        with pytest.raises(client.error_types, match="Input/output error|InternalError"):
            client.read_bytes(lost_key)
        assert client.write(lost_key).outcome == OK
    workload.keys.append(lost_key)
    wait_until(lambda: count_lost_ranges() == 0, "the end of the report")
    workload.assert_promises()


@pytest.mark.parametrize("node_name, other_copy", [("n0", "n1"), ("n1", "n0")])
def test_scrub_repairs_flipped_bits_that_nobody_reads(create_machines, node_name, other_copy):
    machines, workload = create_machines(disk_names=[other_copy], arguments=["--scrub-period", "2s"])
    flip_stored_bits(machines, workload, node_name)
    assert_repair(machines, workload, node_name, other_copy)


@pytest.mark.parametrize("node_name", ["n0", "n1"])
def test_damaged_log_is_not_taken_for_a_torn_tail(create_machines, node_name):
    machines, workload = create_machines()
    machines.kill("n0", "n1")
    flip_stored_bits(machines, workload, node_name)
    machines.start(node_name)
    time.sleep(3)
    machines.start("n1" if node_name == "n0" else "n0")
    workload.wait_until_healthy()
    assert all(clients[0].read(key).outcome == OK for clients in workload.clients.values() for key in DAMAGED_KEYS)

    # Recovery does not read what precedes the checkpoint, which a node first takes a second after its start. Only the
    # scrub finds damage there, and it repairs nothing but checksum failures, so it cannot hide a lost write.
    machines.kill(node_name)
    machines.cluster.start_all(len(machines.names), arguments=["--scrub-period", "2s"])
    wait_for_repair(machines, workload, node_name)
    # The kill can leave the bytes of a repair in a segment without their log record, and that wait counts them.
    wait_until(lambda: "is corrupt" not in machines.cluster.run("verify", expected_status=None).stdout, "the repair")
    workload.assert_promises()


@pytest.mark.parametrize("drained_name", ["n0", "n1", "n2"])
@pytest.mark.parametrize("old_name", ["n0", "n1"])
def test_idle_volume_is_drained_after_a_disk_that_predates_it(create_cluster, old_name, drained_name):
    """No client reports the member with the old disk, and it has no record that would make it ask."""
    cluster = create_cluster(None)
    machines = Machines(cluster, 4, disk_names=[old_name])
    machines.kill(old_name)
    machines.disks[old_name].save_snapshot()
    machines.start(old_name)
    cluster.run("node", "cordon", "n3")
    workload = Workload(cluster, list_volume_specs(1, owner="n0", mirror="n1"), key_count=4)
    cluster.run("node", "uncordon", "n3")
    time.sleep(COMMIT_NOTICE_SECONDS)
    machines.kill(old_name)
    machines.disks[old_name].restore_snapshot()
    machines.start(old_name)
    cluster.run("drain", "--node", drained_name, timeout=RECOVERY_TIMEOUT_SECONDS)
    workload.assert_promises()


def test_idle_volume_is_deleted_after_a_disk_that_predates_it(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 3, disk_names=["n0"])
    machines.kill("n0")
    machines.disks["n0"].save_snapshot()
    machines.start("n0")
    cluster.create_volume("disk", owner="n0", mirror="n1")
    machines.kill("n0")
    machines.disks["n0"].restore_snapshot()
    machines.start("n0")
    cluster.run("volume", "delete", "disk")
    assert cluster.run_json("scan")["volumes"] == []


def create_owner_with_residual_record(cluster, closes_client=False):
    """The idle volume's owner n0 returns with a disk from a generation in which it had no role."""
    machines = Machines(cluster, 5, disk_names=["n0"])
    cluster.run("node", "cordon", "n3", "n4")
    workload = Workload(cluster, list_volume_specs(1, owner="n0", mirror="n1"), key_count=4)
    if closes_client:
        workload.clients["volume-0"][-1].handle.shutdown()
    cluster.run("node", "uncordon", "n3", "n4")
    cluster.run("move", "volume-0", "--from", "n0", "--to", "n3")
    wait_until(lambda: cluster.run_json("node", "list")["nodes"][0]["allocated_bytes"] == 0, "the cleanup on n0")
    cluster.run("cluster", "stop", "n0")
    machines.disks["n0"].save_snapshot()
    machines.start("n0")
    cluster.run("move", "volume-0", "--from", "n3", "--to", "n0")
    time.sleep(COMMIT_NOTICE_SECONDS)
    machines.kill("n0")
    machines.disks["n0"].restore_snapshot()
    machines.start("n0")
    return workload


@pytest.mark.parametrize("drained_role", ["owner", "mirror", "witness"])
def test_idle_volume_is_drained_after_a_disk_that_predates_its_move(create_cluster, drained_role):
    cluster = create_cluster(None)
    workload = create_owner_with_residual_record(cluster)
    cluster.run("drain", "--node", cluster.get_volume("volume-0")[drained_role], timeout=RECOVERY_TIMEOUT_SECONDS)
    workload.assert_promises()


@pytest.mark.parametrize("command", ["volume delete volume-0", "volume resize volume-0 --size 2G",
                                     "move volume-0 --to n4"])
def test_command_succeeds_after_a_disk_that_predates_the_last_move(create_cluster, command):
    cluster = create_cluster(None)
    create_owner_with_residual_record(cluster, closes_client=True)
    cluster.run(*command.split())
