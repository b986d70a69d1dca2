"""Tenants are billed for what their clients transfer, once, whatever happens to volumes and nodes."""

import os
import time

from harness import wait_until
from harness.api import SNAPSHOTS, TENANT, VOLUME, DescribedApi
from harness.block_writer import connect_nbd
from harness.nfs_client import FILE_SYNC, OK, WRITE, NfsClient
from harness.s3 import S3Endpoint, expect_s3_error

MIB = 1 << 20
BLOCK_SIZE = 4096
FLUSH_SECONDS = 5


def read_counters(cluster, tenant="acme"):
    usage = cluster.run_json("tenant", "usage", tenant)
    return usage["request_count"], usage["sent_bytes"], usage["received_bytes"]


def create_disk(cluster, *options):
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "4M", "--tenant", "acme", *options)
    return connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")


def write_blocks(handle, count):
    for index in range(count):
        handle.pwrite(os.urandom(BLOCK_SIZE), index * 25 % 1024 * BLOCK_SIZE)


def test_portal_provisions_and_bills_all_three_kinds_through_the_api(create_cluster):
    cluster = create_cluster(5, orchestrator=True)
    operator = DescribedApi(cluster)
    operator.call("put", TENANT + "/quota", {"total_size": "100M"}, tenant="acme")
    operator.call("post", "/volumes", {"name": "bystander", "kind": "file", "tenant": "acme2"}, expected_status=201)
    portal = operator.copy_with_token("--name", "portal", "--tenant", "acme")
    for name, kind in (("disk", "block"), ("tree", "file")):
        portal.call("post", "/volumes", {"name": name, "kind": kind, "size": "16M"}, expected_status=201)
    portal.call("post", "/volumes", {"name": "photos", "kind": "bucket"}, expected_status=201)
    directory = cluster.root / "hypervisor"
    directory.mkdir()
    credential = operator.call("post", "/credentials", {"name": "hv", "volumes": ["disk", "tree"]}, expected_status=201)
    for name, text in credential["files"].items():
        (directory / name).write_text(text)
    previous = portal.call("get", TENANT + "/usage", tenant="acme")
    assert previous["volume_counts"] == {"block": 1, "file": 1, "bucket": 1}
    assert (previous["provisioned_bytes"], previous["total_quota"]) == (32 * MIB, 100 * MIB)
    assert previous["request_count"] == 0

    def read_increase(*keys):
        nonlocal previous
        earlier, previous = previous, portal.call("get", TENANT + "/usage", tenant="acme")
        assert previous["complete"]
        return tuple(previous[key] - earlier[key] for key in keys)

    handle = connect_nbd(cluster.start_gateway("nbd", "--cluster", directory), "disk")
    handle.pwrite(os.urandom(2 * MIB), 0)
    portal.call("post", SNAPSHOTS, {"name": "daily"}, expected_status=201, name="disk")
    handle.pwrite(os.urandom(MIB), 0)
    handle.pread(MIB, 0)
    sent, received, allocated, in_snapshots = read_increase("sent_bytes", "received_bytes", "allocated_bytes",
                                                            "snapshot_bytes")
    assert (sent, received, allocated // MIB, in_snapshots // MIB) == (MIB, 3 * MIB, 3, 1)

    (cluster.mount("tree", "--cluster", directory) / "file").write_bytes(os.urandom(MIB))
    assert len((cluster.mount("tree", "--cluster", directory) / "file").read_bytes()) == MIB
    assert read_increase("sent_bytes", "received_bytes") == (MIB, MIB)

    key = portal.call("post", TENANT + "/keys", expected_status=201, tenant="acme")
    client = S3Endpoint(cluster).create_client(key)
    for size in (100, 200_000, 9 * MIB):  # Inline, cached by the gateway, and in several chunks.
        client.put_object(Bucket="photos", Key="object", Body=os.urandom(size))
        for _ in range(4):
            assert len(client.get_object(Bucket="photos", Key="object")["Body"].read()) == size
        client.get_object(Bucket="photos", Key="object", Range="bytes=10-19")["Body"].read()
        client.head_object(Bucket="photos", Key="object")
        requests, sent, received = read_increase("request_count", "sent_bytes", "received_bytes")
        assert (requests, sent, received) == (7, 4 * size + 10, size)

    for name in ("disk", "tree", "photos"):
        operator.call("delete", VOLUME, query="?force=true", name=name)
    assert read_increase("request_count", "sent_bytes", "received_bytes") == (0, 0, 0)
    assert previous["allocated_bytes"] == 0
    listed = {entry["tenant"]: entry for entry in operator.call("get", "/tenants")["tenants"]}
    assert {**listed["acme"], "unreachable": []} == previous and listed["acme2"]["received_bytes"] == 0
    operator.call("get", TENANT, tenant="acm", expected_status=404)


def test_counters_are_exact_through_moves_clean_restarts_and_the_removal_of_every_node(create_cluster):
    cluster = create_cluster(4)
    handle = create_disk(cluster, "--shard-size", "1M")
    write_blocks(handle, 100)
    cluster.run("move", "disk", "--to", cluster.get_volume("disk")["witness"])
    write_blocks(handle, 100)
    cluster.run("cluster", "down")
    cluster.start_all(8)
    cluster.wait_until_healthy("disk")
    old_names = [f"n{index}" for index in range(4)]
    for name in old_names:
        write_blocks(handle, 25)
        cluster.run("drain", "--node", name)
    for name in old_names:
        cluster.kill(name)
        cluster.erase(name)
    write_blocks(handle, 100)
    assert read_counters(cluster) == (400, 0, 400 * BLOCK_SIZE)


def test_crash_omits_only_the_last_interval_and_a_lost_disk_no_more(create_cluster):
    cluster = create_cluster(5)
    handle = create_disk(cluster, "--owner", "n0", "--mirror", "n1")
    write_blocks(handle, 100)
    time.sleep(FLUSH_SECONDS + 3)
    write_blocks(handle, 10)
    cluster.kill("n0")
    cluster.erase("n0")
    write_blocks(handle, 100)
    assert 200 <= read_counters(cluster)[0] <= 210
    reported = read_counters(cluster)
    for index in range(1, 5):
        cluster.kill(f"n{index}")
    cluster.start_all()
    assert read_counters(cluster) == reported


def test_writes_that_cross_a_failover_count_at_most_once(create_cluster):
    cluster = create_cluster(4)
    handle = create_disk(cluster)
    write_count = 0
    for _ in range(3):
        owner = cluster.wait_until_healthy("disk")["owner"]
        write_blocks(handle, 1)
        write_count += 1
        cookies = [handle.aio_pwrite(bytearray(BLOCK_SIZE * b"x"), index * BLOCK_SIZE) for index in range(200)]
        cluster.pause(owner)
        while handle.aio_in_flight():
            handle.poll(-1)
        write_count += sum(map(handle.aio_command_completed, cookies))
        cluster.resume(owner)
    request_count, _, received_bytes = read_counters(cluster)
    assert 0 < request_count <= write_count and received_bytes == request_count * BLOCK_SIZE


def test_resent_request_counts_once(cluster):
    cluster.run("volume", "create", "tree", "--kind", "file", "--tenant", "acme")
    cluster.run("export", "set", "tree", "127.0.0.1,no_root_squash")
    gateway = cluster.start_gateway("nfs")
    client = NfsClient(gateway, uid=0)
    file_handle = client.create_file(client.mount("tree"), b"file")
    for _ in range(3):
        assert client.call(WRITE, file_handle, 0, 0, BLOCK_SIZE, FILE_SYNC, bytes(BLOCK_SIZE), xid=77)[0] == OK
    assert read_counters(cluster)[2] == BLOCK_SIZE


def test_sharded_bucket_counts_its_bytes_once(cluster):
    cluster.run("volume", "create", "photos", "--kind", "bucket", "--shard-size", "4M", "--tenant", "acme")
    client = S3Endpoint(cluster).create_client(cluster.run_json("key", "create", "--tenant", "acme"))
    for index in range(12):
        client.put_object(Bucket="photos", Key=str(index), Body=os.urandom(2 * MIB))
    for index in range(12):
        client.get_object(Bucket="photos", Key=str(index))["Body"].read()
    assert len(cluster.get_volume("photos")["shards"]) > 1
    assert read_counters(cluster) == (24, 24 * MIB, 24 * MIB)
    assert cluster.run_json("tenant", "usage", "acme")["allocated_bytes"] // MIB == 24


def test_splitting_bucket_counts_each_object_once_and_is_suspended_in_every_range(cluster):
    cluster.run("volume", "create", "logs", "--kind", "bucket", "--shard-size", "1M", "--tenant", "acme")
    key = cluster.run_json("key", "create", "--tenant", "acme")
    client = S3Endpoint(cluster, "--retry-timeout", "60s").create_client(key)
    names = [f"{index * 37 % 200:03}" for index in range(200)]
    object_size = 32 << 10
    for name in names:
        client.put_object(Bucket="logs", Key=name, Body=os.urandom(object_size))
    wait_until(lambda: len(cluster.get_volume("logs")["shards"]) > 3, "the splits")
    for name in names:
        client.get_object(Bucket="logs", Key=name)["Body"].read()
    assert read_counters(cluster) == (400, 200 * object_size, 200 * object_size)
    cluster.run("tenant", "suspend", "acme")
    for name in names[::10]:
        with expect_s3_error("AccountProblem"):
            client.get_object(Bucket="logs", Key=name)


def test_offloaded_tree_counts_its_bytes_once(cluster):
    cluster.run("volume", "create", "tree", "--kind", "file", "--shard-size", "4M", "--tenant", "acme")
    (cluster.mount("tree", "--retry-timeout", "60s") / "file").write_bytes(os.urandom(24 * MIB))
    wait_until(lambda: cluster.get_volume("tree")["shards"][0]["allocated_bytes"] < 8 * MIB, "the offloading")
    assert len((cluster.mount("tree", "--retry-timeout", "60s") / "file").read_bytes()) == 24 * MIB
    assert read_counters(cluster)[1:] == (24 * MIB, 24 * MIB)
    cluster.run("snapshot", "create", "tree@daily")
    (cluster.mount("tree", "--retry-timeout", "60s") / "file").write_bytes(b"")
    wait_until(lambda: cluster.run_json("tenant", "usage", "acme")["snapshot_bytes"] // MIB == 24, "the truncation")


def test_unavailable_volume_makes_the_report_incomplete(cluster):
    create_disk(cluster, "--owner", "n0", "--mirror", "n1")
    cluster.kill("n0")
    cluster.kill("n1")
    usage = cluster.run_json("tenant", "usage", "acme")
    assert (usage["complete"], usage["unreachable"]) == (False, ["n0", "n1"])
    assert "incomplete" in cluster.run("tenant", "list").stdout


def test_unreachable_holders_of_counters_make_the_report_incomplete(create_cluster):
    cluster = create_cluster(9)
    write_blocks(create_disk(cluster), 1)
    volume = cluster.get_volume("disk")
    members = {volume[role] for role in ("owner", "mirror", "witness")}
    stopped_names = sorted({f"n{index}" for index in range(9)} - members)[:3]
    for name, is_complete in zip(stopped_names, (True, True, False)):
        cluster.kill(name)
        assert cluster.run_json("tenant", "usage", "acme")["complete"] == is_complete
