"""The snapshot commands on disks, with NBD clients."""

import concurrent.futures
import json
import os
import signal
import threading
import time

import nbd
import pytest

from harness import wait_until
from harness.block_writer import BlockWriter, connect_nbd
from harness.environment import read_process_state
from harness.files import RETRY_OPTIONS, send_verb
from harness.nbd_client import connect_export, list_allocated_ranges

MIB = 1 << 20
FAILED, USAGE, REFUSED = 1, 2, 3
with_both_layouts = pytest.mark.parametrize("shard_size", ["0", "1M"], ids=["whole", "sharded"])


def create_disk(cluster, shard_size="0", size="4M"):
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", size, "--shard-size", shard_size)


def write_disk(gateway, data, offset=0):
    handle = connect_nbd(gateway, "disk")
    handle.pwrite(data, offset)
    handle.shutdown()
    return data


def read_export(gateway, name):
    handle = connect_nbd(gateway, name)
    data = b"".join(handle.pread(MIB, offset) for offset in range(0, handle.get_size(), MIB))
    handle.shutdown()
    return data


def list_names(cluster, volume_name="disk"):
    return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", volume_name)["snapshots"]]


def expect_refusal(cluster, expected_error, expected_text, *arguments, expected_status=REFUSED):
    refusal = cluster.run_json(*arguments, expected_status=expected_status)
    assert refusal["error"] == expected_error and expected_text in refusal["message"], refusal


@with_both_layouts
def test_snapshot_keeps_its_content_and_is_read_only(cluster, shard_size):
    create_disk(cluster, shard_size)
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    head = connect_export(gateway, "disk")
    original = os.urandom(2 * MIB)
    head.pwrite(original, MIB)
    created = cluster.run_json("snapshot", "create", "disk@z-first")
    head.pwrite(os.urandom(MIB), 0)
    head.trim(MIB, 2 * MIB)
    assert cluster.run("snapshot", "create", "disk@a-second").stdout == "Created disk@a-second\n"

    assert (created["state"], created["size"]) == ("ready", 4 * MIB)
    assert abs(created["created_unix_ms"] / 1000 - time.time()) < 600
    assert cluster.run_json("snapshot", "list", "disk")["snapshots"][0] == created
    rows = [line.split() for line in cluster.run("snapshot", "list", "disk").stdout.splitlines()]
    assert [(row[0], row[-1]) for row in rows] == [("SNAPSHOT", "STATE"), ("z-first", "ready"), ("a-second", "ready")]

    view = connect_export(gateway, "disk@z-first")
    assert view.is_read_only()
    assert list_allocated_ranges(view) == [(MIB, 2 * MIB)]
    assert list_allocated_ranges(connect_export(gateway, "disk@a-second")) == [(0, 2 * MIB)]
    for modify in (lambda: view.pwrite(b"x", MIB), lambda: view.trim(MIB, MIB), lambda: view.zero(MIB, MIB)):
        with pytest.raises(nbd.Error) as error:
            modify()
        assert error.value.errno == "EPERM"
    assert view.pread(4 * MIB, 0) == bytes(MIB) + original + bytes(MIB)


@with_both_layouts
def test_restore_refuses_an_open_disk_and_keeps_later_snapshots(cluster, shard_size):
    create_disk(cluster, shard_size, "8M")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    first = write_disk(gateway, os.urandom(5 * MIB)) + bytes(3 * MIB)
    cluster.run("snapshot", "create", "disk@first")
    second = write_disk(gateway, os.urandom(8 * MIB))
    cluster.run("snapshot", "create", "disk@second")

    head = connect_nbd(gateway, "disk")
    expect_refusal(cluster, "busy", "is open", "snapshot", "restore", "disk@first")
    assert head.pread(8 * MIB, 0) == second
    head.shutdown()

    reader = connect_nbd(gateway, "disk@second")
    assert cluster.run_json("snapshot", "restore", "disk@first") == {"restored": "disk@first"}
    assert read_export(gateway, "disk") == first
    assert reader.pread(8 * MIB, 0) == second
    write_disk(gateway, b"after the restore")
    cluster.run("snapshot", "restore", "disk@second")
    assert read_export(gateway, "disk") == second
    assert read_export(gateway, "disk@first") == first
    cluster.run("verify", "disk")


@with_both_layouts
def test_deletion_refuses_an_open_snapshot_and_frees_its_space(cluster, shard_size):
    create_disk(cluster, shard_size)
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    contents = {}
    for name in ("a", "b", "c"):
        contents[name] = write_disk(gateway, os.urandom(4 * MIB))
        cluster.run("snapshot", "create", f"disk@{name}")
    assert cluster.get_volume("disk")["allocated_bytes"] >= 12 * MIB

    view, head = connect_nbd(gateway, "disk@a"), connect_nbd(gateway, "disk")
    expect_refusal(cluster, "busy", "--force", "snapshot", "delete", "disk@a")
    assert cluster.run_json("snapshot", "delete", "disk@b") == {"deleted": ["disk@b"]}
    assert view.pread(4 * MIB, 0) == contents["a"]
    cluster.run("snapshot", "delete", "--force", "disk@a", "disk@c")
    wait_until(lambda: cluster.get_volume("disk")["allocated_bytes"] < 5 * MIB, "the release of the space")

    snapshot_id = cluster.run_json("snapshot", "create", "disk@a")["id"]
    with pytest.raises(nbd.Error):
        view.pread(4096, 3 * MIB)
    assert head.pread(4 * MIB, 0) == read_export(gateway, f"disk@a/{snapshot_id}") == contents["c"]


def test_deletion_with_snapshots_deletes_nothing_while_a_client_has_one_open(cluster):
    create_disk(cluster, "1M")
    for name in ("first", "second"):
        cluster.run("snapshot", "create", f"disk@{name}")
    gateway = cluster.start_gateway("nbd")
    for export_name in ("disk", "disk@second"):
        handle = connect_nbd(gateway, export_name)
        expect_refusal(cluster, "busy", export_name, "volume", "delete", "--with-snapshots", "disk")
        handle.shutdown()
    assert list_names(cluster) == ["first", "second"]
    cluster.run("volume", "delete", "--with-snapshots", "disk")
    assert cluster.get_volume("disk") is None


def test_volume_with_snapshots_is_deleted_only_by_force(cluster):
    create_disk(cluster, "1M")
    cluster.run("snapshot", "create", "disk@kept")
    expect_refusal(cluster, "busy", "kept", "volume", "delete", "disk")
    send_verb(cluster, "detach", "disk")
    expect_refusal(cluster, "busy", "kept", "volume", "delete", "disk")
    send_verb(cluster, "attach", "disk")
    gateway = cluster.start_gateway("nbd")
    assert read_export(gateway, "disk@kept") == bytes(4 * MIB)
    cluster.run("volume", "delete", "--force", "disk")

    create_disk(cluster)
    assert list_names(cluster) == []
    cluster.run("snapshot", "create", "disk@new")
    assert read_export(gateway, "disk@new") == bytes(4 * MIB)
    cluster.run("snapshot", "delete", "disk@new")
    cluster.run("volume", "delete", "disk")


def test_snapshots_survive_growth_moves_failovers_and_restarts(create_cluster):
    cluster = create_cluster(5, arguments=["--backfill-grace", "0"])
    create_disk(cluster, "1M", "2M")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    small = write_disk(gateway, os.urandom(2 * MIB))
    cluster.run("snapshot", "create", "disk@small")
    cluster.run("volume", "resize", "disk", "--size", "5M")
    large = write_disk(gateway, os.urandom(5 * MIB))
    cluster.run("snapshot", "create", "disk@large")

    with BlockWriter(gateway, "disk"):
        cluster.run("drain", "--node", cluster.get_volume("disk")["owner"])
        failed_name = cluster.get_volume("disk")["owner"]
        cluster.kill(failed_name)
        cluster.run("snapshot", "create", "disk@degraded")
        assert read_export(gateway, "disk@small") == small
    cluster.run("cluster", "down")
    cluster.start_all()
    assert read_export(gateway, "disk@large") == large
    assert list_names(cluster) == ["small", "large", "degraded"]


def test_concurrent_creations_of_one_name_have_one_winner(cluster):
    create_disk(cluster, "256K")
    names = ["same"] * 4 + [f"other-{index}" for index in range(4)]
    with BlockWriter(cluster.start_gateway("nbd"), "disk"), concurrent.futures.ThreadPoolExecutor(8) as executor:
        statuses = list(executor.map(
            lambda name: cluster.run("snapshot", "create", f"disk@{name}", expected_status=None).returncode, names))
    assert sorted(statuses[:4]) == [0, REFUSED, REFUSED, REFUSED] and statuses[4:] == [0] * 4
    assert sorted(list_names(cluster)) == sorted(set(names))


def test_restore_does_not_begin_while_a_shard_is_unavailable(cluster):
    create_disk(cluster, "1M")
    cluster.run("snapshot", "create", "disk@s")
    gateway = cluster.start_gateway("nbd")
    content = write_disk(gateway, os.urandom(4 * MIB))
    shard = cluster.get_volume("disk")["shards"][2]
    verb_arguments = ["disk", "--shard", 2, "--node", shard["owner"], "--generation", shard["generation"]]
    cluster.run("verb", "detach", *verb_arguments)
    expect_refusal(cluster, "wrong_state", "shard 2", "snapshot", "restore", "disk@s")
    cluster.run("verb", "attach", *verb_arguments)
    assert read_export(gateway, "disk") == content


def stop_restore_after_its_checks(cluster):
    """Returns a gateway, the content of each snapshot, and the stopped command that restores the first."""
    create_disk(cluster, size="16M")
    cluster.create_volume("filler", size="1G")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    contents = {}
    for name in ("a", "b", "c"):
        contents[name] = write_disk(gateway, os.urandom(16 * MIB))
        cluster.run("snapshot", "create", f"disk@{name}")
    cluster.set_breakpoint("restore", "checked")
    command = cluster.spawn("snapshot", "restore", "disk@a")
    wait_until(lambda: read_process_state(command.pid) == "T", "the restore to pass its checks")
    return gateway, contents, command


def fill_nodes(gateway):
    filler = connect_nbd(gateway, "filler")
    with pytest.raises(nbd.Error, match="No space"):
        for offset in range(0, 1024 * MIB, MIB):
            filler.pwrite(os.urandom(MIB), offset)


def test_restore_keeps_its_space_while_another_disk_fills_the_nodes(create_cluster):
    cluster = create_cluster(3, arguments=["--capacity", "256M"])
    gateway, contents, command = stop_restore_after_its_checks(cluster)
    fill_nodes(gateway)
    command.send_signal(signal.SIGCONT)
    assert command.wait(timeout=60) == 0
    assert read_export(gateway, "disk") == contents["a"]


def test_killed_restore_on_a_full_node_serves_nothing_and_continues_after_a_deletion(create_cluster):
    cluster = create_cluster(3, arguments=["--capacity", "256M"])
    gateway, contents, command = stop_restore_after_its_checks(cluster)
    for name in ("n0", "n1", "n2"):
        cluster.kill(name)  # That ends its reservations.
    cluster.start_all()
    cluster.wait_until_healthy("disk")
    fill_nodes(gateway)

    expect_refusal(cluster, "no_space", "the restore needs", "snapshot", "restore", "disk@a")
    assert read_export(gateway, "disk") == contents["c"]

    command.send_signal(signal.SIGCONT)
    wait_until(lambda: cluster.run_json("snapshot", "list", "disk")["restore"], "the start of the restore")
    command.kill()
    with pytest.raises(nbd.Error):
        connect_nbd(cluster.start_gateway("nbd"), "disk")
    expect_refusal(cluster, "wrong_state", "has not finished", "snapshot", "create", "disk@other")
    expect_refusal(cluster, "wrong_state", "has not finished", "snapshot", "delete", "disk@a")
    expect_refusal(cluster, "unknown", "bytes free", "snapshot", "restore", "disk@a", expected_status=FAILED)
    assert "The restore is blocked" in cluster.run("snapshot", "list", "disk").stdout
    assert read_export(gateway, "disk@c") == contents["c"]

    cluster.run("snapshot", "delete", "disk@b", "disk@c")
    wait_until(lambda: not cluster.run_json("snapshot", "list", "disk")["restore"], "the end of the restore")
    assert read_export(gateway, "disk") == contents["a"]


def test_tenant_reads_its_snapshots_and_changes_none(cluster):
    create_disk(cluster, "1M")
    cluster.create_volume("foreign")
    tenant = cluster.root / "tenant"
    cluster.run("credential", "create", "host", "--volume", "disk", "--output", tenant)
    gateway = cluster.start_gateway("nbd", "--cluster", tenant)
    content = write_disk(gateway, os.urandom(4 * MIB))
    for path in ("disk@s", "foreign@s"):
        cluster.run("snapshot", "create", path)

    assert read_export(gateway, "disk@s") == content
    assert len(cluster.run_json("snapshot", "list", "disk", "--cluster", tenant)["snapshots"]) == 1
    with pytest.raises(nbd.Error):
        connect_nbd(gateway, "foreign@s")
    expect_refusal(cluster, "permission_denied", "host", "snapshot", "list", "foreign", "--cluster", tenant)
    for command in (["create", "disk@t"], ["delete", "disk@s"], ["restore", "disk@s"]):
        result = cluster.run("snapshot", *command, "--cluster", tenant, expected_status=None)
        assert result.returncode != 0 and "administrator" in result.stderr
    assert list_names(cluster) == ["s"]


@pytest.fixture(scope="module")
def idle_cluster(create_module_cluster):
    cluster = create_module_cluster(3)
    create_disk(cluster)
    cluster.create_volume("bucket", kind="bucket")
    cluster.create_volume("tree", kind="file")
    for path in ("disk@s", "tree@s"):
        cluster.run("snapshot", "create", path)
    return cluster


@pytest.mark.parametrize("arguments, expected_status, expected_text", [
    (["create", "disk"], USAGE, '"disk" does not have the form NAME@SNAPSHOT'),
    (["create", "@s"], USAGE, "NAME@SNAPSHOT"),
    (["create", "disk@"], USAGE, "snapshot name"),
    (["create", "disk@a@b"], USAGE, "a@b"),
    (["create", "disk@-a"], USAGE, "-a"),
    (["create", "disk@a b\n"], USAGE, r"a b\n"),
    (["create", "disk@" + "x" * 129], USAGE, "1 to 128"),
    (["create", "disk@s"], REFUSED, "'disk@s' exists"),
    (["create", "absent@s"], REFUSED, "absent"),
    (["list", "absent"], REFUSED, "absent"),
    (["restore", "bucket@absent"], REFUSED, 'no snapshot "absent"'),
    (["delete", "disk"], USAGE, "NAME@SNAPSHOT"),
    (["delete", "disk@s", "disk"], USAGE, "NAME@SNAPSHOT"),
    (["delete", "disk@absent"], REFUSED, 'no snapshot "absent"'),
    (["restore", "disk"], USAGE, "NAME@SNAPSHOT"),
    (["restore", "disk@absent"], REFUSED, 'no snapshot "absent"'),
])
def test_bad_input_names_its_cause_and_changes_nothing(idle_cluster, arguments, expected_status, expected_text):
    assert expected_text in idle_cluster.run("snapshot", *arguments, expected_status=expected_status).stderr
    assert list_names(idle_cluster) == ["s"]


def test_export_and_mount_refuse_what_is_no_snapshot_of_their_kind(idle_cluster):
    gateway = idle_cluster.start_gateway("nbd")
    for name in ("disk@absent", "disk@", "@s", "tree@s", "bucket@s", "absent@s"):
        with pytest.raises(nbd.Error):
            connect_nbd(gateway, name)
    for name, expected_text in (("tree@absent", "absent"), ("tree@", "snapshot name"), ("disk@s", "kind block")):
        result = idle_cluster.run("mount", name, idle_cluster.root, expected_status=None)
        assert result.returncode != 0 and expected_text in result.stderr


@pytest.mark.root
def test_snapshots_of_many_shards_hold_a_prefix_of_dependent_writes(create_cluster):
    """Each write has the next number and goes to the next shard. The root's slow link separates the cuts."""
    cluster = create_cluster(6, link_rate="10gbit")
    shard_nodes = [{"owner": f"n{2 + index % 4}", "mirror": f"n{2 + (index + 1) % 4}"} for index in range(31)]
    specification = cluster.root / "disk.jsonl"
    specification.write_text(json.dumps({"name": "disk", "kind": "block", "size": "32M", "shard_size": "1M",
                                         "shard_nodes": [{"owner": "n0", "mirror": "n1"}, *shard_nodes]}))
    cluster.run("volume", "create", "--from", specification)
    cluster.run("cluster", "throttle", "n0", "1mbit")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    offsets = range(MIB, 9 * MIB, MIB)
    acknowledged_numbers, stop_requested = [0], threading.Event()

    def write_numbers():
        handle = connect_nbd(gateway, "disk")
        while not stop_requested.is_set():
            number = acknowledged_numbers[0] + 1
            handle.pwrite(number.to_bytes(8, "little"), offsets[number % len(offsets)])
            acknowledged_numbers[0] = number

    minimum_numbers = []
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        writes = executor.submit(write_numbers)
        try:
            wait_until(lambda: acknowledged_numbers[0] > len(offsets), "a write to each shard")
            for index in range(10):
                minimum_numbers.append(acknowledged_numbers[0])
                cluster.run("snapshot", "create", f"disk@{index}")
        finally:
            stop_requested.set()
        writes.result()
    for index, minimum_number in enumerate(minimum_numbers):
        view = connect_nbd(gateway, f"disk@{index}")
        numbers = sorted(int.from_bytes(view.pread(8, offset), "little") for offset in offsets)
        assert numbers == list(range(numbers[0], numbers[0] + len(offsets))) and numbers[-1] >= minimum_number
