"""Stores a stopped three-node cluster, written by build/fhv, as tests/compatibility/cluster_VERSION.tar.xz.

Run it once per release, as root: PYTHONPATH=tests /usr/bin/python3 tests/compatibility/create_sample.py
"""

import json
import os
import subprocess
import tarfile
from pathlib import Path

import sample_contents as contents
from harness import Cluster, wait_until
from harness.block_writer import connect_nbd
from harness.nfs_client import NfsClient
from harness.s3 import S3Endpoint

NOTICE = "The credentials and access keys in this archive are throwaway test data. They are public and protect nothing."
ARCHIVED_NAMES = ["NOTICE", "manifest.json", "cluster.toml", "local.json", "credential.toml", "cluster.secret", "data",
                  "tenant"]
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 70L * 365 * 24 * 3600;
  return result;
}
"""


def start_with_advanced_clock(cluster):
    """Keeps the open multipart upload from expiring. libfaketime hangs in a program that links jemalloc."""
    library = cluster.root / "clock.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", library], input=CLOCK_SOURCE, text=True,
                   check=True)
    cluster.run("cluster", "up", "--nodes", 3, "--no-orchestrator", "--capacity", "64M",
                env={**cluster.environment, "LD_PRELOAD": str(library)})


def write_disk(cluster, writes):
    gateway = cluster.start_gateway("nbd", "--exclusive", "host17")
    handle = connect_nbd(gateway, "disk")
    for offset, data in writes:
        handle.pwrite(data, offset)
    handle.shutdown()
    gateway.stop()


def write_tree(cluster):
    """Returns an NFS handle of the root."""
    mount = cluster.start_mount("tree")
    root = mount.path
    (root / "directory").mkdir(0o750)
    for name, data in contents.SNAPSHOT_FILES.items():
        (root / name).write_bytes(data)
    cluster.run("snapshot", "create", "tree@early")
    (root / "directory/large").write_bytes(contents.FILES["directory/large"])
    (root / "removed").unlink()
    with open(root / "sparse", "wb") as file:
        os.pwrite(file.fileno(), b"end", contents.SPARSE_FILE_OFFSET)
    os.link(root / "inline", root / "hard_link")
    os.symlink("directory/large", root / "symbolic_link")
    os.mkfifo(root / "fifo")
    os.setxattr(root / "inline", "user.name", b"value")
    os.chown(root / "inline", 1001, 1002)
    os.chmod(root / "inline", 0o640)
    os.utime(root / "inline", ns=(0, contents.MODIFY_TIME_NS))
    mount.stop()
    cluster.run("export", "set", "tree", *contents.EXPORT_RULES)
    return NfsClient(cluster.start_gateway("nfs")).mount("tree")


def write_bucket(cluster):
    """Returns the access keys and the id of the open upload."""
    scopes = {"bucket": "--volume=bucket", "revoked": "--volume=bucket", "tenant": "--tenant=acme"}
    keys = {name: cluster.run_json("key", "create", scope) for name, scope in scopes.items()}
    cluster.run("key", "revoke", keys["revoked"]["access_key"])
    client = S3Endpoint(cluster).create_client(keys["bucket"])
    for name, data in {**contents.OBJECTS, "removed": b"removed"}.items():
        client.put_object(Bucket="bucket", Key=name, Body=data, **contents.OBJECT_HEADERS)
    client.delete_object(Bucket="bucket", Key="removed")

    def upload_parts(name, parts):
        upload = {"Bucket": "bucket", "Key": name}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        replies = [client.upload_part(**upload, PartNumber=number, Body=data) for number, data in enumerate(parts, 1)]
        return upload, [{"PartNumber": number, "ETag": reply["ETag"]} for number, reply in enumerate(replies, 1)]

    upload, parts = upload_parts("multipart", contents.PARTS)
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    return {"keys": keys, "upload_id": upload_parts("open", [contents.OPEN_PART])[0]["UploadId"]}


def write_sharded_disk(cluster):
    cluster.run("volume", "create", "sharded", "--kind", "block", "--size", contents.SHARDED_DISK_SIZE,
                "--shard-size", contents.SHARD_SIZE)
    handle = connect_nbd(cluster.start_gateway("nbd"), "sharded")
    for snapshot_name, writes in contents.SHARDED_DISK_WRITES.items():
        for offset, data in writes:
            if any(data):
                handle.pwrite(data, offset)
            else:
                handle.trim(len(data), offset)
        if snapshot_name:
            cluster.run("snapshot", "create", f"sharded@{snapshot_name}")
    handle.shutdown()
    cluster.run("volume", "create", "clone", "--from-snapshot", "sharded@first")


def write_sharded_bucket(cluster):
    """Returns an access key."""
    cluster.run("volume", "create", "sharded-bucket", "--kind", "bucket", "--shard-size", contents.SHARD_SIZE)
    key = cluster.run_json("key", "create", "--volume", "sharded-bucket")
    client = S3Endpoint(cluster, "--retry-timeout", "30s").create_client(key)
    for name, data in contents.SHARDED_OBJECTS.items():
        client.put_object(Bucket="sharded-bucket", Key=name, Body=data)
    assert len(cluster.get_volume("sharded-bucket")["shards"]) > 1
    return key


def write_cluster(cluster):
    """Returns the manifest: the values that were drawn at random or depend on the time."""
    start_with_advanced_clock(cluster)
    members = ["--owner", "n0", "--mirror", "n1"]
    cluster.run("volume", "create", "disk", "detached", "deleted", "--kind", "block", "--size", "32M", *members)
    cluster.run("volume", "create", "tree", "--kind", "file", "--size", "1G", *members)
    cluster.run("volume", "create", "bucket", "--kind", "bucket", "--tenant", "acme", *members)
    cluster.run("volume", "resize", "disk", "--size", contents.DISK_SIZE)
    cluster.run("volume", "limit", "disk", "--iops", 5000)
    cluster.run("volume", "delete", "deleted")
    cluster.run("credential", "create", "host17", "--volume", "disk", "--output", cluster.directory / "tenant")
    write_disk(cluster, contents.EARLY_DISK_WRITES)
    cluster.run("snapshot", "create", "disk@early")
    write_sharded_disk(cluster)
    manifest = {"nfs_handle": write_tree(cluster).hex(), **write_bucket(cluster),
                "sharded_bucket_key": write_sharded_bucket(cluster)}

    # The restart moves the above from the logs to the indexes, and the moves fill a bulk stream.
    cluster.stop_foreground_processes()
    cluster.run("cluster", "down")
    cluster.start_all()
    names = [volume["name"] for volume in cluster.scan()["volumes"]]
    volumes = {name: cluster.wait_until_healthy(name) for name in names}
    for name in ("disk", "tree"):
        cluster.run("move", name, "--to", volumes[name]["witness"])
    write_disk(cluster, contents.LATE_DISK_WRITES)
    cluster.run("snapshot", "create", "disk@late")
    detached = volumes["detached"]
    target = ["detached", "--node", detached["owner"], "--generation", detached["generation"]]
    cluster.run("verb", "seed", *target, "--to", detached["witness"], "--move-id", "pending")
    wait_until(lambda: cluster.get_volume("detached")["move"]["phase"] == "ready", "the seed")
    cluster.run("verb", "detach", *target)
    cluster.run("node", "cordon", detached["mirror"])
    manifest["cordoned_node"] = detached["mirror"]
    manifest["histories"] = {name: cluster.run_json("volume", "history", name)["history"] for name in names}
    cluster.run("cluster", "down")
    return manifest


def clear_owner(entry):
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return entry


def main():
    cluster = Cluster()
    try:
        (cluster.directory / "manifest.json").write_text(json.dumps(write_cluster(cluster), indent=1))
        (cluster.directory / "NOTICE").write_text(NOTICE + "\n")
        for reserve_file in cluster.directory.glob("data/*/reserve"):
            reserve_file.unlink()
        version = cluster.run("--version").stdout.split()[-1]
        with tarfile.open(Path(__file__).with_name(f"cluster_{version}.tar.xz"), "x:xz") as archive:
            for name in ARCHIVED_NAMES:
                archive.add(cluster.directory / name, name, filter=clear_owner)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
