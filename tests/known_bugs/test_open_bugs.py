"""The bugs of docs/known-issues.md. A fix moves its test to the others."""

import os
import shutil
import subprocess
import time

import pytest

from fault_suite.disks import LoopDisk
from harness.block_writer import connect_nbd
from harness.model_disk import ModelDisk, start_import
from known_bugs.expectations import expect_equal, parametrize_trigger

MIB = 1 << 20
CLAIM_LIFETIME_SECONDS = 60

pytestmark = pytest.mark.large


@pytest.mark.root
@parametrize_trigger("the blocks that a node releases from its reserve count towards those that ext4 keeps for root")
def test_unprivileged_node_starts_after_root_has_filled_its_file_system(create_cluster, has_trigger):
    cluster = create_cluster(None, user="nobody")
    directory = cluster.directory / "data/n0"
    LoopDisk(cluster.root / "n0.image", directory, 400 * MIB, ["-m", "5" if has_trigger else "0"])
    try:
        for path in (directory.parent, directory):
            shutil.chown(path, "nobody")
        cluster.start_all(4)
        cluster.create_volume("disk", size="64M", owner="n0", mirror="n1")
        handle = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
        for offset in range(0, 64 * MIB, MIB):
            handle.pwrite(os.urandom(MIB), offset)
        handle.shutdown()
        for _ in range(3):
            time.sleep(1)
            subprocess.run(f"cat /dev/zero >> {directory}/other; sync -f {directory}", shell=True, capture_output=True)
        cluster.kill("n0")
        exit_status = cluster.run("cluster", "start", "n0", expected_status=None).returncode
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
    expect_equal(exit_status, 0)


@parametrize_trigger("a claim is cancelled only by two of its members")
def test_name_of_a_killed_creator_is_free_after_the_loss_of_disks(create_cluster, has_trigger):
    cluster = create_cluster(9)
    disk = ModelDisk(cluster, cluster.start_gateway("nbd"), 32 * MIB)
    disk.modify([(0, 32 * MIB)])
    disk.create_snapshot("a")
    stream = disk.export_stream("a").read_bytes()
    cluster.run("volume", "delete", disk.name, "--force")
    # An import keeps its claim until the end of the stream.
    importer = start_import(cluster, "copy")
    importer.stdin.write(stream[:-MIB])
    nodes = cluster.run_json("node", "list")["nodes"]
    [mirror], [witness] = ([node["name"] for node in nodes if node[f"{role}_count"]] for role in ("mirror", "witness"))
    importer.kill()
    lost_names = [mirror, witness] if has_trigger else [mirror]
    for name in lost_names:
        cluster.kill(name)
    for name in lost_names:
        cluster.erase(name)
        cluster.start(name)
    deadline = time.monotonic() + 1.5 * CLAIM_LIFETIME_SECONDS
    while True:
        result = cluster.run("volume", "create", "copy", "--kind", "block", "--size", "1M", expected_status=None)
        if result.returncode == 0 or time.monotonic() > deadline:
            break
    expect_equal(result.stderr, "")
