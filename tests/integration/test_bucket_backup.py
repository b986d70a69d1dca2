"""`fhv snapshot export` and `import` of buckets, and their clones."""

import datetime
import json
import os
import shutil
import subprocess

import pytest

from harness import REPOSITORY, wait_until
from harness.bucket_content import KIB, MIB, describe_bucket, list_versions, modify_bucket, put_parts
from harness.model_disk import import_stream, list_snapshot_names, make_name, start_import
from harness.s3 import S3Endpoint, expect_s3_error

CORS = {"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]}


@pytest.fixture(scope="module")
def sites(create_module_cluster):
    return start_sites(create_module_cluster)


def start_sites(create_cluster):
    """Returns the gateways of two clusters that accept the same keys."""
    source, standby = create_cluster(4), create_cluster(4)
    shutil.copy(source.directory / "cluster.secret", standby.directory)
    return [S3Endpoint(cluster, "--retry-timeout", "60s") for cluster in (source, standby)]


class CopiedBucket:
    """A bucket of the first site, and its copy with the same name at the second."""

    def __init__(self, sites, *arguments):
        self.name = make_name("bucket")
        self.source, self.standby = (endpoint.cluster for endpoint in sites)
        self.source.run("volume", "create", self.name, "--kind", "bucket", *arguments)
        self.key = self.source.run_json("key", "create", "--volume", self.name)
        self.client, self.standby_client = (endpoint.create_client(self.key) for endpoint in sites)
        self.snapshot_name = None

    def set_versioning(self, status):
        self.client.put_bucket_versioning(Bucket=self.name, VersioningConfiguration={"Status": status})

    def put_object(self, key, body=b"content", **arguments):
        return self.client.put_object(Bucket=self.name, Key=key, Body=body, **arguments)

    def export_new_snapshot(self):
        """Returns the stream since the previous one."""
        base_name, self.snapshot_name = self.snapshot_name, make_name("s")
        self.source.run("snapshot", "create", f"{self.name}@{self.snapshot_name}")
        return export_stream(self.source, f"{self.name}@{self.snapshot_name}", base_name)

    def import_stream(self, stream, *arguments, name=None, **options):
        path = self.standby.root / make_name("stream")
        path.write_bytes(stream)
        result = import_stream(self.standby, name or self.name, path, *arguments, **options)
        path.unlink()
        return result.stderr

    def copy_and_compare(self):
        self.import_stream(self.export_new_snapshot())
        assert self.describe_copy() == describe_bucket(self.client, self.name)

    def describe_copy(self):
        return describe_bucket(self.standby_client, self.name)


def export_stream(cluster, path, base_name=None):
    return cluster.run("snapshot", "export", path, *(["--since", base_name] if base_name else []), text=False,
                       stderr=subprocess.DEVNULL).stdout


def list_payloads(stream):
    """Omits the header and the settings. The layout is that of docs/internals/formats.md."""
    position, payloads = 16, []
    while position < len(stream):
        end = position + 40 + int.from_bytes(stream[position + 4:position + 8], "little")
        payloads.append(stream[position + 40:end])
        position = end
    return payloads[2:]


def count_ranges(cluster, name):
    return len(cluster.run_json("volume", "ranges", name)["ranges"])


@pytest.mark.parametrize("shard_size", [0, MIB], ids=["whole", "split"])
def test_chain_reproduces_every_version(sites, shard_size):
    bucket = CopiedBucket(sites, "--shard-size", shard_size, "--size", "10G", "--tenant", "acme")
    bucket.copy_and_compare()
    for seed, status in enumerate([None, None, "Enabled", "Suspended", "Suspended", "Enabled"]):
        if status:
            bucket.set_versioning(status)
        modify_bucket(bucket.client, bucket.name, seed, key_count=80)
        if seed == 2:
            put_parts(bucket.client, bucket.name, "parts", [os.urandom(5 * MIB + 1), os.urandom(5 * MIB), b"end"])
        bucket.copy_and_compare()
    if shard_size:
        wait_until(lambda: min(count_ranges(cluster, bucket.name) for cluster in (bucket.source, bucket.standby)) > 1,
                   "both buckets to split")
        modify_bucket(bucket.client, bucket.name, "last", key_count=80)
        bucket.copy_and_compare()
    path = f"{bucket.name}@{bucket.snapshot_name}"
    full = export_stream(bucket.source, path)
    bucket.import_stream(full, name=(other_name := make_name("bucket")))
    for copy_path in path, f"{other_name}@{bucket.snapshot_name}":
        assert list_payloads(export_stream(bucket.standby, copy_path)) == list_payloads(full)
    shown = bucket.standby.run_json("volume", "show", bucket.name)
    assert (shown["tenant"], shown["size"]) == ("acme", 10 << 30)
    for name in bucket.name, other_name:
        bucket.standby.run("verify", name)


def test_imported_bucket_splits_takes_writes_and_frees_its_space(sites):
    bucket = CopiedBucket(sites, "--shard-size", MIB)
    modify_bucket(bucket.client, bucket.name, 1, count=150, key_count=300)
    expected = describe_bucket(bucket.client, bucket.name)
    bucket.import_stream(bucket.export_new_snapshot())
    shards = bucket.standby.get_volume(bucket.name)["shards"]
    assert sum(shard["allocated_bytes"] > MIB // 2 for shard in shards) > 8
    wait_until(lambda: count_ranges(bucket.standby, bucket.name) > 1, "the copy to split")
    assert bucket.describe_copy() == expected
    for client in bucket.client, bucket.standby_client:
        modify_bucket(client, bucket.name, 2, key_count=300)
    assert ([(entry["Key"], entry["Body"]) for entry in bucket.describe_copy()["versions"]] ==
            [(entry["Key"], entry["Body"]) for entry in describe_bucket(bucket.client, bucket.name)["versions"]])
    bucket.standby.run("snapshot", "delete", f"{bucket.name}@{bucket.snapshot_name}")
    for entry in list_versions(bucket.standby_client, bucket.name)[0]:
        bucket.standby_client.delete_object(Bucket=bucket.name, Key=entry["Key"])
    wait_until(lambda: sum(shard["allocated_bytes"] for shard in bucket.standby.get_volume(bucket.name)["shards"])
               < 128 * KIB, "the space to be freed", timeout=60)


def test_increment_has_only_the_changes_across_splits(sites):
    bucket = CopiedBucket(sites, "--shard-size", MIB)
    bucket.set_versioning("Enabled")
    bucket.put_object("a/large", os.urandom(3 * MIB))
    removed = [bucket.put_object(f"{prefix}/removed")["VersionId"] for prefix in "az"]
    for index in range(20):
        bucket.put_object(f"{index * 13 % 20:02}", os.urandom(30 * KIB))
    full = bucket.export_new_snapshot()
    first_path = f"{bucket.name}@{bucket.snapshot_name}"
    bucket.import_stream(full)
    for prefix, version in zip("az", removed):
        bucket.client.delete_object(Bucket=bucket.name, Key=f"{prefix}/removed", VersionId=version)
    bucket.put_object("a/large", b"successor")
    added = [(key := f"{index * 37 % 100:02}x", bucket.put_object(key, os.urandom(30 * KIB))["VersionId"])
             for index in range(100)]
    wait_until(lambda: count_ranges(bucket.source, bucket.name) > 2, "the splits")
    for key, version in added:
        bucket.client.delete_object(Bucket=bucket.name, Key=key, VersionId=version)
    increment = bucket.export_new_snapshot()
    assert len(increment) < 2 * KIB
    assert list_payloads(export_stream(bucket.source, first_path)) == list_payloads(full)
    bucket.import_stream(increment)
    assert bucket.describe_copy() == describe_bucket(bucket.client, bucket.name)


def test_increments_follow_the_evacuation_of_the_root(sites):
    bucket = CopiedBucket(sites, "--shard-size", MIB)
    for _ in range(4):
        for index in range(6):
            bucket.put_object(str(index * 5 % 6), os.urandom(120 * KIB))
        bucket.import_stream(bucket.export_new_snapshot())
    command = ("volume", "ranges", bucket.name)
    wait_until(lambda: all(entry["shard"] for entry in bucket.source.run_json(*command)["ranges"]), "the evacuation")
    bucket.import_stream(bucket.export_new_snapshot())
    assert bucket.describe_copy() == describe_bucket(bucket.client, bucket.name)


def test_snapshots_of_a_standby_get_further_data_shards(sites):
    bucket = CopiedBucket(sites, "--shard-size", MIB)
    for index in range(8):
        bucket.put_object(str(index), os.urandom(200 * KIB))
    for index in range(10):
        for key in (str(index % 8), str((index + 4) % 8)):
            bucket.put_object(key, os.urandom(200 * KIB))
        bucket.import_stream(bucket.export_new_snapshot())
    assert max(shard["allocated_bytes"] for shard in bucket.standby.get_volume(bucket.name)["shards"]) < 2 * MIB
    assert bucket.describe_copy() == describe_bucket(bucket.client, bucket.name)


def test_increments_follow_restores_on_both_sides(sites):
    bucket = CopiedBucket(sites, "--shard-size", MIB)
    snapshot_names = []
    for seed, status in enumerate([None, "Enabled", "Suspended"]):
        if status:
            bucket.set_versioning(status)
        modify_bucket(bucket.client, bucket.name, seed, count=50, key_count=150, sizes=[10, 60 * KIB, 200 * KIB])
        bucket.import_stream(bucket.export_new_snapshot())
        snapshot_names.append(bucket.snapshot_name)
    for snapshot_name in snapshot_names[:2]:
        for restored_name in snapshot_name, bucket.snapshot_name:
            bucket.standby.run("snapshot", "restore", f"{bucket.name}@{restored_name}")
        bucket.source.run("snapshot", "restore", f"{bucket.name}@{snapshot_name}")
        modify_bucket(bucket.client, bucket.name, snapshot_name, count=10)
        bucket.copy_and_compare()


def test_imported_bucket_counts_towards_the_quota_of_its_tenant(sites):
    bucket = CopiedBucket(sites, "--tenant", (tenant := make_name("tenant")))
    bucket.put_object("imported", os.urandom(MIB))
    bucket.standby.run("key", "create", "--tenant", tenant)
    bucket.standby.run("tenant", "quota", tenant, "--total-size", "2M")
    bucket.import_stream(bucket.export_new_snapshot())
    wait_until(lambda: sites[1].send_signed(bucket.key, "PUT", f"/{bucket.name}/new", body=bytes(MIB + 1)).error_code
               == "QuotaExceeded", "the quota to apply", timeout=20)


def test_settings_and_keys_follow_the_source(sites):
    bucket = CopiedBucket(sites)
    name, standby_client = bucket.name, bucket.standby_client
    policy = json.dumps({"Version": "2012-10-17", "Statement": [
        {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{name}/*"}]})
    bucket.client.put_bucket_policy(Bucket=name, Policy=policy)
    bucket.put_object("object")
    revoked_key, standby_revoked_key = (bucket.source.run_json("key", "create", "--volume", name) for _ in range(2))
    full = bucket.export_new_snapshot()
    bucket.import_stream(full)
    assert sites[1].send_raw("GET", f"/{name}/object").body == b"content"
    sites[1].create_client(revoked_key).head_object(Bucket=name, Key="object")

    bucket.standby.run("key", "revoke", standby_revoked_key["access_key"])
    bucket.source.run("key", "revoke", revoked_key["access_key"])
    new_key = bucket.source.run_json("key", "create", "--volume", name)
    bucket.client.delete_bucket_policy(Bucket=name)
    bucket.client.put_bucket_cors(Bucket=name, CORSConfiguration=CORS)
    bucket.import_stream(bucket.export_new_snapshot())
    assert sites[1].send_raw("GET", f"/{name}/object").error_code == "AccessDenied"
    assert standby_client.get_bucket_cors(Bucket=name)["CORSRules"] == CORS["CORSRules"]
    sites[1].create_client(new_key).head_object(Bucket=name, Key="object")
    for key in revoked_key, standby_revoked_key:
        with expect_s3_error("InvalidAccessKeyId"):
            sites[1].create_client(key).get_object(Bucket=name, Key="object")

    other_name = make_name("bucket")
    assert "policy" in bucket.import_stream(full, name=other_name)
    assert bucket.standby.run_json("key", "list", "--volume", other_name)["keys"] == []
    assert sites[1].send_raw("GET", f"/{other_name}/object").error_code == "AccessDenied"
    other_client = sites[1].create_client(bucket.standby.run_json("key", "create", "--volume", other_name))
    assert other_client.get_object(Bucket=other_name, Key="object")["Body"].read() == b"content"


def test_increment_removes_no_locked_version(sites):
    bucket = CopiedBucket(sites)
    name, client = bucket.name, bucket.client
    bucket.set_versioning("Enabled")
    client.put_object_lock_configuration(Bucket=name, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
    until = datetime.datetime.now(datetime.UTC).replace(microsecond=0) + datetime.timedelta(days=1)
    versions = {mode: bucket.put_object(mode, ObjectLockMode=mode, ObjectLockRetainUntilDate=until)["VersionId"]
                for mode in ("GOVERNANCE", "COMPLIANCE")}
    versions["held"] = bucket.put_object("held", ObjectLockLegalHoldStatus="ON")["VersionId"]
    bucket.copy_and_compare()
    client.put_object_retention(Bucket=name, Key="COMPLIANCE", Retention={
        "Mode": "COMPLIANCE", "RetainUntilDate": until + datetime.timedelta(days=1)})
    client.delete_object(Bucket=name, Key="COMPLIANCE")
    bucket.copy_and_compare()
    with expect_s3_error("AccessDenied"):
        bucket.standby_client.delete_object(Bucket=name, Key="COMPLIANCE", VersionId=versions["COMPLIANCE"])
    client.put_object_legal_hold(Bucket=name, Key="held", LegalHold={"Status": "OFF"})
    for key in "held", "GOVERNANCE":
        expected = bucket.describe_copy()
        client.delete_object(Bucket=name, Key=key, VersionId=versions[key], BypassGovernanceRetention=True)
        bucket.put_object("A", os.urandom(2 * MIB))
        increment = bucket.export_new_snapshot()
        assert f'locked version of object "{key}"' in bucket.import_stream(increment, expected_status=3)
        assert bucket.describe_copy() == expected
        bucket.import_stream(increment, "--bypass-governance")
    assert bucket.describe_copy() == describe_bucket(client, name)


def test_nothing_expires_in_a_copy_until_a_client_writes_to_it(sites, monkeypatch):
    monkeypatch.setitem(sites[0].cluster.environment, "FHV_TEST_LIFECYCLE_DAY_MS", "200")
    monkeypatch.setitem(sites[1].cluster.environment, "FHV_TEST_LIFECYCLE_DAY_MS", "200")
    endpoints = [S3Endpoint(endpoint.cluster) for endpoint in sites]
    bucket = CopiedBucket(endpoints)
    bucket.put_object("old/object")
    bucket.source.run("snapshot", "create", f"{bucket.name}@first")
    rules = [{"ID": "old", "Status": "Enabled", "Filter": {"Prefix": "old/"}, "Expiration": {"Days": 1}}]
    bucket.client.put_bucket_lifecycle_configuration(Bucket=bucket.name, LifecycleConfiguration={"Rules": rules})
    bucket.import_stream(export_stream(bucket.source, f"{bucket.name}@first"))
    assert bucket.standby_client.get_bucket_lifecycle_configuration(Bucket=bucket.name)["Rules"] == rules
    # The second gateway runs the passes that are due when it starts.
    control = CopiedBucket(endpoints[::-1])
    control.put_object("old/object")
    control.client.put_bucket_lifecycle_configuration(Bucket=control.name, LifecycleConfiguration={"Rules": rules})
    S3Endpoint(bucket.standby)
    wait_until(lambda: not list_versions(control.client, control.name)[0], "the other bucket's object to expire")
    assert bucket.describe_copy()["current_keys"] == ["old/object"]
    bucket.standby_client.put_object(Bucket=bucket.name, Key="new", Body=b"")
    wait_until(lambda: [entry["Key"] for entry in list_versions(bucket.standby_client, bucket.name)[0]] == ["new"],
               "the object to expire")


@pytest.mark.parametrize("shard_size", [0, MIB], ids=["whole", "split"])
def test_invalid_streams_change_nothing(sites, shard_size):
    bucket = CopiedBucket(sites, "--shard-size", shard_size)
    name, standby = bucket.name, bucket.standby
    bucket.set_versioning("Enabled")
    modify_bucket(bucket.client, name, 1, count=150)
    full, expected = bucket.export_new_snapshot(), describe_bucket(bucket.client, name)
    base_name = bucket.snapshot_name
    modify_bucket(bucket.client, name, 2)
    bucket.put_object("large", os.urandom(24 * MIB))  # Beyond what an import verifies in advance.
    bucket.client.put_bucket_cors(Bucket=name, CORSConfiguration=CORS)
    increment, later = bucket.export_new_snapshot(), bucket.export_new_snapshot()

    def assert_refusals(stream):
        for position in 700, len(stream) - 100:
            assert "truncated" in bucket.import_stream(stream[:position], expected_status=1)
            damaged = stream[:position] + bytes([stream[position] ^ 1]) + stream[position + 1:]
            assert "corrupt" in bucket.import_stream(damaged, expected_status=1)

    assert_refusals(full)
    assert name not in standby.run("volume", "list").stdout
    bucket.import_stream(full)
    assert_refusals(increment)
    assert "import the earlier streams first" in bucket.import_stream(later, expected_status=3)
    disk_name = standby.create_volume(make_name("disk"), size="1M")["name"]
    assert "the stream has kind bucket" in bucket.import_stream(increment, name=disk_name, expected_status=2)

    importer = start_import(standby, name)
    importer.stdin.write(increment[:-100])  # It returns only once the importer is writing.
    importer.kill()
    assert bucket.describe_copy() == expected  # The gateway waits for the rollback.
    assert list_snapshot_names(standby, name) == [base_name]
    with expect_s3_error("NoSuchCORSConfiguration"):
        bucket.standby_client.get_bucket_cors(Bucket=name)

    version = bucket.standby_client.put_object(Bucket=name, Key="standby", Body=b"")["VersionId"]
    assert f"differs from snapshot '{base_name}'" in bucket.import_stream(increment, expected_status=3)
    bucket.standby_client.delete_object(Bucket=name, Key="standby", VersionId=version)
    bucket.import_stream(increment)
    assert bucket.describe_copy() == describe_bucket(bucket.client, name)
    standby.run("verify", name)


def test_increments_interrupt_splits_and_outlast_a_failover(create_cluster):
    bucket = CopiedBucket(start_sites(create_cluster), "--shard-size", MIB)
    streams = []
    for seed, count in enumerate([400, 40, 40, 40, 40]):
        modify_bucket(bucket.client, bucket.name, seed, count, key_count=700, sizes=[30 * KIB])
        streams.append(bucket.export_new_snapshot())
    bucket.put_object("large", os.urandom(40 * MIB))
    last_stream = bucket.export_new_snapshot()
    for stream in streams:
        bucket.import_stream(stream)
    importer = start_import(bucket.standby, bucket.name)
    importer.stdin.write(last_stream[:30 * MIB])  # It returns only once the importer is writing.
    bucket.standby.kill(bucket.standby.get_volume(bucket.name)["owner"])
    _, error = importer.communicate(last_stream[30 * MIB:], timeout=120)
    assert importer.returncode == 0, error
    assert bucket.describe_copy() == describe_bucket(bucket.client, bucket.name)


def test_standby_without_a_gateway_frees_replaced_objects(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    source.run("volume", "create", "bucket", "--kind", "bucket", "--shard-size", MIB)
    client = S3Endpoint(source).create_client(source.run_json("key", "create", "--volume", "bucket"))

    def replace_object(size):
        """Returns the bytes that the standby's shards then hold."""
        client.put_object(Bucket="bucket", Key="object", Body=os.urandom(size))
        source.run("backup", "run", "--to-cluster", standby.directory, "--once", "--keep", 1)
        return sum(shard["allocated_bytes"] for shard in standby.get_volume("bucket")["shards"])

    assert replace_object(3 * MIB) >= 3 * MIB
    wait_until(lambda: replace_object(10) < MIB, "an import to free the first object", timeout=120, interval=1)


def test_tenant_credential_exports_its_own_bucket_and_imports_nothing(sites):
    bucket, other = CopiedBucket(sites, "--shard-size", MIB), CopiedBucket(sites)
    modify_bucket(bucket.client, bucket.name, 1, count=30)
    expected = bucket.export_new_snapshot()
    other.export_new_snapshot()
    directory = bucket.source.root / make_name("credential")
    bucket.source.run("credential", "create", make_name("host"), "--volume", bucket.name, "--output", directory)
    assert bucket.source.run("snapshot", "export", f"{bucket.name}@{bucket.snapshot_name}", "--cluster", directory,
                             text=False, stderr=subprocess.DEVNULL).stdout == expected
    for arguments in ["export", f"{other.name}@{other.snapshot_name}"], ["import", bucket.name]:
        result = bucket.source.run("snapshot", *arguments, "--cluster", directory, expected_status=None)
        assert result.returncode != 0 and "credential" in result.stderr and not result.stdout


def test_clone_has_the_versions_of_its_snapshot_and_grants_no_access(sites):
    bucket = CopiedBucket(sites, "--shard-size", MIB, "--size", "1G")
    cluster, name = bucket.source, bucket.name
    bucket.set_versioning("Enabled")
    modify_bucket(bucket.client, name, 1, count=100)
    bucket.put_object("public", ACL="public-read")
    expected = describe_bucket(bucket.client, name)
    cluster.run("snapshot", "create", f"{name}@first")
    modify_bucket(bucket.client, name, 2)
    clone_names = [make_name("clone") for _ in range(2)]
    cluster.run("volume", "create", *clone_names, "--from-snapshot", f"{name}@first")
    assert "has kind bucket" in cluster.run("volume", "create", make_name("clone"), "--kind", "file", "--from-snapshot",
                                            f"{name}@first", expected_status=2).stderr
    cluster.run("volume", "delete", name, "--force")
    for clone_name in clone_names:
        client = sites[0].create_client(cluster.run_json("key", "create", "--volume", clone_name))
        assert describe_bucket(client, clone_name) == expected
        assert cluster.run_json("volume", "show", clone_name)["size"] == 1 << 30
        assert list_snapshot_names(cluster, clone_name) == []
        assert client.get_bucket_versioning(Bucket=clone_name)["Status"] == "Enabled"
        client.put_object(Bucket=clone_name, Key="other", Body=b"", ACL="public-read")
        assert sites[0].send_raw("GET", f"/{clone_name}/public").error_code == "AccessDenied"
        cluster.run("verify", clone_name)


def test_stored_streams_of_release_0_5_import(sites):
    cluster, name = sites[1].cluster, make_name("bucket")
    for file_name in "bucket.full", "bucket.increment":
        import_stream(cluster, name, REPOSITORY / "tests/fuzz/corpus/backup_stream_fuzz" / file_name)
    client = sites[1].create_client(cluster.run_json("key", "create", "--volume", name))
    versions, markers = list_versions(client, name)
    bodies = [client.get_object(Bucket=name, Key=entry["Key"], VersionId=entry["VersionId"])["Body"].read()
              for entry in versions]
    assert [entry["Key"] for entry in versions] == ["hidden", "parts", "small", "small"]
    assert bodies == [b"null", b"part", b"second", b"first"]
    assert [entry["Key"] for entry in markers] == ["hidden"]
    assert client.get_object_tagging(Bucket=name, Key="parts")["TagSet"] == [{"Key": "a", "Value": "b"}]
