"""Each pass of `fhv backup run` follows from the current state of both sites, whatever earlier passes have left."""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from harness import wait_until
from harness.api import DescribedApi
from harness.backup import create_sites, run_backup
from harness.files import RETRY_OPTIONS
from harness.gateway import freeze_gateway
from harness.model_disk import MIB, ModelDisk, assert_content, import_stream, list_snapshot_names
from harness.s3 import S3Endpoint


def list_keys(client, bucket_name):
    return [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket_name).get("Contents", [])]


def test_revoked_token_does_not_open_the_standby(create_cluster):
    primary, standby = create_sites(create_cluster, orchestrator=True)
    revoked_api, kept_api = (DescribedApi(standby).copy_with_token("--name", name) for name in ("portal", "billing"))
    revoked_api.call("get", "/volumes")
    primary.run("orchestrator", "revoke-token", "portal")
    run_backup(primary, standby)
    wait_until(lambda: "error" in revoked_api.call("get", "/volumes", expected_status=None), "the revocation")
    revoked_api.call("get", "/volumes", expected_status=401)
    kept_api.call("get", "/volumes")


def test_revocation_outlives_its_bucket_and_absence_revokes_nothing(create_cluster):
    primary, standby = create_sites(create_cluster)
    primary.create_volume("payroll", kind="bucket")
    revoked_key, kept_key = (primary.run_json("key", "create", "--volume", "payroll") for _ in range(2))
    run_backup(primary, standby)
    primary.run("key", "revoke", revoked_key["access_key"])
    primary.run("volume", "delete", "payroll", "--force")
    for _ in range(2):
        run_backup(primary, standby)
        assert [key["access_key"] for key in standby.run_json("key", "list")["keys"]] == [kept_key["access_key"]]


def test_bucket_that_gets_its_tenant_later_is_listed_and_gets_revocations(create_cluster):
    primary, standby = create_sites(create_cluster)
    primary.create_volume("photos", kind="bucket")
    primary.run("key", "create", "--volume", "photos")
    key = primary.run_json("key", "create", "--tenant", "acme")
    run_backup(primary, standby)
    primary.run("volume", "set-tenant", "photos", "acme")
    run_backup(primary, standby)
    client = S3Endpoint(standby, *RETRY_OPTIONS).create_client(key)
    assert [bucket["Name"] for bucket in client.list_buckets()["Buckets"]] == ["photos"]
    assert list_keys(client, "photos") == []
    primary.run("key", "revoke", key["access_key"])
    run_backup(primary, standby)
    with pytest.raises(ClientError, match="InvalidAccessKeyId"):
        list_keys(client, "photos")


def test_disk_that_changes_its_tenant_gets_the_suspension_of_the_new_one(create_cluster):
    primary, standby = create_sites(create_cluster)
    primary.run("volume", "create", "disk", "--kind", "block", "--size", "1M", "--tenant", "former")
    run_backup(primary, standby)
    standby.run("tenant", "suspend", "former")
    for tenant in "acme", "former":
        primary.run("volume", "set-tenant", "disk", tenant)
        run_backup(primary, standby)
        summary = standby.run_json("tenant", "show", tenant)
        assert (summary["volume_counts"]["block"], summary["suspended"]) == (1, tenant == "former")


def test_pass_neither_clears_nor_replaces_the_tenant_of_a_bucket(create_cluster):
    primary, standby = create_sites(create_cluster)
    primary.create_volume("photos", kind="bucket")
    run_backup(primary, standby)
    standby.run("volume", "set-tenant", "photos", "acme")
    run_backup(primary, standby)
    primary.run("volume", "set-tenant", "photos", "other")
    assert "belongs to tenant 'acme'" in run_backup(primary, standby, expected_status=1).stderr
    assert standby.run_json("volume", "show", "photos")["tenant"] == "acme"


def test_rules_run_only_at_the_primary_after_a_return(create_cluster):
    primary, standby = create_sites(create_cluster)
    key = primary.run_json("key", "create", "--tenant", "acme")
    rules = {"Rules": [{"Status": "Enabled", "Filter": {"Prefix": "logs/"}, "Expiration": {"Days": 6}}]}
    for cluster in primary, standby:
        cluster.environment["FHV_TEST_LIFECYCLE_DAY_MS"] = "1000"
    endpoints = [S3Endpoint(cluster, *RETRY_OPTIONS) for cluster in (primary, standby)]
    client, standby_client = (endpoint.create_client(key) for endpoint in endpoints)

    def put_expiring_object(site_client, bucket_name):
        site_client.put_bucket_lifecycle_configuration(Bucket=bucket_name, LifecycleConfiguration=rules)
        site_client.put_object(Bucket=bucket_name, Key="logs/1", Body=b"content")

    for name in "idle", "written":
        client.create_bucket(Bucket=name)
    put_expiring_object(client, "idle")
    # Nothing expires while the gateway is frozen.
    with freeze_gateway(endpoints[0].gateway):
        run_backup(primary, standby)
        put_expiring_object(standby_client, "written")
        with freeze_gateway(endpoints[1].gateway):
            run_backup(standby, primary)
            run_backup(primary, standby)
    standby_client.create_bucket(Bucket="control")
    put_expiring_object(standby_client, "control")
    wait_until(lambda: not list_keys(standby_client, "control"), "the newest object to expire", timeout=60)
    assert [list_keys(standby_client, name) for name in ("idle", "written")] == [["logs/1"]] * 2
    wait_until(lambda: not list_keys(client, "idle"), "the primary's rules to run", timeout=60)
    run_backup(primary, standby)
    assert list_keys(standby_client, "idle") == []


def test_idle_volume_keeps_a_base_without_the_snapshots_of_the_return(create_cluster):
    primary, standby = create_sites(create_cluster)
    disk = ModelDisk(standby, standby.start_gateway("nbd"), MIB, "disk")
    disk.modify([(0, 4096)])
    run_backup(standby, primary)
    [return_name] = list_snapshot_names(primary, "disk")
    run_backup(primary, standby)
    for cluster in primary, standby:
        cluster.run("snapshot", "delete", f"disk@{return_name}")
    assert "1 unchanged" in run_backup(primary, standby).stdout


def test_snapshot_that_does_not_fit_is_replaced(create_cluster):
    primary, standby = create_sites(create_cluster, arguments=["--capacity", "256M"])
    disk = ModelDisk(primary, primary.start_gateway("nbd"), 320 * MIB, "disk")
    run_backup(primary, standby)
    disk.modify([(offset * MIB, 16 * MIB) for offset in range(0, 320, 16)])
    assert "import into the standby" in run_backup(primary, standby, expected_status=1).stderr
    disk.modify([(0, 4096)], [(offset * MIB, 16 * MIB) for offset in range(0, 320, 16)])
    wait_until(lambda: run_backup(primary, standby, expected_status=None).returncode == 0, "a pass", 60, 1)
    assert list_snapshot_names(primary, "disk") == list_snapshot_names(standby, "disk")[-1:]
    assert_content(standby.start_gateway("nbd"), "disk", bytes(disk.content))


def test_concurrent_passes_keep_a_shared_snapshot(create_cluster):
    primary, standby = create_sites(create_cluster)
    disk = ModelDisk(primary, primary.start_gateway("nbd"), MIB, "disk")
    for _ in range(4):
        disk.modify([(0, 4096)])
        runners = [primary.spawn("backup", "run", "--to-cluster", standby.directory, "--once") for _ in range(3)]
        for runner in runners:
            runner.communicate(timeout=120)
        run_backup(primary, standby)
        assert list_snapshot_names(primary, "disk")[0] == list_snapshot_names(standby, "disk")[-1]
    assert_content(standby.start_gateway("nbd"), "disk", bytes(disk.content))


def test_running_command_follows_a_name_from_a_disk_to_a_bucket(create_cluster):
    primary, standby = create_sites(create_cluster)
    key = primary.run_json("key", "create", "--tenant", "acme")
    primary.create_volume("data")
    log_path = primary.root / "backup.log"
    with log_path.open("w") as log:
        primary.spawn("backup", "run", "--to-cluster", standby.directory, "--interval", "1s",
                      stdout=subprocess.DEVNULL, stderr=log)
    wait_until(lambda: "1 unchanged" in log_path.read_text(), "the first backup")
    primary.run("volume", "delete", "data", "--force")
    client, standby_client = (S3Endpoint(cluster, *RETRY_OPTIONS).create_client(key) for cluster in (primary, standby))
    client.create_bucket(Bucket="data")
    standby.run("volume", "delete", "data", "--force")
    wait_until(lambda: (standby.get_volume("data") or {}).get("state") == "attached", "the bucket's backup", 60)
    client.put_object(Bucket="data", Key="later", Body=os.urandom(100))
    wait_until(lambda: len(list_snapshot_names(standby, "data")) > 1, "the increment", 60)
    wait_until(lambda: list_keys(standby_client, "data") == ["later"], "the later object", 60)


def test_volume_on_unreachable_nodes_does_not_hold_up_the_others(create_cluster):
    primary, standby = create_cluster(6), create_cluster(3)
    witness = primary.create_volume("hidden", owner="n0", mirror="n1")["witness"]
    hiding_nodes = {"n0", "n1", witness}
    owner, mirror, _ = (f"n{index}" for index in range(6) if f"n{index}" not in hiding_nodes)
    for name in hiding_nodes:
        primary.run("node", "cordon", name)
    assert primary.create_volume("served", owner=owner, mirror=mirror)["witness"] not in hiding_nodes
    for name in hiding_nodes:
        primary.kill(name)
    error = run_backup(primary, standby, expected_status=1).stderr
    assert "volumes may exist on the unreachable nodes" in error
    assert [volume["name"] for volume in standby.scan()["volumes"]] == ["served"], error


def test_return_by_the_same_path_deletes_no_backup(create_cluster):
    primary, standby = create_sites(create_cluster)
    disk, remote_path = ModelDisk(primary, primary.start_gateway("nbd"), MIB, "disk"), primary.root / "remote"

    def run_pass(source, target):
        shutil.rmtree(remote_path, ignore_errors=True)
        remote_path.mkdir()
        for path in filter(Path.is_file, target.directory.iterdir()):
            shutil.copy(path, remote_path)
        source.run("backup", "run", "--to-cluster", remote_path, "--once")

    for _ in range(4):
        disk.modify([(0, 4096)])
        run_pass(primary, standby)
    backup_names = list_snapshot_names(standby, "disk")
    primary.run("volume", "delete", "disk")
    with (primary.root / "stream").open("wb") as stream:
        standby.run("snapshot", "export", f"disk@{backup_names[1]}", stdout=stream)
    import_stream(primary, "disk", primary.root / "stream")
    for source, target in (standby, primary), (primary, standby), (primary, standby):
        run_pass(source, target)
        assert list_snapshot_names(standby, "disk")[:4] == backup_names
    assert_content(primary.start_gateway("nbd"), "disk", bytes(disk.content))


def count_pipe_ends(pid):
    """Returns the highest number of descriptors that the process has of one pipe."""
    targets = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(path))
    return max(targets.count(target) for target in targets if target.startswith("pipe:"))


@pytest.mark.parametrize("has_base", [True, False], ids=["increment", "full"])
def test_frozen_pass_commits_no_snapshot_that_another_has_deleted(create_cluster, has_base):
    primary, standby = create_sites(create_cluster)
    disk = ModelDisk(primary, primary.start_gateway("nbd", *RETRY_OPTIONS), 64 * MIB, "disk")
    arguments = "backup", "run", "--to-cluster", standby.directory, "--once"
    if has_base:
        run_backup(primary, standby)
    disk.modify([(offset * MIB, 4096) for offset in range(48)])
    # The pass is frozen after its export has ended, and before its import has reached the standby.
    primary.run("volume", "limit", "disk", "--bandwidth", "4K")
    frozen_runner = primary.spawn(*arguments)
    wait_until(lambda: count_pipe_ends(frozen_runner.pid) == 2, "the transfer", interval=0.01)
    standby_pids = [standby.get_pid(name) for name in ("n0", "n1", "n2")]
    for pid in standby_pids:
        os.kill(pid, signal.SIGSTOP)
    primary.run("volume", "limit", "disk", "--bandwidth", "0")
    wait_until(lambda: count_pipe_ends(frozen_runner.pid) == 1, "the end of the export", interval=0.01)
    frozen_runner.send_signal(signal.SIGSTOP)
    for pid in standby_pids:
        os.kill(pid, signal.SIGCONT)
    unsent_name = list_snapshot_names(primary, "disk")[-1]
    primary.run("cluster", "down")  # That ends the leases of the frozen pass.
    primary.start_all()
    primary.wait_until_healthy("disk")

    disk.modify([(0, 64 * MIB)])
    primary.run("volume", "limit", "disk", "--bandwidth", "8M")
    killed_runner = None

    def is_unsent_snapshot_deleted():
        nonlocal killed_runner
        if not killed_runner or killed_runner.poll() is not None:  # The frozen pass can have left a claim.
            killed_runner = primary.spawn(*arguments)
        return unsent_name not in list_snapshot_names(primary, "disk")

    wait_until(is_unsent_snapshot_deleted, "another pass to delete the snapshot", timeout=120)
    killed_runner.kill()
    primary.run("volume", "limit", "disk", "--bandwidth", "0")
    frozen_runner.send_signal(signal.SIGCONT)
    frozen_runner.communicate(timeout=120)
    wait_until(lambda: run_backup(primary, standby, expected_status=None).returncode == 0, "a pass", 60, 1)
    assert list_snapshot_names(primary, "disk") == list_snapshot_names(standby, "disk")[-1:]
    assert unsent_name not in list_snapshot_names(standby, "disk")
    assert_content(standby.start_gateway("nbd"), "disk", bytes(disk.content))
