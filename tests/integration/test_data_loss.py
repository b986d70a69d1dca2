"""A volume whose two copies are rolled back stops until an operator accepts the loss (R18)."""

import shutil

from harness import wait_until
from harness.block_writer import connect_nbd

BLOCK_SIZE = 4096
COPY_NAMES = ("n0", "n1")


def test_rolled_back_copies_serve_only_after_the_loss_is_accepted(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "30s")
    connect_nbd(gateway, "disk").pwrite(b"a" * BLOCK_SIZE, 0)
    directories = {name: cluster.get_process(name)["data_directory"] for name in COPY_NAMES}
    for name, directory in directories.items():
        cluster.run("cluster", "stop", name)
        shutil.copytree(directory, cluster.root / name)
        cluster.start(name)
        cluster.wait_until_healthy("disk")
    connect_nbd(gateway, "disk").pwrite(b"b" * BLOCK_SIZE, BLOCK_SIZE)
    assert "no data loss" in cluster.run("volume", "accept-loss", "disk", expected_status=3).stderr
    cluster.run("volume", "limit", "disk", "--iops", "10000")  # Tells the witness the committed sequence at once.

    for name in COPY_NAMES:
        cluster.kill(name)
    for name, directory in directories.items():
        cluster.erase(name)
        shutil.move(cluster.root / name, directory)
        cluster.start(name)

    wait_until(lambda: cluster.get_volume("disk")["lost_writes"] > 0)  # The attachment is a mutation too.
    assert cluster.get_volume("disk")["state"] == "degraded"
    assert "accept-loss" in cluster.run("status").stdout
    cluster.run("volume", "accept-loss", "disk")
    assert connect_nbd(gateway, "disk").pread(2 * BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE + bytes(BLOCK_SIZE)
    assert cluster.wait_until_healthy("disk")["lost_writes"] == 0
    cluster.run("verify", "disk")
