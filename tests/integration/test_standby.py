"""`fhv backup run`, and the procedures of docs/runbooks/standby.md."""

import itertools
import os
import re
import shutil
import subprocess
import threading
import urllib.request

import pytest
from botocore.exceptions import ClientError

from harness import BINARY, REPOSITORY, wait_until
from harness.environment import reserve_port
from harness.files import RETRY_OPTIONS, describe_tree
from harness.model_disk import MIB, ModelDisk, assert_content, list_snapshot_names, read_export
from harness.s3 import S3Endpoint


def run_backup(source, standby, *arguments, **options):
    return source.run("backup", "run", "--to-cluster", standby.directory, "--once", *arguments, **options)


def test_passes_copy_only_changes_and_keep_the_last_backups(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    gateway, standby_gateway = source.start_gateway("nbd"), standby.start_gateway("nbd")
    disk = ModelDisk(source, gateway, 16 * MIB, "disk", shard_size=4 * MIB)
    source.run("volume", "create", "tree", "--kind", "file")
    source.create_volume("bucket", kind="bucket")
    disk.create_snapshot("manual")
    assert "2 copied, 0 unchanged, 0 failed; 1 skipped" in run_backup(source, standby).stdout
    for offset in 0, 5 * MIB, 15 * MIB:
        disk.modify([(offset, 4096)])
        assert "1 copied, 1 unchanged" in run_backup(source, standby, "--keep", 2).stdout
    names = list_snapshot_names(standby, "disk")
    assert len(names) == 2 and list_snapshot_names(source, "disk") == ["manual", names[-1]]
    source.run("volume", "set-tenant", "disk", "acme")
    source.run("volume", "resize", "tree", "--size", "1G")
    assert "0 copied, 2 unchanged" in run_backup(source, standby).stdout
    assert standby.run_json("volume", "show", "disk")["tenant"] == "acme"
    assert standby.run_json("volume", "show", "tree")["size"] == 1 << 30
    assert "only disks and file trees" in run_backup(source, standby, "bucket", expected_status=1).stderr
    assert "is the source cluster" in run_backup(source, source, expected_status=2).stderr
    assert "--keep is 0" in run_backup(source, standby, "--keep", 0, expected_status=2).stderr

    source.run("volume", "delete", "disk", "--force")
    assert "0 copied, 1 unchanged" in run_backup(source, standby, "--keep", 1).stdout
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
    assert len(list_snapshot_names(source, "disk")) == 2
    wait_until(lambda: "differs from" in run_backup(source, standby, expected_status=1).stderr, "the import's end")
    assert_content(disk.gateway, "disk", bytes(disk.content))
    standby.run("snapshot", "restore", f"disk@{list_snapshot_names(standby, 'disk')[0]}")
    run_backup(source, standby)
    assert_content(disk.gateway, "disk", source_content)


def test_access_keys_and_revocations_reach_the_standby(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    shutil.copy(source.directory / "cluster.secret", standby.directory)
    endpoint = S3Endpoint(standby)
    for cluster in source, standby:
        cluster.create_volume("shared", kind="bucket")
    source.create_volume("only-source", kind="bucket")
    source.run("key", "create", "--volume", "only-source")
    kept_key, tenant_key, bucket_key = (source.run_json("key", "create", *scope) for scope in (
        ["--tenant", "acme"], ["--tenant", "acme"], ["--volume", "shared"]))
    run_backup(source, standby)
    endpoint.create_client(kept_key).create_bucket(Bucket="photos")
    for key, bucket in (tenant_key, "photos"), (bucket_key, "shared"):
        client = endpoint.create_client(key)
        client.put_object(Bucket=bucket, Key="object", Body=b"content")
        source.run("key", "revoke", key["access_key"])
        run_backup(source, standby)
        with pytest.raises(ClientError, match="InvalidAccessKeyId"):
            client.get_object(Bucket=bucket, Key="object")
    assert endpoint.create_client(kept_key).get_object(Bucket="photos", Key="object")["Body"].read() == b"content"
    standby.run("key", "revoke", kept_key["access_key"])
    run_backup(source, standby)
    assert standby.run_json("key", "list")["keys"] == []


def describe_volumes(cluster, gateway, suffixes=("", "")):
    mount = cluster.start_mount("home" + suffixes[1], *RETRY_OPTIONS)
    description = read_export(gateway, "vm1" + suffixes[0]), describe_tree(mount.path, includes_times=True)
    mount.stop()
    return description


@pytest.mark.root
def test_runbook_survives_the_loss_of_the_source_during_a_transfer(create_cluster):
    primary, standby = create_cluster(3), create_cluster(3)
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

    def run_load():
        for index in itertools.takewhile(lambda _: not is_stopped.wait(0.01), itertools.count()):
            (mount.path / "temporary").write_bytes(os.urandom(20_000))
            (mount.path / "temporary").rename(mount.path / str(index % 50))
            disk.modify([(index % 64 * MIB, 4096)])

    (load := threading.Thread(target=run_load)).start()
    try:
        for _ in range(3):
            run_script(schedule)
    finally:
        is_stopped.set()
        load.join()
    backups = {name: list_snapshot_names(standby, name)[-1] for name in ("vm1", "home")}
    expected = describe_volumes(primary, gateway, [f"@{name}" for name in backups.values()])
    disk.modify([(0, 30 * MIB), (30 * MIB, 30 * MIB)])
    (mount.path / "large").write_bytes(os.urandom(60 * MIB))
    mount.stop()
    for name in backups:
        primary.run("volume", "limit", name, "--bandwidth", "4M")
    runner = primary.spawn("backup", "run", "--to-cluster", standby.directory, "--once")
    wait_until(lambda: all(standby.get_volume(name)["allocated_bytes"] > 14 * MIB for name in backups),
               "both imports to write", timeout=60)
    for name in "n0", "n1", "n2":
        primary.kill(name)
    runner.kill()

    for name in backups:
        wait_until(lambda name=name: not standby.run_json("snapshot", "list", name)["restore"], "the rollback",
                   timeout=60)
    run_script(takeover)
    assert {name: list_snapshot_names(standby, name)[-1] for name in backups} == backups
    assert describe_volumes(standby, standby_gateway) == expected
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
    assert describe_volumes(primary, gateway) == describe_volumes(standby, standby_gateway)
    disk.gateway = gateway
    disk.modify([(2 * MIB, 4096)])
    run_script(schedule)
    assert describe_volumes(primary, gateway) == describe_volumes(standby, standby_gateway)
