"""What no node can know once every disk that knew it is rolled back (journal/decisions/reverted-machines.md)."""

import pytest

from harness import wait_until
from harness.block_writer import connect_nbd
from harness.machine_images import NODE_NAMES, read_disk, restore_images, save_images, write_disk
from known_bugs.expectations import expect_equal, parametrize_trigger

SHARD_SIZE = 64 << 20


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(len(NODE_NAMES))
    cluster.create_volume("disk", owner="n0", mirror="n1")
    write_disk(cluster, b"old")
    return cluster


@parametrize_trigger("a write is acknowledged before a third host knows of it")
def test_reverted_machines_do_not_serve_older_data(cluster, has_trigger):
    images = save_images(cluster, NODE_NAMES, includes_position_files=has_trigger)
    write_disk(cluster, b"new")
    restore_images(cluster, NODE_NAMES, images)
    expect_equal(read_disk(cluster), None)


@parametrize_trigger("every record of the deletion is reverted")
def test_deleted_volume_does_not_serve_again(cluster, has_trigger):
    images = save_images(cluster, NODE_NAMES, includes_position_files=has_trigger)
    cluster.run("volume", "delete", "disk", "--force")
    restore_images(cluster, NODE_NAMES, images)
    expect_equal(read_disk(cluster), None)


@parametrize_trigger("neither the history nor a branch point of the forgotten branch shows the fork")
def test_long_forgotten_branch_with_many_restarts_erases_no_later_write(cluster, has_trigger):
    old_images = save_images(cluster, NODE_NAMES, includes_position_files=True)
    for _ in range(5 if has_trigger else 1):
        write_disk(cluster, b"two")
        save_images(cluster, NODE_NAMES, includes_position_files=False)  # Both copies restart.
    for iops in range(100_000, 100_040):
        cluster.run("volume", "limit", "disk", "--iops", iops)
    forgotten_generation = cluster.get_volume("disk")["generation"]
    forgotten_images = save_images(cluster, ["n0"], includes_position_files=False)
    restore_images(cluster, NODE_NAMES, old_images)
    write_disk(cluster, b"new")
    restore_images(cluster, ["n0"], forgotten_images)
    wait_until(lambda: (cluster.get_volume("disk") or {}).get("generation", 0) > forgotten_generation)
    expect_equal(read_disk(cluster, retry_timeout="20s"), b"new")


@parametrize_trigger("each shard chooses its history by itself")
def test_sharded_disk_has_one_history_after_a_disk_returns(create_cluster, has_trigger):
    cluster = create_cluster(len(NODE_NAMES))
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", 3 * SHARD_SIZE, "--shard-size", SHARD_SIZE)
    offsets = (0, SHARD_SIZE)

    def connect():
        return connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "20s"), "disk")

    def write_shards(data, written_offsets):
        handle = connect()
        for offset in written_offsets:
            handle.pwrite(data, offset)
        handle.shutdown()

    write_shards(b"old", offsets)
    returning_name = cluster.get_volume("disk")["shards"][1]["owner"]
    old_images = save_images(cluster, NODE_NAMES, includes_position_files=True)
    write_shards(b"two", offsets)
    for iops in range(100_000, 200_000, 10_000):
        cluster.run("volume", "limit", "disk", "--iops", iops)
    forgotten_generation = cluster.get_volume("disk")["shards"][1]["generation"]
    forgotten_images = save_images(cluster, [returning_name], includes_position_files=False)
    restore_images(cluster, NODE_NAMES, old_images)
    write_shards(b"new", offsets[:1] if has_trigger else offsets)
    restore_images(cluster, [returning_name], forgotten_images)
    wait_until(lambda: cluster.get_volume("disk")["shards"][1]["generation"] > forgotten_generation)
    wait_until(lambda: (volume := cluster.get_volume("disk"))["lost_writes"] or volume["state"] == "attached")
    if cluster.get_volume("disk")["lost_writes"]:
        cluster.run("volume", "accept-loss", "disk")
    handle = connect()
    expect_equal([bytes(handle.pread(3, offset)) for offset in offsets], [b"new", b"old" if has_trigger else b"new"])
