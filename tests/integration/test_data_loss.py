"""A volume whose two copies are rolled back stops until an operator accepts the loss (R18, R20)."""

import contextlib
import shutil
import time
from pathlib import Path

import nbd
import pytest

from harness import wait_until
from harness.block_writer import connect_nbd

BLOCK_SIZE = 4096
COPY_NAMES = ("n0", "n1")


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    return cluster


@pytest.fixture
def gateway(cluster):
    """Has written the first block, after which both copies' data directories were saved."""
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "5s")
    connect_nbd(gateway, "disk").pwrite(b"a" * BLOCK_SIZE, 0)
    for name in COPY_NAMES:
        directory = cluster.get_process(name)["data_directory"]
        cluster.run("cluster", "stop", name)
        shutil.copytree(directory, cluster.root / name)
        cluster.start(name)
        cluster.wait_until_healthy("disk")
    return gateway


def write_second_block(cluster, gateway):
    """If a copy stalls, the witness substitutes for it, and would supply the write after the rollback."""
    connect_nbd(gateway, "disk").pwrite(b"b" * BLOCK_SIZE, BLOCK_SIZE)
    volume = cluster.wait_until_healthy("disk")
    assert {volume["owner"], volume["mirror"]} == set(COPY_NAMES)


def roll_back_copies(cluster):
    for name in COPY_NAMES:
        cluster.kill(name)
    for name in COPY_NAMES:
        cluster.erase(name)
        shutil.move(cluster.root / name, cluster.get_process(name)["data_directory"])
        cluster.start(name)


def assert_service_after_acceptance(cluster, gateway):
    wait_until(lambda: cluster.get_volume("disk")["lost_writes"] > 0)  # The attachment is a mutation too.
    assert cluster.get_volume("disk")["state"] == "degraded"
    assert "accept-loss" in cluster.run("status").stdout
    cluster.run("volume", "accept-loss", "disk")
    assert connect_nbd(gateway, "disk").pread(2 * BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE + bytes(BLOCK_SIZE)
    assert cluster.wait_until_healthy("disk")["lost_writes"] == 0
    cluster.run("verify", "disk")


def test_rolled_back_copies_serve_only_after_the_loss_is_accepted(cluster, gateway):
    write_second_block(cluster, gateway)
    assert "no data loss" in cluster.run("volume", "accept-loss", "disk", expected_status=3).stderr
    cluster.run("volume", "limit", "disk", "--iops", "10000")  # Tells the witness the committed sequence at once.
    roll_back_copies(cluster)
    assert_service_after_acceptance(cluster, gateway)


@pytest.mark.parametrize("paused_name", COPY_NAMES)
def test_loss_is_accepted_after_a_pause_of_a_copy(cluster, gateway, paused_name):
    write_second_block(cluster, gateway)
    cluster.run("volume", "limit", "disk", "--iops", "10000")
    roll_back_copies(cluster)
    wait_until(lambda: cluster.get_volume("disk")["lost_writes"] > 0)
    cluster.pause(paused_name)
    acceptance = cluster.spawn("volume", "accept-loss", "disk")
    time.sleep(3)
    cluster.resume(paused_name)
    assert acceptance.wait() == 0, acceptance.stderr.read()
    assert cluster.wait_until_healthy("disk")["lost_writes"] == 0


def test_gateway_reveals_a_loss_that_the_witness_never_heard_of(cluster, gateway):
    handle = connect_nbd(gateway, "disk")
    cluster.kill("n2")
    handle.pwrite(b"b" * BLOCK_SIZE, BLOCK_SIZE)
    roll_back_copies(cluster)
    cluster.start("n2")
    with pytest.raises(nbd.Error):
        handle.pread(BLOCK_SIZE, BLOCK_SIZE)
    assert_service_after_acceptance(cluster, gateway)


def test_disk_with_discarded_writes_supplies_a_block_that_the_owner_has_lost(cluster, gateway):
    write_second_block(cluster, gateway)
    cluster.run("volume", "limit", "disk", "--iops", "10000")
    directories = {name: Path(cluster.get_process(name)["data_directory"]) for name in COPY_NAMES}
    cluster.pause("n1")
    shutil.copytree(directories["n1"], cluster.root / "current")
    roll_back_copies(cluster)
    assert_service_after_acceptance(cluster, gateway)

    for name in COPY_NAMES:
        cluster.run("cluster", "stop", name)
    segments = [path for path in (directories["n0"] / "segments").iterdir() if b"a" * 256 in path.read_bytes()]
    assert segments
    for path in segments:
        path.write_bytes(path.read_bytes().replace(b"a" * 256, b"c" * 256))
    cluster.erase("n1")
    shutil.move(cluster.root / "current", directories["n1"])
    for name in COPY_NAMES:
        cluster.start(name)

    def read_blocks():
        with contextlib.suppress(nbd.Error):
            return connect_nbd(gateway, "disk").pread(2 * BLOCK_SIZE, 0)

    assert wait_until(read_blocks) == b"a" * BLOCK_SIZE + bytes(BLOCK_SIZE)
