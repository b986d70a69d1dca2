"""A restore that does not fit is refused, and one that cannot continue is visible to any operator."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import wait_until
from harness.block_writer import connect_nbd
from harness.environment import read_process_state
from harness.files import RETRY_OPTIONS

MIB = 1 << 20
SIZE = 40 * MIB


@pytest.fixture
def blocked_cluster(create_cluster):
    """The restore of disk@first lacks the space of the volume "filler". disk@second has the same content."""
    cluster = create_cluster(3, arguments=["--capacity", "128M"])
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    for name in ("disk", "filler"):
        cluster.create_volume(name, size=SIZE, owner="n0", mirror="n1")
        handle = connect_nbd(gateway, name)
        for offset in range(0, SIZE, MIB):
            handle.pwrite(os.urandom(MIB), offset)
        if name == "disk":
            cluster.run("snapshot", "create", "disk@first")
            cluster.run("snapshot", "create", "disk@second")
            handle.trim(SIZE, 0)
        handle.shutdown()
        if name == "disk":  # The filler takes the space after the restore has checked it.
            cluster.set_breakpoint("restore", "checked")
            command = cluster.spawn("snapshot", "restore", "disk@first")
            wait_until(lambda: read_process_state(command.pid) == "T", "the restore to pass its checks")
            for node_name in ("n0", "n1", "n2"):
                cluster.kill(node_name)  # That ends its reservations.
            cluster.start_all()
            cluster.wait_until_healthy("disk")

    command.send_signal(signal.SIGCONT)
    assert "bytes free" in command.communicate(timeout=60)[1]
    assert command.returncode == 1
    return cluster


def test_snapshot_is_deleted_after_its_reader_has_closed_during_a_blocked_restore(blocked_cluster):
    connect_nbd(blocked_cluster.start_gateway("nbd", *RETRY_OPTIONS), "disk@second").shutdown()
    blocked_cluster.run("snapshot", "delete", "disk@second")


def test_volume_is_at_risk_while_its_restore_lacks_space(blocked_cluster):
    cluster = blocked_cluster
    damage = wait_until(lambda: cluster.run_json("volume", "show", "disk")["damage"], "the report of the restore")
    assert "a restore is blocked" in damage and "bytes free" in damage
    status = cluster.run_json("status", expected_status=None)
    assert status["at_risk_count"] == 1 and "a restore is blocked" in str(status["at_risk"])

    cluster.run("volume", "delete", "filler", "--force")
    wait_until(lambda: not cluster.run_json("snapshot", "list", "disk")["restore"], "the end of the restore")
    wait_until(lambda: cluster.run_json("status")["at_risk_count"] == 0, "the end of the report")


@pytest.mark.root
def test_restore_of_small_files_finishes_once_its_space_check_passes(create_cluster):
    cluster = create_cluster(3, arguments=["--capacity", "128M"])
    cluster.create_volume("tree", kind="file", owner="n0", mirror="n1")
    cluster.create_volume("filler", size="128M", owner="n0", mirror="n1")
    mount = cluster.start_mount("tree", *RETRY_OPTIONS)
    paths = [mount.path / str(index) for index in range(2500)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda path: path.write_bytes(os.urandom(4000)), paths))
        cluster.run("snapshot", "create", "tree@first")
        list(pool.map(os.unlink, paths))
    mount.stop()
    filler = connect_nbd(cluster.start_gateway("nbd", *RETRY_OPTIONS), "filler")
    with pytest.raises(nbd.Error, match="No space"):
        for offset in range(0, 128 * MIB, MIB):
            filler.pwrite(os.urandom(MIB), offset)

    while (result := cluster.run("snapshot", "restore", "tree@first", expected_status=None)).returncode == 3:
        assert "the restore needs" in result.stderr
        offset -= MIB
        filler.trim(MIB, offset)
    wait_until(lambda: not cluster.run_json("snapshot", "list", "tree")["restore"], "the end of the restore")
    assert len(os.listdir(cluster.mount("tree"))) == len(paths)
