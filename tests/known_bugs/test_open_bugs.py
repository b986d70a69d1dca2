"""The bugs of docs/known-issues.md. A fix moves its test to the others."""

import concurrent.futures
import contextlib
import http.client
import os
import shutil
import subprocess
import time

import pytest

from fault_suite.disks import LoopDisk
from fault_suite.machines import Machines
from harness.block_writer import connect_nbd
from harness.gateway import freeze_gateway
from harness.s3 import S3Endpoint
from known_bugs.expectations import expect_equal, parametrize_trigger

KIB, MIB = 1 << 10, 1 << 20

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
@parametrize_trigger("shards that cannot reach their root's owner add to its limit")
def test_shards_share_the_bandwidth_limit(create_cluster, has_trigger):
    shard_size, duration_seconds = 16 * MIB, 8

    def count_written_bytes(handle, offset):
        byte_count, deadline = 0, time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            handle.pwrite(b"x" * (128 * KIB), offset)
            byte_count += 128 * KIB
        return byte_count

    machines = Machines(cluster := create_cluster(None), 5)
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", 3 * shard_size, "--shard-size", shard_size)
    for index, names in enumerate([{"n0", "n1"}, {"n2", "n3"}, {"n2", "n3"}]):
        shard = cluster.get_volume("disk")["shards"][index]
        copies = {shard["owner"], shard["mirror"]}
        for source, destination in zip(copies - names, names - copies, strict=True):
            cluster.run("move", "disk", "--shard", index, "--from", source, "--to", destination)
    cluster.run("volume", "limit", "disk", "--bandwidth", MIB)
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "30s")
    handles = [connect_nbd(gateway, "disk") for _ in range(3)]
    if has_trigger:
        # The root's owner still opens connections, so it is not replaced.
        host, port = cluster.get_process(cluster.get_volume("disk")["owner"])["address"].split(":")
        rule = f'iifname "port*" ip daddr {host} meta l4proto {{ tcp, udp }} th dport {port} drop;'
        machines.run_in_router("nft", "-f", "-", input="table ip faults {\nchain forward {\n"
                               f"type filter hook forward priority 0; {rule}\n}}\n}}\n")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        byte_count = sum(executor.map(count_written_bytes, handles, [0, shard_size, 2 * shard_size]))
    expect_equal(byte_count <= 1.3 * duration_seconds * MIB, True)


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
