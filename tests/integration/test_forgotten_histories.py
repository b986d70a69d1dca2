"""Disks that remember another history than the rest of the fleet (R13, R46)."""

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
