"""The standby serves a whole snapshot after any interruption of an increment, and the next pass converges."""

import os
import random
import subprocess
import time

import pytest

from harness import wait_until
from harness.backup import create_sites, run_backup
from harness.bucket_content import describe_bucket, modify_bucket
from harness.files import RETRY_OPTIONS, describe_tree
from harness.model_disk import KIB, MIB, ModelDisk, list_snapshot_names, read_export, start_import
from harness.s3 import S3Endpoint
from harness.splitting_bucket import run_concurrently

SMALL_CAPACITY = ("--capacity", "128M")
# An import verifies 16 MiB before it locks the volume.
INCREMENT_SIZE = 20 * MIB


def export_new_snapshot(cluster, snapshot_name, *arguments):
    cluster.run("snapshot", "create", f"data@{snapshot_name}")
    return cluster.run("snapshot", "export", f"data@{snapshot_name}", *arguments, text=False,
                       stderr=subprocess.DEVNULL).stdout


def run_import(cluster, stream):
    """Returns the exit status and the error text."""
    importer = start_import(cluster, "data")
    error_text = importer.communicate(stream, timeout=120)[1].decode()
    return importer.returncode, error_text


def get_pending_restore(cluster):
    return cluster.run_json("snapshot", "list", "data")["restore"]


def interrupt_import(cluster, stream):
    assert "truncated" in run_import(cluster, stream[:-MIB])[1]
    wait_until(lambda: not get_pending_restore(cluster), "the rollback")


def describe_mounted_tree(cluster):
    mount = cluster.start_mount("data", *RETRY_OPTIONS)
    description = describe_tree(mount.path, includes_times=True)
    mount.stop()
    return description


def create_bucket_clients(primary, standby, *arguments):
    primary.run("volume", "create", "data", "--kind", "bucket", *arguments)
    key = primary.run_json("key", "create", "--volume", "data")
    return [S3Endpoint(cluster, *RETRY_OPTIONS).create_client(key, attempt_count=5) for cluster in (primary, standby)]


def put_objects(client, prefix, total_size, object_size=100 * KIB):
    keys = [f"{prefix}/{index:04}" for index in range(total_size // (100 * KIB))]
    run_concurrently(lambda key: client.put_object(Bucket="data", Key=key, Body=os.urandom(object_size)), keys)
    return keys


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "shrunk"])
def test_rollback_needs_no_space_for_removed_objects(create_cluster, is_deleted):
    primary, standby = create_sites(create_cluster, arguments=SMALL_CAPACITY)
    client, standby_client = create_bucket_clients(primary, standby)
    keys = put_objects(client, "2026", 70 * MIB)
    base_description = describe_bucket(client, "data")
    assert run_import(standby, export_new_snapshot(primary, "a"))[0] == 0
    if is_deleted:
        client.delete_objects(Bucket="data", Delete={"Objects": [{"Key": key} for key in keys]})
    else:
        put_objects(client, "2026", 70 * MIB, object_size=10)
    put_objects(client, "2027", INCREMENT_SIZE)
    increment = export_new_snapshot(primary, "b", "--since", "a")
    interrupt_import(standby, increment)
    assert describe_bucket(standby_client, "data") == base_description
    wait_until(lambda: run_import(standby, increment)[0] == 0, "the rollback's space to be reclaimed")
    assert describe_bucket(standby_client, "data") == describe_bucket(client, "data")


@pytest.mark.root
def test_rollback_needs_no_space_for_deleted_files(create_cluster):
    primary, standby = create_sites(create_cluster, arguments=SMALL_CAPACITY)
    primary.create_volume("data", kind="file")
    mount = primary.start_mount("data", *RETRY_OPTIONS)
    paths = [mount.path / str(index) for index in range(160)]

    def create_file(path):  # Extended attributes are records, as small files are.
        path.write_bytes(os.urandom(4 * KIB))
        for index in range(4):
            os.setxattr(path, f"user.{index}", os.urandom(56 * KIB))

    run_concurrently(create_file, paths)
    base_description = describe_tree(mount.path, includes_times=True)
    assert run_import(standby, export_new_snapshot(primary, "a"))[0] == 0
    run_concurrently(os.unlink, paths)
    (mount.path / "archive").write_bytes(os.urandom(INCREMENT_SIZE))
    increment = export_new_snapshot(primary, "b", "--since", "a")
    interrupt_import(standby, increment)
    assert describe_mounted_tree(standby) == base_description
    wait_until(lambda: run_import(standby, increment)[0] == 0, "the rollback's space to be reclaimed")
    assert describe_mounted_tree(standby) == describe_tree(mount.path, includes_times=True)


def test_rollback_keeps_the_splits_since_the_base(create_cluster):
    primary, standby = create_sites(create_cluster)
    client, standby_client = create_bucket_clients(primary, standby, "--shard-size", "4M")

    def measure_shards():
        volume = standby.get_volume("data")
        return [shard["allocated_bytes"] for shard in volume.get("shards") or [volume]]

    put_objects(client, "2026", 16 * MIB)
    base_description = describe_bucket(client, "data")
    assert run_import(standby, export_new_snapshot(primary, "a"))[0] == 0
    put_objects(client, "2027", INCREMENT_SIZE)
    increment = export_new_snapshot(primary, "b", "--since", "a")
    wait_until(lambda: sum(measure_shards()[1:]) > 10 * MIB, "the standby's splits")
    interrupt_import(standby, increment)
    # The snapshot keeps the objects in the root, which would hold them twice if they returned to it.
    assert measure_shards()[0] < 20 * MIB
    assert describe_bucket(standby_client, "data") == base_description
    assert run_import(standby, increment)[0] == 0
    assert describe_bucket(standby_client, "data") == describe_bucket(client, "data")


class DiskWorkload:
    def __init__(self, primary, standby):
        self.gateways = {cluster: cluster.start_gateway("nbd", *RETRY_OPTIONS) for cluster in (primary, standby)}
        self.disk = ModelDisk(primary, self.gateways[primary], 48 * MIB, "data", shard_size=16 * MIB)

    def modify_content(self, generator):
        self.disk.generator = generator
        self.disk.modify([(generator.randrange(24) * MIB, INCREMENT_SIZE)])
        self.disk.modify_randomly()

    def describe_content(self, cluster):
        return hash(read_export(self.gateways[cluster], "data"))


class TreeWorkload:
    def __init__(self, primary, _):
        primary.run("volume", "create", "data", "--kind", "file", "--shard-size", "16M")
        self.path = primary.mount("data", *RETRY_OPTIONS)

    def modify_content(self, generator):
        for _ in range(80):
            path = self.path / str(generator.randrange(60))
            if path.exists() and generator.randrange(3) == 0:
                path.unlink()
            else:
                path.write_bytes(generator.randbytes(generator.choice([0, 100, 4 * KIB, 70 * KIB])))
        (self.path / f"large{generator.randrange(2)}").write_bytes(generator.randbytes(INCREMENT_SIZE))

    def describe_content(self, cluster):
        return describe_mounted_tree(cluster)


class BucketWorkload:
    def __init__(self, primary, standby):
        self.clients = dict(zip((primary, standby), create_bucket_clients(primary, standby, "--shard-size", "2M")))
        self.client = self.clients[primary]

    def modify_content(self, generator):
        status = generator.choice(["Enabled", "Suspended"])
        self.client.put_bucket_versioning(Bucket="data", VersioningConfiguration={"Status": status})
        modify_bucket(self.client, "data", generator.getrandbits(32), count=40)
        self.client.put_object(Bucket="data", Key="large", Body=generator.randbytes(INCREMENT_SIZE))

    def describe_content(self, cluster):
        return describe_bucket(self.clients[cluster], "data")


@pytest.mark.parametrize("workload_type", [DiskWorkload, pytest.param(TreeWorkload, marks=pytest.mark.root),
                                           BucketWorkload], ids=["disk", "tree", "bucket"])
def test_standby_serves_and_passes_converge_after_random_interruptions(create_cluster, workload_type):
    seed = int(os.environ.get("FHV_TEST_SEED") or random.getrandbits(32))
    print(f"FHV_TEST_SEED={seed}")
    generator = random.Random(seed)
    primary, standby = create_sites(create_cluster)
    workload = workload_type(primary, standby)
    workload.modify_content(generator)
    descriptions = [workload.describe_content(primary)]
    run_backup(primary, standby, "data")
    for failed_site in generator.sample([None, primary, standby], 3):
        workload.modify_content(generator)
        descriptions.append(workload.describe_content(primary))
        base_name = list_snapshot_names(standby, "data")[-1]
        primary.run("volume", "limit", "data", "--bandwidth", "12M")
        runner = primary.spawn("backup", "run", "data", "--to-cluster", standby.directory, "--once")
        wait_until(lambda runner=runner: runner.poll() is not None or get_pending_restore(standby), "the lock")
        time.sleep(generator.random() ** 2)
        node_name = f"n{generator.randrange(3)}"
        if failed_site:
            failed_site.kill(node_name)
        runner.kill()
        runner.wait()
        if failed_site:
            failed_site.start(node_name)
        for cluster in primary, standby:
            cluster.wait_until_healthy("data")
        primary.run("volume", "limit", "data", "--bandwidth", "0")
        wait_until(lambda: not get_pending_restore(standby), "the end of the import")
        description = workload.describe_content(standby)
        is_committed = list_snapshot_names(standby, "data")[-1] != base_name
        print(f"failed site: {failed_site and failed_site.root}, {node_name}; is_committed={is_committed}")
        if not is_committed:
            descriptions.pop()
        assert description == descriptions[-1]
    run_backup(primary, standby, "data")
    assert workload.describe_content(standby) == workload.describe_content(primary)
    assert list_snapshot_names(primary, "data") == list_snapshot_names(standby, "data")[-1:]
