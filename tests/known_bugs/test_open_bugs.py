"""The bugs of docs/known-issues.md. A fix moves its test to the others."""

import contextlib
import http.client
import os
import shutil
import subprocess
import time

import pytest

from fault_suite.disks import LoopDisk
from harness.block_writer import connect_nbd
from harness.gateway import freeze_gateway
from harness.s3 import S3Endpoint
from known_bugs.expectations import expect_equal, parametrize_trigger

MIB = 1 << 20

pytestmark = pytest.mark.large


@parametrize_trigger("a get keeps its version only after its first second", is_strict=False)
def test_get_outlasts_a_stall_of_its_gateway_and_a_deletion(cluster, has_trigger):
    reader, writer = S3Endpoint(cluster), S3Endpoint(cluster)
    key = reader.create_bucket("data")
    writer.create_client(key).put_object(Bucket="data", Key="key", Body=bytes(64 * MIB))
    with contextlib.closing(reader.connect()) as connection:
        connection.request("GET", "/data/key", headers=dict(reader.sign_request(key, "GET", "/data/key")[0].headers))
        response = connection.getresponse()
        assert response.status == 200
        time.sleep(0 if has_trigger else 3)
        with freeze_gateway(reader.gateway):
            writer.create_client(key).delete_object(Bucket="data", Key="key")
            time.sleep(6)
        try:
            size = len(response.read())
        except http.client.IncompleteRead as error:
            size = len(error.partial)
    expect_equal(size, 64 * MIB)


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
