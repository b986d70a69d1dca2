"""A suspended tenant's clients are refused on every protocol, and find their data intact afterwards."""

import errno
import os
import subprocess

import nbd
import pytest

from harness import wait_until
from harness.api import VOLUME, DescribedApi
from harness.block_writer import connect_nbd
from harness.mounts import expect_errno
from harness.nfs_client import ACCES, GETATTR, OK, NfsClient
from harness.s3 import S3Endpoint, expect_s3_error

MIB = 1 << 20


def create_disk(cluster, name, tenant, *options, expected_status=0):
    return cluster.run("volume", "create", name, "--kind", "block", "--size", "3M", "--tenant", tenant, *options,
                       expected_status=expected_status)


def check_disk_is_refused(handle):
    for offset in range(0, 3 * MIB, MIB):
        for request in (lambda: handle.pread(4, offset), lambda: handle.pwrite(b"late", offset)):
            with pytest.raises(nbd.Error) as refusal:
                request()
            assert refusal.value.errnum == errno.EPERM


def test_every_protocol_is_refused_through_moves_and_restarts(create_cluster):
    cluster = create_cluster(5, orchestrator=True)
    portal = DescribedApi(cluster).copy_with_token("--tenant", "acme")
    create_disk(cluster, "disk", "acme", "--shard-size", "1M")
    create_disk(cluster, "bystander", "other")
    cluster.run("volume", "create", "tree", "--kind", "file", "--tenant", "acme")
    cluster.run("export", "set", "tree", "127.0.0.1")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    handle = connect_nbd(gateway, "disk")
    content = os.urandom(3 * MIB)
    handle.pwrite(content, 0)
    cluster.run("snapshot", "create", "disk@daily")
    mount = cluster.mount("tree", "--retry-timeout", "60s")
    (mount / "file").write_bytes(content)
    nfs = NfsClient(cluster.start_gateway("nfs", "--retry-timeout", "60s"))
    root_handle = nfs.mount("tree")
    key = cluster.run_json("key", "create", "--tenant", "acme")
    s3 = S3Endpoint(cluster, "--retry-timeout", "60s").create_client(key)
    s3.create_bucket(Bucket="photos")
    s3.put_object(Bucket="photos", Key="cached", Body=content[:200_000])
    s3.get_object(Bucket="photos", Key="cached")["Body"].read()

    def check_refusals():
        check_disk_is_refused(handle)
        with expect_errno(errno.EACCES):
            (mount / "new").write_bytes(b"late")
        assert nfs.call(GETATTR, root_handle)[0] == ACCES
        for request in (lambda: s3.get_object(Bucket="photos", Key="cached"), s3.list_buckets,
                        lambda: s3.put_object(Bucket="photos", Key="late", Body=content),
                        lambda: s3.create_bucket(Bucket="late")):
            with expect_s3_error("AccountProblem"):
                request()
        connect_nbd(gateway, "bystander").pwrite(b"served", 0)

    cluster.run("tenant", "suspend", "acme")
    usage = cluster.run_json("tenant", "show", "acme")
    check_refusals()
    assert usage["suspended"] and cluster.run_json("tenant", "show", "acme")["request_count"] == usage["request_count"]
    assert "suspended" in create_disk(cluster, "late", "acme", expected_status=3).stderr
    portal.call("delete", VOLUME, query="?force=true", expected_status=403, name="disk")
    portal.call("get", VOLUME, name="disk")
    cluster.run("snapshot", "export", "disk@daily", stdout=subprocess.DEVNULL)
    cluster.run("volume", "resize", "disk", "--size", "5M")
    cluster.run("drain", "--node", cluster.get_volume("disk")["owner"])
    cluster.restart(cluster.get_volume("tree")["owner"])
    check_refusals()
    with pytest.raises(nbd.Error):
        connect_nbd(gateway, "disk").pread(4, 4 * MIB)

    cluster.run("tenant", "resume", "acme")
    assert handle.pread(3 * MIB, 0) == content == (mount / "file").read_bytes()
    handle.pwrite(b"again", 0)
    (mount / "new").write_bytes(b"again")
    assert nfs.call(GETATTR, root_handle)[0] == OK
    assert s3.get_object(Bucket="photos", Key="cached")["Body"].read() == content[:200_000]


def test_no_concurrent_creation_escapes(cluster):
    create_disk(cluster, "first", "acme")
    creations = [cluster.spawn("volume", "create", f"disk{index}", "--kind", "block", "--size", "3M",
                               "--tenant", "acme") for index in range(12)]
    cluster.run("tenant", "suspend", "acme")
    for creation in creations:
        creation.communicate()
    gateway = cluster.start_gateway("nbd")
    for volume in cluster.run_json("volume", "list", "--tenant", "acme")["volumes"]:
        check_disk_is_refused(connect_nbd(gateway, volume["name"]))


def test_unavailable_volume_fails_the_command_but_not_the_rest(create_cluster):
    cluster = create_cluster(7)
    cluster.run("tenant", "quota", "acme", "--total-size", "1G")
    keys = cluster.get_volume("tenant_keys.acme")
    members = {keys["owner"], keys["mirror"], keys["witness"]}
    first, second, third, _ = sorted({f"n{index}" for index in range(7)} - members)
    create_disk(cluster, "unavailable", "acme", "--owner", first, "--mirror", second)
    create_disk(cluster, "available", "acme", "--owner", third, "--mirror", keys["owner"])
    cluster.run("tenant", "suspend", "acme")
    cluster.run("tenant", "resume", "acme")
    cluster.kill(first)
    cluster.kill(second)
    assert "repeat the command" in cluster.run("tenant", "suspend", "acme", expected_status=1).stderr
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    check_disk_is_refused(connect_nbd(gateway, "available"))
    cluster.start_all()
    cluster.run("tenant", "suspend", "acme")
    check_disk_is_refused(connect_nbd(gateway, "unavailable"))
    assert cluster.run_json("tenant", "suspend", "misspelled", expected_status=3)["error"] == "not_found"


def test_orchestrator_completes_a_partial_suspension(create_cluster):
    cluster = create_cluster(6, orchestrator=True)
    cluster.kill("orchestrator")
    cluster.run("tenant", "quota", "acme", "--total-size", "1G")
    keys = cluster.get_volume("tenant_keys.acme")
    copies = sorted({f"n{index}" for index in range(6)} - {keys["owner"], keys["mirror"], keys["witness"]})[:2]
    create_disk(cluster, "disk", "acme", "--owner", copies[0], "--mirror", copies[1])
    for name in copies:
        cluster.kill(name)
    cluster.run("tenant", "suspend", "acme", expected_status=1)
    for name in copies:
        cluster.start(name)
    cluster.wait_until_healthy("disk")
    assert not cluster.run_json("tenant", "show", "acme")["suspended"]
    cluster.start("orchestrator")
    wait_until(lambda: cluster.run_json("tenant", "show", "acme")["suspended"], "the disk's suspension")
    check_disk_is_refused(connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk"))


@pytest.mark.parametrize("command", ["suspend", "resume"])
def test_command_without_the_key_volume_leaves_the_disk_suspended(create_cluster, command):
    """An orchestrator would reverse a resumption that the key volume has missed, but keeps such a suspension."""
    cluster = create_cluster(6)
    cluster.run("tenant", "quota", "acme", "--total-size", "1G")
    keys = cluster.get_volume("tenant_keys.acme")
    copies = sorted({f"n{index}" for index in range(6)} - {keys["owner"], keys["mirror"], keys["witness"]})[:2]
    create_disk(cluster, "disk", "acme", "--owner", copies[0], "--mirror", copies[1])
    handle = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    cluster.run("tenant", "suspend", "acme")
    if command == "suspend":
        cluster.run("tenant", "resume", "acme")
    for role in "owner", "mirror":
        cluster.kill(keys[role])
    cluster.run("tenant", command, "acme", expected_status=1)
    check_disk_is_refused(handle)
    cluster.start_all()
    cluster.wait_until_healthy("tenant_keys.acme")
    cluster.run("tenant", "resume", "acme")
    handle.pwrite(b"again", 0)
