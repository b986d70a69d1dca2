"""Disks that remember another history than the rest of the fleet (R13, R46)."""

import functools
import os

import pytest

from harness import wait_until
from harness.machine_images import NODE_NAMES, read_disk, restore_images, save_images, write_disk


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(len(NODE_NAMES))
    cluster.create_volume("disk", owner="n0", mirror="n1")
    write_disk(cluster, b"old")
    return cluster


def get_generation(cluster):
    return (cluster.get_volume("disk") or {}).get("generation", 0)


@pytest.mark.parametrize("returning_name", NODE_NAMES)
def test_disk_with_a_higher_forgotten_generation_erases_no_later_write(cluster, returning_name):
    old_images = save_images(cluster, NODE_NAMES, includes_position_files=True)
    write_disk(cluster, b"two")
    for iops in range(100_000, 100_010):
        cluster.run("volume", "limit", "disk", "--iops", iops)
    forgotten_generation = get_generation(cluster)
    forgotten_images = save_images(cluster, [returning_name], includes_position_files=False)
    restore_images(cluster, NODE_NAMES, old_images)
    write_disk(cluster, b"new")
    assert get_generation(cluster) < forgotten_generation

    restore_images(cluster, [returning_name], forgotten_images)
    wait_until(lambda: get_generation(cluster) > forgotten_generation, "a generation above the forgotten one")
    cluster.wait_until_healthy("disk")
    assert read_disk(cluster, retry_timeout="60s") == b"new"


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
    if not writes_after_revert:
        wait_until(lambda: (volume := cluster.get_volume(name))["lost_writes"] or volume["state"] == "attached")
        # As a keeper, the returning disk can show the mirror that it was reverted. Both copies are then old (R28).
        if cluster.get_volume(name)["lost_writes"]:
            cluster.run("volume", "accept-loss", name)
    cluster.wait_until_healthy(name)
    assert read(cluster) == (b"new" if writes_after_revert else b"two")
    cluster.run("verify", name)
