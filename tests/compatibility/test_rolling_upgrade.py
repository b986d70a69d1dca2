"""The upgrade runbook, from the previous release to this build, under load on all three kinds of volume."""

import contextlib
import http.client
import os
import random
import signal
import subprocess
import time

import nbd
import pytest

from harness import BINARY, REPOSITORY, dead_hosts
from harness.block_writer import BlockWriter, connect_nbd
from harness.environment import accepts_connections, reserve_port, wait_until
from harness.files import RETRY_OPTIONS
from harness.gateway import Server, UnixGateway
from harness.s3 import S3Endpoint

pytestmark = [pytest.mark.large, pytest.mark.root]
RELEASE_COMMITS = {"0.2.0": "8336441", "0.3.0": "53698ab"}
NODE_NAMES = ("n0", "n1", "n2", "n3")
VOLUME_NAMES = ("disk", "tree", "bucket")
SHARD_SIZE_COMMAND = ("volume", "resize", "bucket", "--size", "1G", "--shard-size", "2M")
OUTDATED_CALLER_MESSAGE = "sharding needs every gateway and orchestrator to be upgraded"
UPGRADE_MESSAGE = "upgrade fhv and restart it"
ORCHESTRATOR_GRACE_SECONDS = 2
MAX_IDLE_CONNECTION_SECONDS = 120


@contextlib.contextmanager
def use_binary(cluster, binary):
    original_binary, cluster.binary = cluster.binary, binary
    yield
    cluster.binary = original_binary


@contextlib.contextmanager
def keep_connections(server):
    """Freezes the process, so that its connections do not time out on a slow machine."""
    server.process.send_signal(signal.SIGSTOP)
    yield
    server.process.send_signal(signal.SIGCONT)


def wait_until_accepted(cluster, *arguments):
    wait_until(lambda: cluster.run(*arguments, expected_status=None).returncode == 0, f"the success of {arguments}",
               MAX_IDLE_CONNECTION_SECONDS + 30, interval=0.5)


class Orchestrator(Server):
    def __init__(self, cluster):
        self.port = reserve_port()
        super().__init__(cluster, f"orchestrator-{self.port}", [
            "orchestrator", "run", "--listen", f"127.0.0.1:{self.port}", "--grace", f"{ORCHESTRATOR_GRACE_SECONDS}s"])

    def is_ready(self):
        return accepts_connections("127.0.0.1", self.port)

    def has_scanned(self):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port)) as connection:
            connection.request("GET", "/metrics")
            return b"fhv_fleet_volumes" in connection.getresponse().read()


class Tenant:
    """Uses each volume through its own gateways, which run the cluster's current binary."""

    def __init__(self, cluster, bucket_key, contents):
        self.contents = contents
        self.block_gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
        self.tree = cluster.mount("tree", *RETRY_OPTIONS)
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


def test_bucket_of_the_previous_release_grows_shards_once_every_node_is_upgraded(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    old_endpoint = S3Endpoint(cluster)
    key = old_endpoint.create_bucket("bucket")
    contents = {name: os.urandom(3 << 20) for name in ("old", "new")}
    assert old_endpoint.send_signed(key, "PUT", "/bucket/old", body=contents["old"]).status == 200
    cluster.binary = BINARY
    for node_name in NODE_NAMES:
        assert "upgraded" in cluster.run(*SHARD_SIZE_COMMAND, expected_status=None).stderr
        cluster.restart(node_name)
        cluster.wait_until_healthy("bucket")
    assert old_endpoint.send_signed(key, "GET", "/bucket/old").body == contents["old"]
    with keep_connections(old_endpoint.gateway):
        assert OUTDATED_CALLER_MESSAGE in cluster.run(*SHARD_SIZE_COMMAND, expected_status=1).stderr
    assert old_endpoint.send_signed(key, "GET", "/bucket/old").body == contents["old"]
    # The gateway closes its connections once it is idle, and is then unknown to the nodes.
    wait_until_accepted(cluster, *SHARD_SIZE_COMMAND)
    endpoint = S3Endpoint(cluster, *RETRY_OPTIONS)
    assert endpoint.send_signed(key, "PUT", "/bucket/new", body=contents["new"]).status == 200
    assert [shard["allocated_bytes"] >> 20 for shard in cluster.get_volume("bucket")["shards"]] == [3, 3]
    for name, data in contents.items():
        assert endpoint.send_signed(key, "GET", f"/bucket/{name}").body == data
        for method in ("GET", "PUT", "DELETE"):
            response = old_endpoint.send_signed(key, method, f"/bucket/{name}")
            assert response.status == 500 and UPGRADE_MESSAGE.encode() in response.body
        assert endpoint.send_signed(key, "GET", f"/bucket/{name}").body == data


def test_names_of_the_previous_release_survive_six_dead_hosts(create_cluster, previous_binary):
    cluster = create_cluster(dead_hosts.FLEET_HOST_COUNT, racks=dead_hosts.RACK_COUNT, binary=previous_binary)
    old_endpoint, key = dead_hosts.create_tenant(cluster)
    old_aws = dead_hosts.AwsCli(old_endpoint, key)
    cluster.binary = BINARY
    for index in range(dead_hosts.FLEET_HOST_COUNT):
        cluster.restart(f"n{index}")
        if index % 8 == 7:  # The last of these creations builds the name index.
            cluster.run("volume", "create", "temporary", "--kind", "file")
            cluster.run("volume", "delete", "temporary", "--force")
    endpoint = S3Endpoint(cluster, *RETRY_OPTIONS)
    aws = dead_hosts.AwsCli(endpoint, key)
    # The nodes register the names of a creator that knows no index.
    old_aws.run("mb", "s3://late")
    assert aws.list_buckets() == ["late", "old"]
    aws.run("rb", "s3://late")
    dead_hosts.check_operations_with_dead_hosts(cluster, endpoint, key, cluster.kill)


def test_orchestrator_of_the_previous_release_prevents_sharding_or_is_refused(create_cluster, previous_binary):
    def start_previous_orchestrator():
        with use_binary(cluster, previous_binary):
            return Orchestrator(cluster).start()

    def list_generations():
        return {(volume["name"], shard["index"]): shard["generation"]
                for volume in cluster.scan()["volumes"] for shard in volume["shards"]}

    cluster = create_cluster(9, racks=3)
    for index in range(12):
        cluster.create_volume(f"whole-{index}")
    orchestrator = start_previous_orchestrator()
    wait_until(orchestrator.has_scanned, "the orchestrator's first scan")
    with keep_connections(orchestrator):
        assert OUTDATED_CALLER_MESSAGE in cluster.run("volume", "create", "default", "--kind", "block",
                                                      "--size", "1T").stderr
    assert len(cluster.get_volume("default")["shards"]) == 1
    orchestrator.stop()
    # Only three of the nine nodes get a record that the previous release cannot decode.
    wait_until_accepted(cluster, "volume", "create", "bucket", "--kind", "bucket", "--shard-size", "1M")
    volume = cluster.get_volume("bucket")
    cluster.restart(min({f"n{index}" for index in range(9)} - {volume["owner"], volume["mirror"], volume["witness"]}))
    for name in {name for name, _ in list_generations()}:
        cluster.wait_until_healthy(name)
    generations = list_generations()

    orchestrator = start_previous_orchestrator()
    with use_binary(cluster, previous_binary):
        for command in (["scan"], ["status"], ["volume", "delete", "whole-0"]):
            assert UPGRADE_MESSAGE in cluster.run(*command, expected_status=3).stderr
        cluster.run("volume", "create", "bucket", "--kind", "bucket", expected_status=1)
    time.sleep(3 * ORCHESTRATOR_GRACE_SECONDS)
    orchestrator.stop()
    assert list_generations() == generations


def test_snapshots_wait_for_the_last_node(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    connect_nbd(gateway, "disk").pwrite(b"old", 0)
    cluster.binary = BINARY
    for name in NODE_NAMES:
        refusal = cluster.run_json("snapshot", "create", "disk@s", expected_status=None)
        assert refusal["error"] == "unsupported" and f"node '{name}' runs version" in refusal["message"]
        cluster.restart(name)
        cluster.wait_until_healthy("disk")
    # A connected gateway keeps the cluster open to the scans of its version.
    assert connect_nbd(gateway, "disk").pread(3, 0) == b"old"
    cluster.run("snapshot", "create", "disk@s")

    connect_nbd(gateway, "disk").pwrite(b"new", 0)
    assert connect_nbd(cluster.start_gateway("nbd"), "disk@s").pread(3, 0) == b"old"
    with use_binary(cluster, previous_binary):
        assert "has snapshots" in cluster.run("volume", "delete", "disk", expected_status=3).stderr


@pytest.mark.parametrize("version", RELEASE_COMMITS)
def test_tenants_see_no_error_while_two_versions_run(create_cluster, build_release, version):
    cluster = create_cluster(len(NODE_NAMES), binary=build_release(RELEASE_COMMITS[version]), orchestrator=True)
    # Between hosts the two versions speak TLS, each with its own record layer.
    inventory_file = cluster.directory / "cluster.toml"
    new_file = inventory_file.with_suffix(".new")
    new_file.write_text("encrypt_loopback = true\n" + inventory_file.read_text())
    new_file.replace(inventory_file)
    for name, kind in zip(VOLUME_NAMES, ("block", "file", "bucket")):
        cluster.create_volume(name, kind=kind, owner="n0", mirror="n1")
    cluster.create_volume("second-disk", owner="n1", mirror="n2")
    key, contents = cluster.run_json("key", "create", "--volume", "bucket"), {}
    tenants = [Tenant(cluster, key, contents)]
    # The package replaces the command line everywhere, and a gateway may restart, before the first node does.
    cluster.binary = BINARY
    tenants.append(Tenant(cluster, key, contents))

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
            is_mixed = f" with version {version}" in cluster.run("status").stdout
            assert is_mixed == (node_name != NODE_NAMES[-1])
            cluster.create_volume(f"created-after-{node_name}")
            cluster.run("verify")
        cluster.restart("orchestrator")
        for tenant in tenants:
            tenant.write_and_check()


@pytest.mark.parametrize("version", RELEASE_COMMITS)
def test_recorded_history_keeps_every_promise_during_an_upgrade_and_drains(build_release, version, tmp_path):
    previous_binary = build_release(RELEASE_COMMITS[version])
    subprocess.run([REPOSITORY / "bench/scenario", "upgrade", "--fhv", BINARY, "--previous-fhv", previous_binary,
                    "--volumes", "3", "--heavy", "--drain-rack", "r0", "--drain-rack", "r1", "--link-rate", "300mbit",
                    "--output-directory", tmp_path], check=True)


def test_disk_of_the_previous_release_gains_shards_once_every_node_is_upgraded(create_cluster, previous_binary):
    def count_shards(name):
        return len(cluster.get_volume(name)["shards"])

    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    cluster.create_volume("disk", size="100G")
    previous_gateway = cluster.start_gateway("nbd")
    connect_nbd(previous_gateway, "disk").pwrite(b"old", 99 << 30)
    cluster.binary = BINARY
    for node_name in NODE_NAMES:
        assert "upgraded" in cluster.run("volume", "create", "refused", "--kind", "block", "--size", "8M",
                                         "--shard-size", "1M", expected_status=None).stderr
        cluster.create_volume(f"before-{node_name}", size="1T")
        assert count_shards(f"before-{node_name}") == 1
        cluster.restart(node_name)
        cluster.wait_until_healthy("disk")
    cluster.create_volume("kept-whole", size="1T", owner="n0")
    connect_nbd(previous_gateway, "kept-whole").pwrite(b"old", 999 << 30)
    previous_handle = connect_nbd(previous_gateway, "disk")
    assert previous_handle.pread(3, 99 << 30) == b"old"

    with keep_connections(previous_gateway):
        assert OUTDATED_CALLER_MESSAGE in cluster.run("volume", "resize", "disk", "--size", "128G", "--shard-size",
                                                      "32G", expected_status=1).stderr
    assert previous_handle.pread(3, 99 << 30) == b"old"
    wait_until_accepted(cluster, "volume", "create", "sharded", "--kind", "block", "--size", "8M", "--shard-size", "1M")
    cluster.run("volume", "resize", "disk", "--size", "300G")
    assert count_shards("disk") == 4
    assert connect_nbd(previous_gateway, "kept-whole").pread(3, 999 << 30) == b"old"
    with pytest.raises(nbd.Error):
        previous_handle.pwrite(b"bad", 99 << 30)
    with pytest.raises(nbd.Error):
        connect_nbd(previous_gateway, "disk")
    handle = connect_nbd(cluster.start_gateway("nbd", *RETRY_OPTIONS), "disk")
    handle.pwrite(b"across", (128 << 30) - 3)
    assert handle.pread(3, 99 << 30) + handle.pread(6, (128 << 30) - 3) == b"oldacross"


def upgrade_nodes(cluster, node_names):
    cluster.binary = BINARY
    for name in node_names:
        cluster.restart(name)
        cluster.wait_until_healthy("disk")


def test_previous_gateway_blocks_restores_deletions_and_quotas(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    cluster.create_volume("disk")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    upgrade_nodes(cluster, NODE_NAMES)
    cluster.run("key", "create", "--tenant", "acme")
    handle = connect_nbd(gateway, "disk")
    handle.pwrite(b"old", 0)

    def expect_refusal(*arguments):
        handle.pwrite(b"new", 0)
        assert "an earlier version is connected" in cluster.run(*arguments, expected_status=1).stderr

    expect_refusal("volume", "delete", "disk")
    cluster.run("snapshot", "create", "disk@s")
    expect_refusal("snapshot", "restore", "disk@s")
    expect_refusal("tenant", "quota", "acme", "--size", "10M")
    assert handle.pread(3, 0) == b"new"


def test_first_snapshot_waits_for_an_unresponsive_member_of_the_previous_release(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    witness = cluster.get_volume("disk")["witness"]
    cluster.binary = BINARY
    other_names = [name for name in NODE_NAMES if name != witness]
    for action in (cluster.kill, cluster.start):
        for name in other_names:
            action(name)
    cluster.wait_until_healthy("disk")
    cluster.kill(witness)
    assert f"version of node '{witness}'" in cluster.run("snapshot", "create", "disk@s", expected_status=1).stderr
    cluster.start(witness)
    cluster.run("snapshot", "create", "disk@s")


def test_holder_keeps_writing_under_an_owner_of_the_previous_release(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    with use_binary(cluster, BINARY):
        cluster.restart("n0")
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.binary = BINARY
    gateway = cluster.start_gateway("nbd", "--exclusive", "h1", *RETRY_OPTIONS)
    handle = connect_nbd(gateway, "disk")
    handle.pwrite(b"old", 0)
    cluster.kill("n0")
    connect_nbd(gateway, "disk").shutdown()
    handle.pwrite(b"new", 0)
    cluster.start("n0")
    assert "every node" in cluster.run("attachment", "share", "disk", "--holder", "h2", expected_status=1).stderr


def test_guest_that_runs_through_the_upgrade_counts_until_a_reset(create_cluster, previous_binary):
    def write_disk():
        handle = nbd.NBD()
        handle.connect_uri(uri)
        handle.pwrite(b"guest", 0)
        return handle

    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    cluster.create_volume("disk")
    gateway = UnixGateway(cluster, "--exclusive", "h1").start()
    uri = f"nbd+unix:///disk?socket={gateway.path}"
    write_disk()
    upgrade_nodes(cluster, NODE_NAMES)
    gateway.stop()
    gateway.start()
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write 4k 512", uri], check=True)
    assert "before 0.4" in cluster.run("volume", "delete", "disk", expected_status=3).stderr
    write_disk().shutdown()
    assert "before 0.4" in cluster.run("volume", "delete", "disk", expected_status=3).stderr
    cluster.run("attachment", "reset", "disk")
    cluster.run("volume", "delete", "disk")


def test_client_of_the_previous_gateway_counts_without_a_write(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    cluster.create_volume("disk")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    guest = connect_nbd(gateway, "disk")
    upgrade_nodes(cluster, NODE_NAMES)
    guest.pread(512, 0)
    gateway.kill()
    assert "attachment reset" in cluster.run("volume", "delete", "disk", expected_status=3).stderr


@pytest.mark.parametrize("is_gateway_upgraded", [False, True])
def test_idle_client_is_recorded_once_the_owner_is_upgraded(create_cluster, build_release, is_gateway_upgraded):
    previous_binary = build_release(RELEASE_COMMITS["0.3.0"])
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    cluster.create_volume("disk")
    with use_binary(cluster, BINARY if is_gateway_upgraded else previous_binary):
        gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    guest = nbd.NBD()
    guest.connect_uri(f"nbd://{gateway.address}/disk")
    guest.pread(512, 0)
    cluster.binary = BINARY
    for node_name in NODE_NAMES:
        cluster.restart(node_name)
        cluster.wait_until_healthy("disk")
    wait_until(lambda: cluster.get_volume("disk")["allocated_bytes"] > 0, "the storage of the record")
    gateway.kill()
    assert "attachment reset" in cluster.run("volume", "delete", "disk", expected_status=3).stderr


def test_deletion_of_an_unwritten_disk_from_before_the_upgrade_reserves_its_name(create_cluster, build_release):
    cluster = create_cluster(len(NODE_NAMES), binary=build_release(RELEASE_COMMITS["0.3.0"]))
    names = ["previous-command", "reset", "previous-nodes"]
    for name in names[:2]:
        cluster.create_volume(name)
    cluster.binary = BINARY
    cluster.create_volume("previous-nodes")
    for node_name in NODE_NAMES:
        cluster.restart(node_name)
        for name in names:
            cluster.wait_until_healthy(name)
    cluster.create_volume("current")
    cluster.run("attachment", "reset", "reset")
    cluster.run("volume", "delete", *names, "current")
    for name in ("previous-command", "previous-nodes"):
        refusal = cluster.run("volume", "create", name, "--kind", "block", "--size", "1M", expected_status=3)
        assert f"fhv attachment reset {name}" in refusal.stderr
        cluster.run("attachment", "reset", name)
    for name in (*names, "current"):
        cluster.create_volume(name)


def test_deletion_reserves_the_name_of_a_disk_that_a_previous_node_can_have_owned(create_cluster, build_release):
    cluster = create_cluster(len(NODE_NAMES), binary=build_release(RELEASE_COMMITS["0.3.0"]))
    cluster.binary = BINARY
    for node_name in NODE_NAMES[:-1]:
        cluster.restart(node_name)
    cluster.create_volume("reset", owner="n0", mirror="n1")
    cluster.run("attachment", "reset", "reset")
    cluster.kill("n3")
    cluster.create_volume("created", owner="n0", mirror="n1")
    cluster.start("n3")
    for name in ("reset", "created"):
        cluster.wait_until_healthy(name)
        cluster.run("volume", "delete", name)
        refusal = cluster.run("volume", "create", name, "--kind", "block", "--size", "1M", expected_status=3)
        assert f"fhv attachment reset {name}" in refusal.stderr
