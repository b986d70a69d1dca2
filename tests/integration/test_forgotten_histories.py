"""Disks that remember another history than the rest of the fleet (R13, R46)."""

import functools
import os

import pytest

from harness import BINARY, wait_until
from harness.block_writer import connect_nbd
from harness.machine_images import NODE_NAMES, read_disk, restore_images, save_images, write_disk
from harness.s3 import S3Endpoint

SHARD_SIZE = 64 << 20


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(len(NODE_NAMES))
    cluster.create_volume("disk", owner="n0", mirror="n1")
    write_disk(cluster, b"old")
    return cluster


def get_generation(cluster):
    return (cluster.get_volume("disk") or {}).get("generation", 0)


def advance_generations(cluster, name, count):
    for iops in range(100_000, 100_000 + 1000 * count, 1000):
        cluster.run("volume", "limit", name, "--iops", iops)


def wait_for_conflict(cluster, name, holder_name):
    """Returns the volume once each shard of which `holder_name` has another history has stopped."""
    def find_stopped_volume():
        volume = cluster.get_volume(name)
        shards = [shard for shard in volume["shards"] if holder_name in shard["conflicting_nodes"]] if volume else []
        return shards and all(shard["lost_writes"] and shard["conflicting_nodes"] == [holder_name]
                              for shard in shards) and volume

    return wait_until(find_stopped_volume, f"volume {name} to stop")


def return_forgotten_disk(cluster, returning_name, generation_count, revived_generation_count=0):
    """The forgotten history has written "two", and the revived one "new". Returns the forgotten generation."""
    old_images = save_images(cluster, NODE_NAMES, includes_position_files=True)
    write_disk(cluster, b"two")
    advance_generations(cluster, "disk", generation_count)
    forgotten_generation = get_generation(cluster)
    forgotten_images = save_images(cluster, [returning_name], includes_position_files=False)
    restore_images(cluster, NODE_NAMES, old_images)
    write_disk(cluster, b"new")
    advance_generations(cluster, "disk", revived_generation_count)
    assert generation_count == 0 or get_generation(cluster) < forgotten_generation
    restore_images(cluster, [returning_name], forgotten_images)
    return forgotten_generation


@pytest.mark.parametrize("returning_name", NODE_NAMES)
def test_disk_with_a_higher_forgotten_generation_erases_no_later_write(cluster, returning_name):
    forgotten_generation = return_forgotten_disk(cluster, returning_name, generation_count=10)
    wait_until(lambda: get_generation(cluster) > forgotten_generation, "a generation above the forgotten one")
    if returning_name != "n2":  # The witness holds no write.
        wait_for_conflict(cluster, "disk", returning_name)
        assert read_disk(cluster, retry_timeout="1s") is None
        cluster.run("volume", "accept-loss", "disk")
    cluster.wait_until_healthy("disk")
    assert read_disk(cluster, retry_timeout="60s") == b"new"


@pytest.mark.parametrize("returning_name, generation_count", [("n0", 10), ("n1", 0)])
def test_operator_can_keep_the_writes_of_a_returning_disk(cluster, returning_name, generation_count):
    return_forgotten_disk(cluster, returning_name, generation_count)
    wait_for_conflict(cluster, "disk", returning_name)
    assert f"another history has writes on {returning_name}" in cluster.run("status", expected_status=None).stdout
    cluster.run("volume", "accept-loss", "disk", "--keep", returning_name)
    cluster.wait_until_healthy("disk")
    assert read_disk(cluster, retry_timeout="60s") == b"two"
    cluster.run("verify", "disk")


def test_long_forgotten_branch_with_many_restarts_erases_no_later_write(cluster):
    old_images = save_images(cluster, NODE_NAMES, includes_position_files=True)
    for _ in range(5):
        write_disk(cluster, b"two")
        save_images(cluster, NODE_NAMES, includes_position_files=False)  # Both copies restart.
    cluster.wait_until_healthy("disk")
    advance_generations(cluster, "disk", 40)
    returning_name = cluster.get_volume("disk")["owner"]
    forgotten_images = save_images(cluster, [returning_name], includes_position_files=False)
    restore_images(cluster, NODE_NAMES, old_images)
    write_disk(cluster, b"new")
    restore_images(cluster, [returning_name], forgotten_images)
    wait_for_conflict(cluster, "disk", returning_name)
    cluster.run("volume", "accept-loss", "disk")
    assert read_disk(cluster, retry_timeout="60s") == b"new"


@pytest.mark.parametrize("keeps_forgotten_history", [False, True])
def test_sharded_disk_has_one_history_after_a_disk_returns(create_cluster, keeps_forgotten_history):
    cluster = create_cluster(len(NODE_NAMES))
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", 3 * SHARD_SIZE, "--shard-size", SHARD_SIZE)
    offsets = (0, SHARD_SIZE, 2 * SHARD_SIZE)

    def connect():
        return connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")

    def write_shards(data, written_offsets):
        handle = connect()
        for offset in written_offsets:
            handle.pwrite(data, offset)
        handle.shutdown()

    write_shards(b"old", offsets)
    old_images = save_images(cluster, NODE_NAMES, includes_position_files=True)
    write_shards(b"two", offsets)
    advance_generations(cluster, "disk", 10)
    shards = cluster.wait_until_healthy("disk")["shards"]
    returning_name = shards[1]["owner"]
    held_indexes = [index for index, shard in enumerate(shards) if returning_name in (shard["owner"], shard["mirror"])]
    forgotten_images = save_images(cluster, [returning_name], includes_position_files=False)
    restore_images(cluster, NODE_NAMES, old_images)
    write_shards(b"new", offsets[:1])
    restore_images(cluster, [returning_name], forgotten_images)
    wait_until(lambda: all(wait_for_conflict(cluster, "disk", returning_name)["shards"][index]["lost_writes"]
                           for index in held_indexes))

    expected = [b"new", b"old", b"old"]
    command = ["volume", "accept-loss", "disk"]
    if keeps_forgotten_history:
        command += ["--keep", returning_name]
        if len(held_indexes) < len(shards):
            assert "would keep its present data" in cluster.run(*command, expected_status=3).stderr
            command.append("--allow-mix")
        expected = [b"two" if index in held_indexes else data for index, data in enumerate(expected)]
    cluster.run(*command)
    handle = connect()
    assert [bytes(handle.pread(3, offset)) for offset in offsets] == expected


@pytest.mark.parametrize("copies_before_revert", [False, True])
def test_copy_of_an_object_is_a_write(create_cluster, copies_before_revert):
    cluster = create_cluster(len(NODE_NAMES))
    cluster.create_volume("bucket", kind="bucket", owner="n0", mirror="n1")
    key = cluster.run_json("key", "create", "--volume", "bucket")

    def connect():
        return S3Endpoint(cluster, "--retry-timeout", "60s").create_client(key)

    def write_object(name, is_copy):
        if is_copy:
            connect().copy_object(Bucket="bucket", Key=name, CopySource="bucket/old")
        else:
            connect().put_object(Bucket="bucket", Key=name, Body=b"data")
        cluster.stop_foreground_processes()

    write_object("old", is_copy=False)
    old_images = save_images(cluster, NODE_NAMES, includes_position_files=True)
    write_object("two", is_copy=copies_before_revert)
    advance_generations(cluster, "bucket", 10)
    forgotten_images = save_images(cluster, ["n0"], includes_position_files=False)
    restore_images(cluster, NODE_NAMES, old_images)
    write_object("new", is_copy=not copies_before_revert)
    restore_images(cluster, ["n0"], forgotten_images)
    wait_for_conflict(cluster, "bucket", "n0")
    cluster.run("volume", "accept-loss", "bucket", "--keep", "n0")
    key = cluster.run_json("key", "create", "--volume", "bucket")
    assert [item["Key"] for item in connect().list_objects_v2(Bucket="bucket")["Contents"]] == ["old", "two"]


@pytest.mark.large
@pytest.mark.parametrize("outdated_name", ["n1", "n2"])
@pytest.mark.parametrize("keeps_forgotten_history", [False, True])
def test_choice_with_a_member_of_the_previous_release(create_cluster, previous_binary, outdated_name,
                                                      keeps_forgotten_history):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    start_node = cluster.start

    def start_with_own_release(name):
        cluster.binary = previous_binary if name == outdated_name else BINARY
        start_node(name)
        cluster.binary = BINARY

    cluster.start = start_with_own_release
    write_disk(cluster, b"old")
    return_forgotten_disk(cluster, "n0", generation_count=0, revived_generation_count=5)
    wait_until(lambda: cluster.get_volume("disk")["conflicting_nodes"] == ["n0"])
    if keeps_forgotten_history:
        cluster.run("volume", "accept-loss", "disk", "--keep", "n0")
    else:
        # An owner of that release ignores the conflict.
        cluster.kill(outdated_name)
        start_node(outdated_name)
        wait_for_conflict(cluster, "disk", "n0")
        cluster.run("volume", "accept-loss", "disk")
    cluster.wait_until_healthy("disk")
    assert read_disk(cluster, retry_timeout="60s") == (b"two" if keeps_forgotten_history else b"new")
    cluster.run("verify", "disk")


def test_old_data_disks_of_all_members_do_not_list_a_deleted_volume(cluster):
    images = save_images(cluster, NODE_NAMES, includes_position_files=False)
    cluster.wait_until_healthy("disk")
    cluster.run("volume", "delete", "disk", "--force")
    restore_images(cluster, NODE_NAMES, images)
    wait_until(lambda: all(volume["lost_writes"] > 0 for volume in cluster.run_json("scan")["volumes"]))
    assert cluster.run_json("scan")["volumes"] == []


def write_file(cluster, data):
    mount = cluster.start_mount("tree", "--retry-timeout", "60s")
    with open(mount.path / "file", "wb", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())
    mount.stop()


def read_file(cluster):
    mount = cluster.start_mount("tree", "--retry-timeout", "60s")
    data = (mount.path / "file").read_bytes()
    mount.stop()
    return data


@pytest.mark.parametrize("name", ["disk", pytest.param("tree", marks=pytest.mark.root)])
@pytest.mark.parametrize("writes_after_revert", [False, True])
def test_current_disk_returns_its_writes_unless_a_client_has_written_since(cluster, name, writes_after_revert):
    write, read = write_disk, functools.partial(read_disk, retry_timeout="60s")
    if name == "tree":
        write, read = write_file, read_file
        cluster.create_volume(name, kind="file", owner="n0", mirror="n1")
        write(cluster, b"old")
    old_images = save_images(cluster, NODE_NAMES, includes_position_files=True)
    write(cluster, b"two")
    for iops in range(100_000, 100_010):
        cluster.run("volume", "limit", name, "--iops", iops)
    forgotten_generation = cluster.wait_until_healthy(name)["generation"]
    current_images = save_images(cluster, ["n0"], includes_position_files=False)
    restore_images(cluster, NODE_NAMES, old_images)
    assert read(cluster) == b"old"
    if writes_after_revert:
        write(cluster, b"new")

    restore_images(cluster, ["n0"], current_images)
    wait_until(lambda: (cluster.get_volume(name) or {}).get("generation", 0) > forgotten_generation)
    if writes_after_revert:
        wait_for_conflict(cluster, name, "n0")
        cluster.run("volume", "accept-loss", name)
    else:
        wait_until(lambda: (volume := cluster.get_volume(name))["lost_writes"] or volume["state"] == "attached")
        # As a keeper, the returning disk can show the mirror that it was reverted. Both copies are then old (R28).
        if cluster.get_volume(name)["lost_writes"]:
            cluster.run("volume", "accept-loss", name)
    cluster.wait_until_healthy(name)
    assert read(cluster) == (b"new" if writes_after_revert else b"two")
    cluster.run("verify", name)
