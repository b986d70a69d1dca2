"""The clusters that earlier releases stored open with this program, with all their contents.

The credentials in the samples are throwaway test data. create_sample.py adds a sample; never replace or remove one.
"""

import json
import os
import random
import re
import stat
import tarfile
from pathlib import Path

import nbd
import pytest

import sample_contents as contents
from harness import wait_until
from harness.backup import run_backup
from harness.block_writer import connect_nbd
from harness.model_disk import assert_content, import_stream, list_snapshot_names
from harness.nbd_client import connect_export, list_allocated_ranges
from harness.nfs_client import LOOKUP, OK, NfsClient
from harness.s3 import S3Endpoint, expect_s3_error

SAMPLES = sorted(Path(__file__).parent.glob("cluster_*.tar.xz"))
SNAPSHOT_SAMPLES = [sample for sample in SAMPLES if not sample.name.startswith(("cluster_0.1.", "cluster_0.2."))]
assert SNAPSHOT_SAMPLES
use_snapshot_samples = pytest.mark.parametrize("cluster", SNAPSHOT_SAMPLES, ids=lambda path: path.name, indirect=True)


def extract_sample(sample, directory):
    """Gives the cluster a new loopback address, so that concurrent tests do not compete for its ports."""
    with tarfile.open(sample) as archive:
        archive.extractall(directory)
    host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
    for path in (directory / "cluster.toml", directory / "local.json", directory / "tenant" / "cluster.toml"):
        path.write_text(re.sub(r"127(\.\d+){3}", host, path.read_text()))


@pytest.fixture(params=SAMPLES, ids=lambda sample: sample.name)
def cluster(request, create_cluster):
    cluster = create_cluster(None)
    extract_sample(request.param, cluster.directory)
    cluster.start_all()
    for name in ("disk", "tree", "bucket", "tenant_keys.acme"):
        cluster.wait_until_healthy(name)
    return cluster


@pytest.fixture
def manifest(cluster):
    return json.loads((cluster.directory / "manifest.json").read_text())


def test_records_keep_history_intent_and_pending_move(cluster, manifest):
    wait_until(lambda: cluster.get_volume("detached")["state"] == "detached", "the recovery of the detached volume")
    volumes = {volume["name"]: volume for volume in cluster.scan()["volumes"]}
    assert set(volumes) == {"bucket", "detached", "disk", "tenant_keys.acme", "tree", *manifest["histories"]}
    for name, stored_history in manifest["histories"].items():
        history = cluster.run_json("volume", "history", name)["history"]
        assert len(history) > len(stored_history)
        assert all(stored.items() <= entry.items() for stored, entry in zip(stored_history, history))
    assert (volumes["disk"]["iops_limit"], volumes["tree"]["size"]) == (5000, 1 << 30)
    assert volumes["detached"]["move"]["id"] == "pending"
    nodes = cluster.run_json("node", "list")["nodes"]
    assert [node["name"] for node in nodes if node["cordoned"]] == [manifest["cordoned_node"]]
    assert {volume["result"] for volume in cluster.run_json("verify")["volumes"]} == {"equal"}


def test_disk_opens_with_the_stored_tenant_credential(cluster):
    assert cluster.run_json("attachment", "show", "disk")["holder"] == "host17"
    gateway = cluster.start_gateway("nbd", "--cluster", cluster.directory / "tenant", "--exclusive", "host17",
                                    "--retry-timeout", "30s")
    expected = contents.apply_writes(contents.DISK_SIZE, contents.EARLY_DISK_WRITES + contents.LATE_DISK_WRITES)
    handle = connect_export(gateway, "disk")
    assert handle.get_size() == contents.DISK_SIZE
    for offset in range(0, contents.DISK_SIZE, contents.MIB):
        assert handle.pread(contents.MIB, offset) == expected[offset:offset + contents.MIB], offset
    assert list_allocated_ranges(handle) == [(0, 65536), (131072, 131072), (contents.DISK_SIZE - 4096, 4096)]
    connect_nbd(gateway, "disk").pwrite(b"new", 1)
    assert handle.pread(5, 0) == expected[:1] + b"new" + expected[4:5]


@pytest.mark.root
def test_tree_opens_through_a_mount(cluster):
    root = cluster.mount("tree", "--retry-timeout", "30s")
    assert {str(path.relative_to(root)) for path in root.rglob("*")} == {
        *contents.FILES, "directory", "sparse", "hard_link", "symbolic_link", "fifo"}
    assert {name: (root / name).read_bytes() for name in contents.FILES} == contents.FILES
    status = os.stat(root / "hard_link")
    assert status.st_ino == os.stat(root / "inline").st_ino
    assert (stat.filemode(status.st_mode), status.st_nlink, status.st_uid, status.st_gid, status.st_mtime_ns) == (
        "-rw-r-----", 2, 1001, 1002, contents.MODIFY_TIME_NS)
    assert os.getxattr(root / "inline", "user.name") == b"value"
    assert os.readlink(root / "symbolic_link") == "directory/large"
    assert (root / "fifo").is_fifo()
    with open(root / "sparse", "rb") as file:
        assert os.pread(file.fileno(), 10, contents.SPARSE_FILE_OFFSET - 2) == b"\0\0end"
    (root / "directory" / "new").write_bytes(b"new")
    assert len(os.listdir(root / "directory")) == 3


def test_tree_keeps_its_export_rules_and_nfs_handles(cluster, manifest):
    assert cluster.run("export", "show", "tree").stdout.split() == contents.EXPORT_RULES
    client = NfsClient(cluster.start_gateway("nfs", "--retry-timeout", "30s"))
    assert client.call(LOOKUP, bytes.fromhex(manifest["nfs_handle"]), b"inline")[0] == OK


def test_exported_tree_is_deleted_only_by_force(cluster):
    for name in list_snapshot_names(cluster, "tree"):
        cluster.run("snapshot", "delete", "--force", f"tree@{name}")
    assert "is exported over NFS" in cluster.run("volume", "delete", "tree", expected_status=3).stderr
    cluster.run("volume", "delete", "tree", "--force")


@pytest.mark.root
@pytest.mark.parametrize("cluster", SNAPSHOT_SAMPLES[:1], ids=lambda path: path.name, indirect=True)
def test_copies_of_a_tree_of_release_03_are_not_exported(cluster, manifest, create_cluster):
    """That release recorded no NFS export, so its own trees count as exported."""
    cluster.run("node", "uncordon", manifest["cordoned_node"])
    standby = create_cluster(3)
    run_backup(cluster, standby, "tree")
    (cluster.mount("tree", "--retry-timeout", "30s") / "later").write_text("content")
    run_backup(cluster, standby, "tree")
    assert (standby.mount("tree", "--retry-timeout", "30s") / "later").read_text() == "content"
    cluster.run("volume", "create", "tree-clone", "--from-snapshot", "tree@early")
    assert cluster.run_json("verify", "tree-clone")["volumes"][0]["result"] == "equal"
    cluster.run("snapshot", "create", "tree-clone@s")
    cluster.run("snapshot", "restore", "tree-clone@s")
    cluster.run("snapshot", "delete", "tree-clone@s")
    cluster.run("volume", "delete", "tree-clone")


def test_bucket_opens_with_the_stored_access_keys(cluster, manifest):
    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    clients = {name: endpoint.create_client(key) for name, key in manifest["keys"].items()}
    with expect_s3_error("InvalidAccessKeyId"):
        clients["revoked"].list_objects_v2(Bucket="bucket")
    client = clients["bucket"]
    upload = {"Bucket": "bucket", "Key": "open", "UploadId": manifest["upload_id"]}
    parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]} for part in client.list_parts(**upload)["Parts"]]
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    expected = {**contents.OBJECTS, "multipart": b"".join(contents.PARTS), "open": contents.OPEN_PART}
    listing = clients["tenant"].list_objects_v2(Bucket="bucket")["Contents"]
    assert [entry["Key"] for entry in listing] == sorted(expected)
    for name, data in expected.items():
        response = client.get_object(Bucket="bucket", Key=name)
        assert response["Body"].read() == data, name
        assert name not in contents.OBJECTS or contents.OBJECT_HEADERS.items() <= response.items()
    assert client.get_object(Bucket="bucket", Key="multipart", PartNumber=2)["Body"].read() == contents.PARTS[1]


def test_stored_bucket_is_restored_from_a_new_snapshot(cluster, manifest):
    client = S3Endpoint(cluster, "--retry-timeout", "30s").create_client(manifest["keys"]["bucket"])
    cluster.run("snapshot", "create", "bucket@s")
    expected = {**contents.OBJECTS, "multipart": b"".join(contents.PARTS)}
    upload = {"Bucket": "bucket", "Key": "open", "UploadId": manifest["upload_id"]}
    client.abort_multipart_upload(**upload)
    for name in expected:
        client.delete_object(Bucket="bucket", Key=name)
    cluster.run("snapshot", "restore", "bucket@s")
    assert {name: client.get_object(Bucket="bucket", Key=name)["Body"].read() for name in expected} == expected
    assert [part["Size"] for part in client.list_parts(**upload)["Parts"]] == [len(contents.OPEN_PART)]


@use_snapshot_samples
def test_disk_snapshots_keep_their_content_after_a_new_write(cluster):
    assert list_snapshot_names(cluster, "disk") == ["early", "late"]
    gateway = cluster.start_gateway("nbd", "--exclusive", "host17", "--retry-timeout", "30s")
    connect_nbd(gateway, "disk").pwrite(b"new" * 4096, 0)
    assert_content(gateway, "disk@early", contents.apply_writes(contents.DISK_SIZE, contents.EARLY_DISK_WRITES))
    assert_content(gateway, "disk@late",
                   contents.apply_writes(contents.DISK_SIZE, contents.EARLY_DISK_WRITES + contents.LATE_DISK_WRITES))


@use_snapshot_samples
def test_snapshots_of_a_sharded_disk_are_read_exported_deleted_and_restored(cluster, manifest, request):
    cluster.run("node", "uncordon", manifest["cordoned_node"])
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "30s")
    writes, expected = [], {}
    for name, further_writes in contents.SHARDED_DISK_WRITES.items():
        writes += further_writes
        expected[name] = contents.apply_writes(contents.SHARDED_DISK_SIZE, writes)
        assert_content(gateway, f"sharded@{name}" if name else "sharded", expected[name])
    assert_content(gateway, "clone", expected["first"])
    for name, arguments in ("first", []), ("second", ["--since", "first"]):
        with open(cluster.root / "stream", "wb") as stream:
            cluster.run("snapshot", "export", f"sharded@{name}", *arguments, stdout=stream)
        import_stream(cluster, "imported", cluster.root / "stream")
    assert_content(gateway, "imported", expected["second"])
    cluster.run("snapshot", "delete", "--force", "sharded@second")
    if "cluster_0.3." in request.node.name:  # That release did not record whether the disk's writers closed it.
        assert "before 0.4" in cluster.run("snapshot", "restore", "sharded@first", expected_status=3).stderr
        cluster.run("attachment", "reset", "sharded")
    cluster.run("snapshot", "restore", "sharded@first")
    assert_content(gateway, "sharded", expected["first"])


@use_snapshot_samples
@pytest.mark.parametrize("is_reset", [False, True])
def test_deletion_of_an_unwritten_disk_reserves_its_name_until_a_reset(cluster, manifest, request, is_reset):
    cluster.run("node", "uncordon", manifest["cordoned_node"])
    cluster.wait_until_healthy("clone")
    if is_reset:
        cluster.run("attachment", "reset", "clone")
    cluster.run("volume", "delete", "clone")
    if "cluster_0.3." in request.node.name and not is_reset:  # That release did not record a handshake.
        refusal = cluster.run("volume", "create", "clone", "--kind", "block", "--size", "1M", expected_status=3)
        assert "fhv attachment reset clone" in refusal.stderr
        cluster.run("attachment", "reset", "clone")
    cluster.create_volume("clone")


@pytest.mark.parametrize("cluster", SNAPSHOT_SAMPLES[:1], ids=lambda path: path.name, indirect=True)
def test_idle_client_of_release_03_cannot_reconnect_to_a_restored_disk(cluster, manifest):
    """That release stored nothing for a client of the unwritten disk "clone"."""
    cluster.run("node", "uncordon", manifest["cordoned_node"])
    cluster.wait_until_healthy("clone")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "30s")
    connect_export(gateway, "clone").shutdown()
    cluster.run("snapshot", "create", "clone@s")
    cluster.run("snapshot", "restore", "clone@s")
    with pytest.raises(nbd.Error, match="policy"):
        connect_export(gateway, "clone")
    connect_export(gateway, "clone@s").shutdown()
    connect_export(gateway, cluster.run_json("attachment", "show", "clone")["export"]).shutdown()
    cluster.run("snapshot", "restore", "clone@s")  # So a chain of imports continues.

    cluster.run("attachment", "reset", "clone")
    cluster.run("snapshot", "restore", "clone@s")
    connect_export(gateway, "clone").pwrite(b"new", 0)


@use_snapshot_samples
@pytest.mark.root
def test_tree_snapshot_opens_through_a_mount(cluster):
    root = cluster.start_mount("tree@early", "--retry-timeout", "30s").path
    files = {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*") if not path.is_dir()}
    assert files == contents.SNAPSHOT_FILES


@use_snapshot_samples
def test_sharded_bucket_keeps_its_objects(cluster, manifest):
    client = S3Endpoint(cluster, "--retry-timeout", "30s").create_client(manifest["sharded_bucket_key"])
    for name, data in contents.SHARDED_OBJECTS.items():
        assert client.get_object(Bucket="sharded-bucket", Key=name)["Body"].read() == data, name


@use_snapshot_samples
def test_stored_bucket_splits(cluster, manifest):
    cluster.run("node", "uncordon", manifest["cordoned_node"])
    client = S3Endpoint(cluster, "--retry-timeout", "30s").create_client(manifest["sharded_bucket_key"])
    objects = dict(contents.SHARDED_OBJECTS)
    for index in range(2 * contents.SHARD_SIZE >> 16):
        key = f"{random.choice(list(contents.SHARDED_OBJECTS))}-{index}"
        objects[key] = os.urandom(1 << 16)
        client.put_object(Bucket="sharded-bucket", Key=key, Body=objects[key])
    wait_until(lambda: len(cluster.run_json("volume", "ranges", "sharded-bucket")["ranges"]) > 2, "the splits")
    assert [entry["Key"] for entry in client.list_objects_v2(Bucket="sharded-bucket")["Contents"]] == sorted(objects)
    for key, data in objects.items():
        assert client.get_object(Bucket="sharded-bucket", Key=key)["Body"].read() == data, key


@use_snapshot_samples
def test_tenant_lists_its_stored_bucket(cluster, manifest):
    client = S3Endpoint(cluster, "--retry-timeout", "30s").create_client(manifest["keys"]["tenant"])
    assert [bucket["Name"] for bucket in client.list_buckets()["Buckets"]] == ["bucket"]
