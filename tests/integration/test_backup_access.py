"""No backup revives a revoked key, and no tenant's token removes a backup."""

import pytest

from harness.api import SNAPSHOT, SNAPSHOTS, VOLUME, DescribedApi
from harness.backup import create_sites, run_backup
from harness.files import RETRY_OPTIONS
from harness.model_disk import list_snapshot_names
from harness.s3 import S3Endpoint, expect_s3_error

KEYS = VOLUME + "/keys"
KEY = KEYS + "/{access_key}"


def export_stream(cluster, snapshot_name, *arguments):
    path = cluster.root / f"{snapshot_name}.stream"
    cluster.run("snapshot", "create", f"photos@{snapshot_name}")
    with path.open("wb") as output:
        cluster.run("snapshot", "export", f"photos@{snapshot_name}", *arguments, stdout=output)
    return path


def import_stream(cluster, path):
    with path.open("rb") as stream:
        cluster.run("snapshot", "import", "photos", stdin=stream)


def list_access_keys(cluster):
    return [key["access_key"] for key in cluster.run_json("key", "list", "--volume", "photos")["keys"]]


def create_tenant_api(cluster):
    return DescribedApi(cluster).copy_with_token("--name", "portal", "--tenant", "acme")


@pytest.mark.parametrize("revoker", ["operator", "tenant", "operator_after_deletion"])
def test_import_revives_no_revoked_key(create_cluster, revoker):
    cluster = create_cluster(3, orchestrator=True)
    cluster.run("volume", "create", "photos", "--kind", "bucket", "--tenant", "acme")
    kept_key, full_key = (cluster.run_json("key", "create", "--volume", "photos") for _ in range(2))
    full_stream = export_stream(cluster, "monday")
    increment_key = cluster.run_json("key", "create", "--volume", "photos")
    increment = export_stream(cluster, "tuesday", "--since", "monday")
    if revoker == "operator_after_deletion":
        cluster.run("volume", "delete", "photos", "--force")
    for key in full_key, increment_key:
        if revoker == "tenant":
            create_tenant_api(cluster).call("delete", KEY, name="photos", access_key=key["access_key"])
        else:
            cluster.run("key", "revoke", key["access_key"], expected_status=0 if revoker == "operator" else 1)
    if revoker != "operator_after_deletion":
        cluster.run("volume", "delete", "photos", "--force")
    for path in full_stream, increment:
        import_stream(cluster, path)
        assert list_access_keys(cluster) == [kept_key["access_key"]]
    endpoint = S3Endpoint(cluster, *RETRY_OPTIONS)
    assert endpoint.create_client(kept_key).list_objects_v2(Bucket="photos")["KeyCount"] == 0
    for key in full_key, increment_key:
        with expect_s3_error("InvalidAccessKeyId"):
            endpoint.create_client(key).list_objects_v2(Bucket="photos")


def test_stream_from_before_the_buckets_tenant_revives_no_revoked_key(create_cluster):
    cluster = create_cluster(3, orchestrator=True)
    cluster.run("volume", "create", "photos", "--kind", "bucket")
    kept_key, revoked_key = (cluster.run_json("key", "create", "--volume", "photos") for _ in range(2))
    full_stream = export_stream(cluster, "monday")
    cluster.run("volume", "set-tenant", "photos", "acme")
    create_tenant_api(cluster).call("delete", KEY, name="photos", access_key=revoked_key["access_key"])
    cluster.run("volume", "delete", "photos", "--force")
    import_stream(cluster, full_stream)
    assert list_access_keys(cluster) == [kept_key["access_key"]]


@pytest.mark.parametrize("options", [(), ("--tenant", "acme")], ids=["no_tenant", "tenant"])
def test_revocation_from_a_stream_outlasts_the_bucket(create_cluster, options):
    primary, standby = create_sites(create_cluster)
    primary.run("volume", "create", "photos", "--kind", "bucket", *options)
    kept_key, revoked_key = (primary.run_json("key", "create", "--volume", "photos") for _ in range(2))
    full_stream = export_stream(primary, "monday")
    primary.run("key", "revoke", revoked_key["access_key"])
    for path in full_stream, export_stream(primary, "tuesday", "--since", "monday"):
        import_stream(standby, path)
    standby.run("volume", "delete", "photos", "--force")
    import_stream(standby, full_stream)
    assert list_access_keys(standby) == [kept_key["access_key"]]


@pytest.mark.parametrize("names", [(), ("photos",)], ids=["all", "named"])
def test_revocation_by_a_tenant_reaches_the_standby_without_every_node_storing_it(create_cluster, names):
    primary, standby = create_sites(create_cluster)
    primary.start_all(orchestrator=True)
    api = create_tenant_api(primary)
    api.call("post", "/volumes", {"name": "photos", "kind": "bucket"}, expected_status=201)
    revoked_key, kept_key = (api.call("post", KEYS, expected_status=201, name="photos") for _ in range(2))
    run_backup(primary, standby, *names)
    api.call("delete", KEY, name="photos", access_key=revoked_key["access_key"])
    primary.run("volume", "delete", "photos", "--force")
    for _ in range(2):
        run_backup(primary, standby, *names, expected_status=1 if names else 0)
        assert list_access_keys(standby) == [kept_key["access_key"]]
    fleet_entry = f"s3:{revoked_key['access_key']}".encode()
    for cluster in primary, standby:
        assert revoked_key["access_key"] not in cluster.run("key", "list", "--tenant", "acme").stdout
        assert not any(fleet_entry in segment for segment in cluster.read_segments("n0").values())


def test_tenant_token_removes_no_backup(create_cluster):
    primary, standby = create_sites(create_cluster, orchestrator=True)
    primary.start_all(orchestrator=True)
    primary.run("volume", "create", "disk", "--kind", "block", "--size", "1M", "--tenant", "acme")
    run_backup(primary, standby)
    (backup_name,) = list_snapshot_names(standby, "disk")
    primary_api, standby_api = create_tenant_api(primary), create_tenant_api(standby)
    for query in "?force=true", "?ignore_compliance_locks=true":
        standby_api.call("delete", VOLUME, query=query, expected_status=403, name="disk")
    for api in primary_api, standby_api:
        api.call("delete", SNAPSHOT, query="?force=true", expected_status=403, name="disk", snapshot=backup_name)
    prefix = backup_name.rpartition("-")[0]
    standby_api.call("post", SNAPSHOTS, {"name": f"{prefix}-20990101T000000.000Z"}, expected_status=403, name="disk")

    # A snapshot that only has the prefix of a backup takes the place of none.
    standby_api.call("post", SNAPSHOTS, {"name": f"{prefix}-own"}, expected_status=201, name="disk")
    primary.run("volume", "resize", "disk", "--size", "2M")
    run_backup(primary, standby, "--keep", 2)
    assert list_snapshot_names(standby, "disk")[:2] == [backup_name, f"{prefix}-own"]
    standby_api.call("delete", SNAPSHOT, name="disk", snapshot=f"{prefix}-own")
    primary_api.call("delete", VOLUME, query="?force=true", name="disk")
    DescribedApi(standby).call("delete", VOLUME, query="?force=true", name="disk")
