"""The upgrade runbook, from the previous release to this build, under load on all three kinds of volume."""

import contextlib
import os
import random
import subprocess

import pytest

from harness import BINARY, REPOSITORY, dead_hosts, wait_until
from harness.block_writer import BlockWriter, connect_nbd
from harness.files import RETRY_OPTIONS
from harness.mounts import open_on_mounts, read_with_sendfile
from harness.s3 import S3Endpoint
from harness.sharded_tree import ShardedTree
from harness.splitting_bucket import SplittingBucket

pytestmark = [pytest.mark.large, pytest.mark.root]
PREVIOUS_VERSION = "0.5.0"
REFUSED_RELEASE_COMMITS = {"0.2.0": "8336441", "0.3.0": "53698ab", "0.4.0": "170f430"}
NODE_NAMES = ("n0", "n1", "n2", "n3")
VOLUME_NAMES = ("disk", "tree", "bucket")
UPGRADE_PATH_MESSAGE = "upgrade every program to 0.5 first"


class Tenant:
    """Uses each volume through the mount `tree` and its own gateways, which run the cluster's current binary."""

    def __init__(self, cluster, bucket_key, contents, tree):
        self.contents = contents
        self.block_gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
        self.tree = tree
        self.s3_client = S3Endpoint(cluster, *RETRY_OPTIONS).create_client(bucket_key)

    def write_and_check(self):
        for size in (100, 50_000, 1_500_000):
            name = f"item-{len(self.contents)}"
            self.contents[name] = random.Random(name).randbytes(size)
            (self.tree / name).write_bytes(self.contents[name])
            self.s3_client.put_object(Bucket="bucket", Key=name, Body=self.contents[name])
        for name, expected in self.contents.items():
            assert (self.tree / name).read_bytes() == expected, name
            assert self.s3_client.get_object(Bucket="bucket", Key=name)["Body"].read() == expected, name


def test_names_of_the_previous_release_survive_six_dead_hosts(create_cluster, previous_binary):
    cluster = create_cluster(dead_hosts.FLEET_HOST_COUNT, racks=dead_hosts.RACK_COUNT, binary=previous_binary)
    old_endpoint, key = dead_hosts.create_tenant(cluster)
    old_aws = dead_hosts.AwsCli(old_endpoint, key)
    cluster.binary = BINARY
    for index in range(dead_hosts.FLEET_HOST_COUNT):
        cluster.restart(f"n{index}")
        if index % 8 == 7:
            cluster.run("volume", "create", "temporary", "--kind", "file")
            cluster.run("volume", "delete", "temporary", "--force")
    endpoint = S3Endpoint(cluster, *RETRY_OPTIONS)
    aws = dead_hosts.AwsCli(endpoint, key)
    old_aws.run("mb", "s3://late")
    assert aws.list_buckets() == ["late", "old"]
    aws.run("rb", "s3://late")
    dead_hosts.check_operations_with_dead_hosts(cluster, endpoint, key, cluster.kill)


def test_tenants_see_no_error_while_two_versions_run(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary, orchestrator=True)
    # Between hosts the two versions speak TLS, each with its own record layer.
    inventory_file = cluster.directory / "cluster.toml"
    new_file = inventory_file.with_suffix(".new")
    new_file.write_text("encrypt_loopback = true\n" + inventory_file.read_text())
    new_file.replace(inventory_file)
    for name, kind in zip(VOLUME_NAMES, ("block", "file", "bucket")):
        cluster.create_volume(name, kind=kind, owner="n0", mirror="n1")
    cluster.create_volume("second-disk", owner="n1", mirror="n2")
    key, contents = cluster.run_json("key", "create", "--volume", "bucket"), {}
    tree = cluster.mount("tree", *RETRY_OPTIONS)
    tenants = [Tenant(cluster, key, contents, tree)]
    # The package replaces the command line everywhere, and a gateway may restart, before the first node does.
    cluster.binary = BINARY
    tenants.append(Tenant(cluster, key, contents, cluster.mount("tree", *RETRY_OPTIONS)))

    with contextlib.ExitStack() as writers:
        for tenant, name in zip(tenants, ("disk", "second-disk")):
            writers.enter_context(BlockWriter(tenant.block_gateway, name))
        for node_name in NODE_NAMES:
            cluster.run("node", "maintenance", node_name)
            cluster.run("cluster", "stop", node_name)
            for tenant in tenants:
                tenant.write_and_check()
            cluster.start(node_name)
            cluster.run("node", "maintenance", node_name, "--end")
            for name in VOLUME_NAMES:
                volume = cluster.wait_until_healthy(name)
                (spare,) = set(NODE_NAMES) - {volume["owner"], volume["mirror"], volume["witness"]}
                cluster.run("move", name, "--to", spare)
                cluster.run("move", name, "--to", volume["owner"])
            is_mixed = f" with version {PREVIOUS_VERSION}" in cluster.run("status").stdout
            assert is_mixed == (node_name != NODE_NAMES[-1])
            cluster.create_volume(f"created-after-{node_name}")
            cluster.run("verify")
        cluster.restart("orchestrator")
        for tenant in tenants:
            tenant.write_and_check()


def test_oversized_bucket_of_release_0_4_splits(create_cluster, build_release):
    cluster = create_cluster(len(NODE_NAMES), binary=build_release(REFUSED_RELEASE_COMMITS["0.4.0"]))
    old_endpoint = S3Endpoint(cluster, *RETRY_OPTIONS)
    bucket = SplittingBucket(old_endpoint, "old")
    bucket.put_object("d0/large", 2 << 20)
    bucket.put_random_objects(200)
    old_endpoint.gateway.stop()
    cluster.binary = BINARY
    for action in (cluster.kill, cluster.start):
        for name in NODE_NAMES:
            action(name)
    bucket.client = S3Endpoint(cluster, *RETRY_OPTIONS).create_client(bucket.key)
    bucket.put_random_objects(10)
    wait_until(lambda: bucket.count_ranges() >= 7, "the splits", 120)
    bucket.put_random_objects(10)
    bucket.verify_objects(bucket.client)


def test_previous_node_gets_no_role_in_an_upgraded_cluster(create_cluster, previous_binary):
    cluster = create_cluster(5)
    # Without an orchestrator, the first use of a feature that 0.5 lacks records the nodes' level.
    ShardedTree(cluster, "tree").write_offloaded_file("file", 1 << 20)
    cluster.run("snapshot", "create", "tree@base")
    cluster.run("volume", "create", "clone", "--from-snapshot", "tree@base")
    cluster.run("drain", "--node", "n4")
    cluster.create_volume("disk", owner="n0", mirror="n1")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    connect_nbd(gateway, "disk").pwrite(b"data", 0)
    cluster.kill("n4")
    cluster.erase("n4")
    cluster.binary = previous_binary
    cluster.start("n4")
    cluster.binary = BINARY
    cluster.run("node", "uncordon", "n4")
    for arguments in [("move", "disk", "--to", "n4"), ("volume", "create", "new", "--kind", "file", "--owner", "n4")]:
        assert "upgrade fhv on that node" in cluster.run(*arguments, expected_status=3).stderr
    cluster.run("volume", "create", *(f"new{index}" for index in range(10)), "--kind", "file")
    # An earlier command lacks that check, so the nodes must refuse.
    cluster.binary = previous_binary
    assert "upgrade fhv on that node" in cluster.run("move", "disk", "--to", "n4", expected_status=3).stderr
    cluster.binary = BINARY
    cluster.kill("n0")
    assert connect_nbd(gateway, "disk").pread(4, 0) == b"data"
    for volume in cluster.scan()["volumes"]:
        assert "n4" not in (volume["owner"], volume["mirror"], volume["witness"])


def test_changes_of_a_previous_mount_reach_the_kernel_of_a_current_one(cluster, previous_binary):
    cluster.create_volume("tree", kind="file")
    current_mount = cluster.mount("tree")
    cluster.binary = previous_binary
    previous_mount = cluster.mount("tree")
    cluster.binary = BINARY
    with open_on_mounts([current_mount, previous_mount], b"old") as (current, previous):
        assert read_with_sendfile(current) == b"old"
        os.pwrite(previous, b"newer", 0)
        assert read_with_sendfile(current) == b"newer"


def test_recorded_history_keeps_every_promise_during_an_upgrade_and_drains(previous_binary, tmp_path):
    subprocess.run([REPOSITORY / "bench/scenario", "upgrade", "--fhv", BINARY, "--previous-fhv", previous_binary,
                    "--volumes", "3", "--heavy", "--drain-rack", "r0", "--drain-rack", "r1", "--link-rate", "300mbit",
                    "--output-directory", tmp_path], check=True)


def test_idle_client_of_a_previous_gateway_blocks_restore_and_deletion(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    cluster.create_volume("disk")
    cluster.run("snapshot", "create", "disk@s")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    writer, reader = connect_nbd(gateway, "disk"), connect_nbd(gateway, "disk@s")
    writer.pwrite(b"old", 0)
    cluster.binary = BINARY
    for name in NODE_NAMES:
        cluster.restart(name)
        cluster.wait_until_healthy("disk")
    for action in ("restore", "delete"):
        assert cluster.run_json("snapshot", action, "disk@s", expected_status=3)["error"] == "busy"
    assert (writer.pread(3, 0), reader.pread(3, 0)) == (b"old", bytes(3))


@pytest.mark.parametrize("version", REFUSED_RELEASE_COMMITS)
def test_earlier_release_is_refused_in_both_directions_and_upgrades_offline(create_cluster, build_release, version):
    earlier_binary = build_release(REFUSED_RELEASE_COMMITS[version])
    cluster = create_cluster(len(NODE_NAMES), binary=earlier_binary)
    cluster.create_volume("disk")
    gateway = cluster.start_gateway("nbd")
    connect_nbd(gateway, "disk").pwrite(b"old", 0)
    gateway.stop()
    cluster.binary = BINARY
    assert UPGRADE_PATH_MESSAGE in cluster.run("volume", "delete", "disk", "--force", expected_status=None).stderr
    for action in (cluster.kill, cluster.start):
        for name in NODE_NAMES:
            action(name)
    cluster.wait_until_healthy("disk")
    cluster.binary = earlier_binary
    assert UPGRADE_PATH_MESSAGE in cluster.run("volume", "delete", "disk", expected_status=None).stderr
    cluster.binary = BINARY
    assert connect_nbd(cluster.start_gateway("nbd"), "disk").pread(3, 0) == b"old"
