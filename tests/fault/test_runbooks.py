"""The procedures of docs/runbooks/ and docs/reference/security.md, on volumes of each kind with recorded tenants."""

import json
import random
import re
import shlex
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from fault_suite.heavy_load import start_concurrent_tenants
from fault_suite.history import OK, REFUSED
from fault_suite.machines import Machines, start_orchestrator
from fault_suite.rack_drain import Rack
from fault_suite.workload import (Workload, is_redundant, list_volume_specs, repeat_until_acknowledged,
                                  repeat_until_success)
from harness import REPOSITORY, wait_until
from harness.block_writer import BlockWriter, connect_nbd
from harness.s3 import S3Endpoint

pytestmark = pytest.mark.root
# Longer than the interval of an owner's reports to its witness.
COMMIT_REPORT_SECONDS = 6


def run_runbook(cluster, page, heading, substitutes):
    """Runs the lines of that section of a runbook, and returns the output of each by its first three words.

    `substitutes` has a function for each other program than fhv, by the start of its line.
    """
    section = (REPOSITORY / "docs/runbooks" / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    outputs = {}
    for line in "".join(re.findall(r"(?s)```sh\n(.*?)```", section)).splitlines():
        words = shlex.split(line, comments=True)
        if words[0] == "fhv":
            outputs[" ".join(words[:3])] = cluster.run(*words[1:], cwd=cluster.root).stdout
        else:
            [substitute] = [function for start, function in substitutes.items() if line.startswith(start)]
            substitute()
    return outputs


@pytest.mark.parametrize("is_dead", [False, True])
def test_disk_is_replaced_under_load(create_cluster, is_dead):
    cluster = create_cluster(None)
    machines = Machines(cluster, 5)
    start_orchestrator(cluster)
    workload = Workload(cluster, list_volume_specs(9), retry_timeouts=("120s",))

    def get_node():
        return next(node for node in cluster.run_json("node", "list")["nodes"] if node["name"] == "n3")

    with workload:
        old_node = get_node()
        assert old_node["owner_count"] + old_node["mirror_count"] > 0
        if is_dead:
            machines.kill("n3")
        run_runbook(cluster, "drain.md", "Replace a disk", {
            "systemctl stop": lambda: is_dead or machines.kill("n3"), "umount": workload.wait_for_progress,
            "mkfs.ext4": lambda: cluster.erase("n3"), "systemctl start": lambda: machines.start("n3")})
        new_node = get_node()
        assert new_node["state"] == "active" and new_node["id"] != old_node["id"]
        assert new_node["owner_count"] + new_node["mirror_count"] > 0
        wait_until(lambda: cluster.run_json("status")["at_risk_count"] == 0, "no volume to be at risk")
        workload.wait_for_progress()
    assert not workload.check(allows_errors=False)["violations"]


def test_migration_fences_the_old_hypervisor(cluster):
    """tests/integration/test_qemu_guest.py takes the same steps with two QEMUs."""
    cluster.create_volume("vm1-root")
    gateways = [cluster.start_gateway("nbd", "--exclusive", holder) for holder in ("host17", "host18")]
    guest = BlockWriter(gateways[0], "vm1-root")
    old_handle = guest.handle

    def migrate_guest():
        new_handle = connect_nbd(gateways[1], "vm1-root")
        guest.wait_for_progress()
        guest.handle = new_handle
        guest.wait_for_progress()

    with guest:
        run_runbook(cluster, "operations.md", "Migrate a running VM", {"virsh migrate": migrate_guest})
        with pytest.raises(nbd.Error, match="not permitted"):
            old_handle.pwrite(b"x" * 4096, 0)


def test_new_tenant_reaches_only_its_own_volumes(cluster):
    cluster.create_volume("other-disk")
    endpoint = S3Endpoint(cluster)
    endpoint.create_bucket("other-bucket")
    host_directory = cluster.root / "etc-fhv"
    outputs = run_runbook(cluster, "operations.md", "Onboard a tenant",
                          {"rsync": lambda: shutil.copytree(cluster.root / "acme-hv1", host_directory)})
    gateway = cluster.start_gateway("nbd", "--cluster", host_directory)
    client = endpoint.create_client(json.loads(outputs["fhv key create"]))
    client.create_bucket(Bucket="acme-logs")
    client.put_object(Bucket="acme-logs", Key="a", Body=b"a")
    assert [bucket["Name"] for bucket in client.list_buckets()["Buckets"]] == ["acme-logs"]
    with pytest.raises(nbd.Error):
        connect_nbd(gateway, "other-disk")
    with BlockWriter(gateway, "acme-data"), BlockWriter(cluster.start_gateway("nbd"), "other-disk"):
        names = {volume["name"] for volume in cluster.run_json("top", "--tenant", "acme")["volumes"]}
        assert "acme-data" in names and "other-disk" not in names


def save_disks(machines, workload):
    workload.cluster.run("node", "cordon", "n3")
    machines.kill("n0", "n1", "n2")
    for disk in machines.disks.values():
        disk.save_snapshot()
    machines.start("n0", "n1", "n2")
    workload.wait_until_healthy()


def wait_for_loss_reports(workload):
    wait_until(lambda: all(volume["lost_writes"] for volume in workload.scan_volumes().values()), "the loss reports")


def test_stopped_volumes_resume_when_a_current_disk_returns(create_machines):
    """The copies die just after the load, so the current disk also has writes that the witness has not heard of."""
    machines, workload = create_machines(disk_names=["n0", "n1"])
    save_disks(machines, workload)
    with workload:
        time.sleep(COMMIT_REPORT_SECONDS)
    mirror_disk, current_image = machines.disks["n1"], workload.cluster.root / "current.image"
    machines.kill("n0", "n1")
    mirror_disk.copy_image(mirror_disk.image, current_image)
    for disk in machines.disks.values():
        disk.restore_snapshot()
    machines.start("n0", "n1")
    wait_for_loss_reports(workload)
    assert all(clients[0].read("0").outcome != OK for clients in workload.clients.values())

    machines.kill("n1")
    mirror_disk.copy_image(current_image, mirror_disk.image)
    machines.start("n1")
    workload.assert_promises()


def lose_unreported_writes(machines, workload):
    """Reverts the machines of both copies, past writes that neither the witness nor a keeper has heard of.

    Leaves the copies down and the other nodes cut off. Returns the clients, their writes, and an image of the mirror's
    disk that has those.
    """
    workload.cluster.run("node", "cordon", "n3")
    workload.wait_until_healthy()
    machines.isolate("n2", "n3")
    machines.freeze("n0", "n1")
    for disk in machines.disks.values():
        disk.save_live_snapshot()
    machines.resume("n0", "n1")
    clients = [clients[0] for clients in workload.clients.values()]
    writes = [repeat_until_acknowledged(lambda: client.write(key)) for client in clients for key in "012"]
    machines.kill("n0", "n1")
    current_image = workload.cluster.root / "current.image"
    machines.disks["n1"].copy_image(machines.disks["n1"].image, current_image)
    for disk in machines.disks.values():
        disk.restore_snapshot()
    for position_file in (workload.cluster.directory / "positions").glob("n[01].*"):
        position_file.unlink()
    return clients, writes, current_image


def test_gateway_reveals_a_loss_that_the_witness_never_heard_of(create_machines):
    machines, workload = create_machines(key_count=4, disk_names=["n0", "n1"])
    clients, _, _ = lose_unreported_writes(machines, workload)
    for client in clients:  # The next connection may reach another thread of the gateway.
        client.close()
        if client.kind == "bucket":
            client.s3_client.close()
    machines.heal()
    machines.start("n0", "n1")
    wait_until(lambda: all(volume["lost_writes"] or is_redundant(volume)
                           for volume in workload.scan_volumes().values()), "the restart of every volume")
    assert all(client.read("0").outcome != OK for client in clients)
    wait_for_loss_reports(workload)
    for client in clients:
        repeat_until_success(workload.cluster, "volume", "accept-loss", client.volume)
        if client.kind == "bucket":
            repeat_until_success(workload.cluster, "key", "resume", workload.access_keys[client.volume]["access_key"])
        repeat_until_acknowledged(lambda: client.read("0"))


def test_diverged_disk_is_rebuilt_after_more_generations_than_the_history_holds(create_machines):
    machines, workload = create_machines(("block", "bucket"), key_count=4, disk_names=["n0", "n1"])
    clients, writes, diverged_image = lose_unreported_writes(machines, workload)
    for server in workload.servers:
        server.kill()
        server.start()
    for write in writes:
        write.outcome = REFUSED  # The checker then fails if a lost write becomes visible again.
    machines.kill("n2", "n3")  # The closed connections to them would still deliver their reports.
    machines.heal()
    machines.start("n0", "n1", "n2", "n3")
    for client in clients:
        for _ in range(9):  # More than were lost, so that the diverged copy is not ahead.
            repeat_until_acknowledged(lambda: client.write("3"))
        for index in range(40):
            repeat_until_success(workload.cluster, "volume", "limit", client.volume, "--iops", str(100000 + index))
    machines.kill("n1")
    machines.disks["n1"].copy_image(diverged_image, machines.disks["n1"].image)
    machines.start("n1")
    # The disk keeps its writes, and stops each volume, until their loss is accepted (R46).
    wait_for_loss_reports(workload)
    wait_until(lambda: all(volume["conflicting_nodes"] == ["n1"] for volume in workload.scan_volumes().values()))
    for client in clients:
        repeat_until_success(workload.cluster, "volume", "accept-loss", client.volume)
        if client.kind == "bucket":
            repeat_until_success(workload.cluster, "key", "resume", workload.access_keys[client.volume]["access_key"])
    workload.assert_promises()


@pytest.mark.large
def test_key_rotation_with_restarts_shows_tenants_no_error(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 6)
    start_orchestrator(cluster)
    workload = Workload(cluster, list_volume_specs(6), retry_timeouts=("120s",), large_key_count=8, interval=0.04)
    with workload:
        start_concurrent_tenants(workload)
        for index, step in enumerate(["add", "activate", "retire"] * 2):
            cluster.run("credential", "rotate", step)
            rebooted_name, crashed_name = machines.names[index], machines.names[index - 3]
            repeat_until_success(cluster, "node", "maintenance", rebooted_name)
            machines.kill(rebooted_name)
            machines.start(rebooted_name)
            cluster.run("node", "maintenance", rebooted_name, "--end")
            machines.kill(crashed_name)
            workload.wait_for_progress()
            machines.start(crashed_name)
            workload.wait_until_healthy()
    assert not workload.check(allows_errors=False)["violations"]


@pytest.mark.large
def test_rack_is_erased_at_once_after_a_drain_with_crashes(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 8, racks=4, link_rate="200mbit", arguments=["--backfill-grace", "3s"])
    start_orchestrator(cluster, "--grace", "3s")
    workload = Workload(cluster, list_volume_specs(6), retry_timeouts=("120s",), large_key_count=16, interval=0.04)
    generator = random.Random(1)
    with workload:
        for rack_name in ["r0", "r1", "r2", "r3"] * 3:
            rack = Rack(cluster, rack_name)
            with ThreadPoolExecutor() as executor:
                drain = executor.submit(repeat_until_success, cluster, "drain", "--rack", rack_name)
                time.sleep(generator.uniform(0, 1))
                crashed_name = generator.choice(machines.names)
                machines.kill(crashed_name)
                time.sleep(generator.uniform(0, 2))
                machines.start(crashed_name)
                drain.result()
            machines.kill(*rack.node_names)
            for name in rack.node_names:
                cluster.erase(name)
            machines.start(*rack.node_names)
            workload.wait_for_progress()
    assert not workload.check(allows_errors=False)["violations"]
