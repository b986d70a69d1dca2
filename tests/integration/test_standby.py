"""`fhv backup run`, and the procedures of docs/runbooks/standby.md."""

import concurrent.futures
import email.utils
import itertools
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from harness import BINARY, REPOSITORY, wait_until
from harness.backup import create_sites, run_backup
from harness.block_writer import connect_nbd
from harness.bucket_content import describe_bucket, modify_bucket
from harness.environment import reserve_port
from harness.files import RETRY_OPTIONS, describe_tree
from harness.model_disk import MIB, ModelDisk, assert_content, list_snapshot_names, read_export
from harness.s3 import S3Endpoint


def test_passes_copy_only_changes_and_keep_the_last_backups(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    gateway, standby_gateway = source.start_gateway("nbd"), standby.start_gateway("nbd")
    disk = ModelDisk(source, gateway, 16 * MIB, "disk", shard_size=4 * MIB)
    source.run("volume", "create", "tree", "--kind", "file")
    source.create_volume("bucket", kind="bucket")
    disk.create_snapshot("manual")
    assert "3 copied, 0 unchanged, 0 failed" in run_backup(source, standby).stdout
    for offset in 0, 5 * MIB, 15 * MIB:
        disk.modify([(offset, 4096)])
        assert "1 copied, 2 unchanged" in run_backup(source, standby, "--keep", 2).stdout
    names = list_snapshot_names(standby, "disk")
    assert len(names) == 2 and list_snapshot_names(source, "disk") == ["manual", names[-1]]
    source.run("volume", "set-tenant", "disk", "acme")
    for name in "tree", "bucket":
        source.run("volume", "resize", name, "--size", "1G")
    assert "0 copied, 3 unchanged" in run_backup(source, standby).stdout
    assert standby.run_json("volume", "show", "disk")["tenant"] == "acme"
    assert [standby.run_json("volume", "show", name)["size"] for name in ("tree", "bucket")] == [1 << 30] * 2
    source.run("key", "create", "--volume", "bucket")
    assert "1 copied, 0 unchanged" in run_backup(source, standby, "bucket").stdout
    assert "is the source cluster" in run_backup(source, source, expected_status=2).stderr
    assert "--keep is 0" in run_backup(source, standby, "--keep", 0, expected_status=2).stderr

    source.run("volume", "delete", "disk", "--force")
    assert "0 copied, 2 unchanged" in run_backup(source, standby, "--keep", 1).stdout
    source.create_volume("disk", size="16M")
    assert "shares no snapshot" in run_backup(source, standby, "--keep", 1, expected_status=1).stderr
    assert list_snapshot_names(standby, "disk") == names
    assert_content(standby_gateway, "disk", bytes(disk.content))


def test_lag_grows_while_the_standby_has_been_written_to(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    disk = ModelDisk(source, source.start_gateway("nbd"), MIB, "disk")
    run_backup(source, standby)
    disk.modify([(0, 4096)])
    source_content = bytes(disk.content)
    disk.gateway = standby.start_gateway("nbd")
    disk.modify([(0, 4096)])
    address = f"127.0.0.1:{reserve_port()}"
    runner = source.spawn("backup", "run", "--to-cluster", standby.directory, "--interval", "1s", "--metrics-listen",
                          address, stderr=subprocess.DEVNULL)

    def read_metric(name):
        try:
            text = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
        except OSError:
            return 0
        return sum(int(value) for value in re.findall(rf"(?m)^{re.escape(name)} (\d+)$", text))

    wait_until(lambda: read_metric('fhv_backup_lag_seconds{volume="disk"}') >= 3, "the lag to grow")
    wait_until(lambda: read_metric("fhv_backup_failures_total") >= 3, "three attempts")
    runner.kill()
    runner.wait()
    wait_until(lambda: "differs from" in run_backup(source, standby, expected_status=1).stderr, "the import's end")
    assert len(list_snapshot_names(source, "disk")) <= 2  # The base, and that of an attempt that the kill has ended.
    assert_content(disk.gateway, "disk", bytes(disk.content))
    standby.run("snapshot", "restore", f"disk@{list_snapshot_names(standby, 'disk')[0]}")
    run_backup(source, standby)
    assert_content(disk.gateway, "disk", source_content)


def test_write_to_the_standby_is_reported_although_the_source_is_unchanged(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    disk = ModelDisk(source, source.start_gateway("nbd"), MIB, "disk")
    run_backup(source, standby)
    disk.gateway = standby.start_gateway("nbd")
    disk.modify([(0, 4096)])
    assert "differs from" in run_backup(source, standby, expected_status=1).stderr
    standby.run("snapshot", "restore", f"disk@{list_snapshot_names(standby, 'disk')[0]}")
    assert "1 copied" in run_backup(source, standby).stdout
    assert "1 unchanged" in run_backup(source, standby).stdout


def lose_sector(source, volume_name, sample):
    directories = [Path(source.get_process(name)["data_directory"], "segments") for name in ("n0", "n1", "n2")]
    source.run("cluster", "down")
    for path in (path for directory in directories for path in directory.iterdir()):
        if (position := path.read_bytes().find(sample)) >= 0:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(16), position)
    source.start_all()
    source.wait_until_healthy(volume_name)


def test_backup_continues_once_lost_data_is_overwritten(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    disk = ModelDisk(source, source.start_gateway("nbd", *RETRY_OPTIONS), MIB, "disk")
    disk.modify([(0, MIB)])
    sample = bytes(disk.content[MIB // 2:MIB // 2 + 16])
    lose_sector(source, "disk", sample)
    assert "export from the source" in run_backup(source, standby, expected_status=1).stderr
    disk.modify([(0, MIB)])
    run_backup(source, standby)
    assert_content(standby.start_gateway("nbd"), "disk", bytes(disk.content))
    assert list_snapshot_names(source, "disk") == list_snapshot_names(standby, "disk")


@pytest.mark.root
def test_backup_continues_once_lost_data_is_deleted_from_a_tree(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    source.create_volume("tree", kind="file")
    content, mount = os.urandom(MIB), source.start_mount("tree", *RETRY_OPTIONS)
    (mount.path / "damaged").write_bytes(content)
    mount.stop()
    lose_sector(source, "tree", content[MIB // 2:MIB // 2 + 16])
    assert "export from the source" in run_backup(source, standby, expected_status=1).stderr
    root = source.mount("tree", *RETRY_OPTIONS)
    (root / "damaged").unlink()
    (root / "later").write_bytes(b"content")
    run_backup(source, standby)
    assert os.listdir(standby.mount("tree", *RETRY_OPTIONS)) == ["later"]
    assert list_snapshot_names(source, "tree") == list_snapshot_names(standby, "tree")


def test_access_keys_and_revocations_reach_the_standby(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    shutil.copy(source.directory / "cluster.secret", standby.directory)
    endpoint = S3Endpoint(standby)
    source.create_volume("shared", kind="bucket")
    kept_key, tenant_key, bucket_key = (source.run_json("key", "create", *scope) for scope in (
        ["--tenant", "acme"], ["--tenant", "acme"], ["--volume", "shared"]))
    run_backup(source, standby)
    endpoint.create_client(kept_key).create_bucket(Bucket="photos")
    for key, bucket in (tenant_key, "photos"), (bucket_key, "shared"):
        client = endpoint.create_client(key)
        client.put_object(Bucket=bucket, Key="object", Body=b"content")
        source.run("key", "revoke", key["access_key"])
        # The put has made the backup of `shared` fail, which must not hold up the revocation.
        run_backup(source, standby, expected_status=int(bucket == "shared"))
        with pytest.raises(ClientError, match="InvalidAccessKeyId"):
            client.get_object(Bucket=bucket, Key="object")
    assert endpoint.create_client(kept_key).get_object(Bucket="photos", Key="object")["Body"].read() == b"content"
    standby.run("key", "revoke", kept_key["access_key"])
    run_backup(source, standby, expected_status=1)
    assert standby.run_json("key", "list")["keys"] == []


def test_backup_does_not_prevent_a_deletion_and_survives_it(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    shutil.copy(source.directory / "cluster.secret", standby.directory)
    key = source.run_json("key", "create", "--tenant", "acme")
    client, standby_client = (S3Endpoint(cluster, *RETRY_OPTIONS).create_client(key) for cluster in (source, standby))
    for name in "photos", "kept":
        client.create_bucket(Bucket=name)
    client.put_object(Bucket="photos", Key="object", Body=b"content")
    source.run("snapshot", "create", "kept@backup-manual")
    source.create_volume("disk", size="1M")
    run_backup(source, standby)
    client.delete_object(Bucket="photos", Key="object")
    client.delete_bucket(Bucket="photos")
    assert source.get_volume("photos") is None
    # The standby's snapshots are backups, and only an operator deletes those.
    for refused_client in client, standby_client:
        with pytest.raises(ClientError, match="BucketNotEmpty.*has snapshots"):
            refused_client.delete_bucket(Bucket="kept")
    source.run("snapshot", "delete", "kept@backup-manual")
    client.delete_bucket(Bucket="kept")

    reader = connect_nbd(source.start_gateway("nbd"), f"disk@{list_snapshot_names(source, 'disk')[0]}")
    assert "has snapshots" in source.run("volume", "delete", "disk", expected_status=3).stderr
    reader.shutdown()
    wait_until(lambda: source.run("volume", "delete", "disk", expected_status=None).returncode == 0, "the deletion")
    assert "0 copied, 0 unchanged, 0 failed" in run_backup(source, standby).stdout
    assert standby_client.get_object(Bucket="photos", Key="object")["Body"].read() == b"content"
    assert len(list_snapshot_names(standby, "disk")) == 1


def test_runner_that_dies_with_the_source_leaves_no_snapshot_open(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    disk = ModelDisk(source, source.start_gateway("nbd"), 4 * MIB, "disk")
    disk.modify([(0, 4 * MIB)])
    source.run("volume", "limit", "disk", "--bandwidth", "4K")
    runner = source.spawn("backup", "run", "--to-cluster", standby.directory, "--once", stderr=subprocess.DEVNULL)
    wait_until(lambda: any(disk.content[:16] in data for name in ("n0", "n1")
                           for data in standby.read_segments(name).values()), "the first read")
    runner.send_signal(signal.SIGSTOP)
    for name in "n0", "n1", "n2":
        source.kill(name)
    runner.kill()
    source.start_all()
    source.wait_until_healthy("disk")
    source.run("snapshot", "delete", f"disk@{list_snapshot_names(source, 'disk')[0]}")


def test_key_of_a_bucket_does_not_open_another_bucket_with_its_name(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    for cluster in source, standby:
        cluster.create_volume("data", kind="bucket")
    source.run("key", "create", "--volume", "data")
    result = run_backup(source, standby, expected_status=None)
    assert standby.run_json("key", "list")["keys"] == []
    assert "shares no snapshot" in result.stderr


def test_transfers_that_wait_delay_no_revocation(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    gateway = source.start_gateway("nbd")
    for index in range(4):
        ModelDisk(source, gateway, 4 * MIB, f"a{index}").modify([(0, 4 * MIB)])
        source.run("volume", "limit", f"a{index}", "--bandwidth", "4K")
    runner = source.spawn("backup", "run", "--to-cluster", standby.directory, "--interval", "1s",
                          stderr=subprocess.DEVNULL)
    wait_until(lambda: all(list_snapshot_names(source, f"a{index}") for index in range(4)), "the slow transfers",
               timeout=60)
    source.run("volume", "create", *(f"b{index}" for index in range(70)), "--kind", "file")
    key = source.run_json("key", "create", "--tenant", "acme")
    wait_until(lambda: standby.run_json("key", "list")["keys"], "the key")
    source.run("key", "revoke", key["access_key"])
    wait_until(lambda: not standby.run_json("key", "list")["keys"], "the revocation")
    runner.kill()


@pytest.mark.parametrize("is_copied_first", [False, True])
def test_bucket_and_the_disk_that_has_displaced_it_are_both_copied(create_cluster, is_copied_first):
    source, standby = create_cluster(3), create_cluster(3)
    shutil.copy(source.directory / "cluster.secret", standby.directory)
    key = source.run_json("key", "create", "--tenant", "acme")
    client, standby_client = (S3Endpoint(cluster, *RETRY_OPTIONS).create_client(key) for cluster in (source, standby))
    client.create_bucket(Bucket="data")
    if is_copied_first:
        run_backup(source, standby)
    disk = ModelDisk(source, source.start_gateway("nbd"), MIB, "data")
    for seed in range(3):
        modify_bucket(client, "data", seed, count=10)
        disk.modify([(0, 4096)])
        assert "2 copied" in run_backup(source, standby, "--keep", 1).stdout
    assert [bucket["Name"] for bucket in standby_client.list_buckets()["Buckets"]] == ["data"]
    assert describe_bucket(standby_client, "data") == describe_bucket(client, "data")
    assert_content(standby.start_gateway("nbd"), "data", bytes(disk.content))


def describe_volumes(cluster, gateway, client, names=("vm1", "home", "photos")):
    mount = cluster.start_mount(names[1], *RETRY_OPTIONS)
    description = read_export(gateway, names[0]), describe_tree(mount.path, includes_times=True)
    mount.stop()
    return *description, describe_bucket(client, names[2])


@pytest.mark.root
def test_runbook_survives_the_loss_of_the_source_during_a_transfer(create_cluster):
    primary, standby = create_cluster(3), create_cluster(3)
    shutil.copy(primary.directory / "cluster.secret", standby.directory)
    for name, target in ("primary", primary.directory), ("standby", standby.directory), ("fhv", BINARY):
        (primary.root / name).symlink_to(target)
    schedule, takeover, rewind, copy_back = re.findall(r"(?s)```sh\n(.*?)```",
                                                       (REPOSITORY / "docs/runbooks/standby.md").read_text())

    def run_script(script, **variables):
        subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=primary.root, check=True,
                       env={**primary.environment, "PATH": f"{primary.root}:{os.environ['PATH']}", **variables})

    gateway, standby_gateway = primary.start_gateway("nbd", *RETRY_OPTIONS), standby.start_gateway("nbd")
    disk = ModelDisk(primary, gateway, 64 * MIB, "vm1", shard_size=24 * MIB)
    primary.run("volume", "create", "home", "--kind", "file", "--shard-size", "16M")
    mount, is_stopped = primary.start_mount("home", *RETRY_OPTIONS), threading.Event()
    key = primary.run_json("key", "create", "--tenant", "acme")
    primary.run("volume", "create", "photos", "--kind", "bucket", "--tenant", "acme", "--shard-size", "2M")
    client = S3Endpoint(primary, *RETRY_OPTIONS).create_client(key)
    client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    modify_bucket(client, "photos", "initial", count=80, sizes=[30_000])

    def run_load():
        for index in itertools.takewhile(lambda _: not is_stopped.wait(0.01), itertools.count()):
            (mount.path / "temporary").write_bytes(os.urandom(20_000))
            (mount.path / "temporary").rename(mount.path / str(index % 50))
            disk.modify([(index % 64 * MIB, 4096)])
            modify_bucket(client, "photos", index, count=2, sizes=[100, 30_000, 30_000, 200_000])

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        load = executor.submit(run_load)
        try:
            for _ in range(3):
                run_script(schedule)
        finally:
            is_stopped.set()
        load.result()
    backups = {name: list_snapshot_names(standby, name)[-1] for name in ("vm1", "home", "photos")}
    primary.run("volume", "create", "clone", "--from-snapshot", f"photos@{backups['photos']}", "--tenant", "acme")
    expected = describe_volumes(primary, gateway, client, [f"vm1@{backups['vm1']}", f"home@{backups['home']}", "clone"])
    primary.run("volume", "delete", "clone", "--force")
    modify_bucket(client, "photos", "lost")
    client.put_object(Bucket="photos", Key="large", Body=os.urandom(60 * MIB))
    disk.modify([(0, 30 * MIB), (30 * MIB, 30 * MIB)])
    (mount.path / "large").write_bytes(os.urandom(60 * MIB))
    mount.stop()
    for name in backups:
        primary.run("volume", "limit", name, "--bandwidth", "4M")

    def measure_standby(name):
        volume = standby.get_volume(name)
        return sum(shard["allocated_bytes"] for shard in volume.get("shards") or [volume])

    initial_sizes = {name: measure_standby(name) for name in backups}
    runner = primary.spawn("backup", "run", "--to-cluster", standby.directory, "--once")
    wait_until(lambda: all(measure_standby(name) > initial_sizes[name] + 12 * MIB for name in backups),
               "all imports to write", timeout=60)
    for name in "n0", "n1", "n2":
        primary.kill(name)
    runner.kill()

    for name in backups:
        wait_until(lambda name=name: not standby.run_json("snapshot", "list", name)["restore"], "the rollback",
                   timeout=60)
    run_script(takeover)
    assert {name: list_snapshot_names(standby, name)[-1] for name in backups} == backups
    standby_client = S3Endpoint(standby, *RETRY_OPTIONS).create_client(key)
    assert describe_volumes(standby, standby_gateway, standby_client) == expected
    modify_bucket(standby_client, "photos", "standby")
    disk.gateway = standby_gateway
    disk.modify([(MIB, 4096)])
    mount = standby.start_mount("home", *RETRY_OPTIONS)
    (mount.path / "from-standby").write_bytes(os.urandom(MIB))
    mount.stop()

    primary.start_all()
    for name, backup in backups.items():
        primary.wait_until_healthy(name)
        for cluster in primary, standby:
            cluster.run("volume", "limit", name, "--bandwidth", "0")
        run_script(rewind, VOLUME=name, BACKUP=backup)
    run_script(copy_back)
    assert describe_volumes(primary, gateway, client) == describe_volumes(standby, standby_gateway, standby_client)
    disk.gateway = gateway
    disk.modify([(2 * MIB, 4096)])
    modify_bucket(client, "photos", "returned")
    run_script(schedule)
    assert describe_volumes(primary, gateway, client) == describe_volumes(standby, standby_gateway, standby_client)


@pytest.mark.parametrize("shard_size", ["0", "1M"], ids=["whole", "split"])
def test_date_conditions_see_a_failover_to_an_older_object(create_cluster, shard_size):
    primary, standby = create_sites(create_cluster)
    primary.run("volume", "create", "data", "--kind", "bucket", "--shard-size", shard_size)
    key = primary.run_json("key", "create", "--volume", "data")
    source_endpoint, endpoint = (S3Endpoint(cluster, *RETRY_OPTIONS) for cluster in (primary, standby))
    client, standby_client = source_endpoint.create_client(key), endpoint.create_client(key)
    names = [f"page{index:02}" for index in range(40)]

    def get_status(name, header, date):
        return endpoint.send_signed(key, "HEAD", f"/data/{name}", {header: date}).status

    def get_date(site_endpoint, name):
        return site_endpoint.send_signed(key, "HEAD", f"/data/{name}").headers["Last-Modified"]

    def assert_changes_are_seen(dates):
        for name, date in dates.items():
            assert [get_status(name, f"If-{kind}-Since", date) for kind in ("Modified", "Unmodified")] == [200, 412]
            assert get_status(name, "If-Modified-Since", get_date(endpoint, name)) == 304

    def replace_objects():
        """Returns their dates, which follow all that the standby has done."""
        time.sleep(1.1)
        for name in names:
            client.put_object(Bucket="data", Key=name, Body=bytes(100_000))
        return {name: get_date(source_endpoint, name) for name in names}

    replace_objects()
    run_backup(primary, standby)
    wait_until(lambda: shard_size == "0" or len(standby.run_json("volume", "ranges", "data")["ranges"]) > 1, "a split")
    assert_changes_are_seen(replace_objects())
    run_backup(primary, standby)
    standby_client.list_objects_v2(Bucket="data")
    lost_dates = replace_objects()
    assert_changes_are_seen(lost_dates)
    standby_client.put_object(Bucket="data", Key="page00-sibling", Body=b"")
    assert_changes_are_seen(lost_dates)
    if shard_size == "0":
        later_date = email.utils.formatdate(time.time() + 1, usegmt=True)
        time.sleep(1.1)
        assert get_status("page00", "If-Modified-Since", later_date) == 304
