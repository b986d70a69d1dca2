"""Members that are retired while they are only frozen (R21), and one that returns after another lost its disk."""

import pytest

from harness import wait_until
from harness.nbd_client import connect_export

BLOCK_SIZE = 4096
FIRST, SECOND, THIRD = (letter * BLOCK_SIZE for letter in (b"a", b"b", b"c"))


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(None)
    cluster.start_all(6, racks=6, arguments=["--backfill-grace", "1h"])
    cluster.create_volume("disk", owner="n0", mirror="n1")
    return cluster


def connect_through_new_gateway(cluster):
    return connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")


def test_retired_members_that_resume_serve_nothing(cluster):
    old_route = connect_through_new_gateway(cluster)
    old_route.pwrite(FIRST, 0)
    retired_names = ["n0", cluster.get_volume("disk")["witness"]]
    for name in retired_names:
        cluster.pause(name)
    assert "--powered-off" in cluster.run("node", "retire", *retired_names, expected_status=1).stderr
    cluster.run("node", "retire", *retired_names, "--powered-off")
    new_route = connect_through_new_gateway(cluster)
    new_route.pwrite(SECOND, 0)
    for name in retired_names:
        cluster.resume(name)

    assert old_route.pread(BLOCK_SIZE, 0) == SECOND
    old_route.pwrite(THIRD, 0)
    assert new_route.pread(BLOCK_SIZE, 0) == THIRD
    wait_until(lambda: "node n0 is retired: stop it" in cluster.read_log("n0"), "n0 to learn of its retirement")
    assert sorted(cluster.scan()["unreachable"]) == sorted(retired_names)


def test_old_mirror_restarts_after_the_owner_lost_its_disk(cluster):
    """n1 has the first block, the former witness only the second, and n0 neither."""
    disk = connect_through_new_gateway(cluster)
    disk.pwrite(FIRST, 0)
    cluster.kill("n1")
    disk.pwrite(SECOND, BLOCK_SIZE)
    cluster.kill("n0")
    cluster.erase("n0")
    cluster.start("n0")
    cluster.start("n1")
    assert disk.pread(2 * BLOCK_SIZE, 0) == FIRST + SECOND
