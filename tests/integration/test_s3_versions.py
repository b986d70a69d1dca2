"""Versions, object lock and lifecycle rules, in buckets that split and move."""

import datetime
import os
import random
import subprocess
import time

import pytest

from harness import wait_until
from harness.s3 import S3Endpoint, expect_s3_error, move_continuously

RETRY_OPTIONS = ("--retry-timeout", "60s")


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    cluster = create_module_cluster(5)
    cluster.environment["FHV_TEST_LIFECYCLE_DAY_MS"] = "1000"
    return S3Endpoint(cluster, *RETRY_OPTIONS)


@pytest.fixture(scope="module")
def key(endpoint):
    return endpoint.cluster.run_json("key", "create", "--tenant", "owner")


@pytest.fixture(scope="module")
def client(endpoint, key):
    return endpoint.create_client(key)


def create_splitting_bucket(endpoint, name):
    endpoint.cluster.run("volume", "create", name, "--kind", "bucket", "--tenant", "owner", "--shard-size", "1M")


def set_versioning(client, bucket, status):
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def list_versions(client, bucket, page_size=1000):
    """Returns (key, id, is_latest) of the versions and of the delete markers."""
    pages = list(client.get_paginator("list_object_versions").paginate(Bucket=bucket, MaxKeys=page_size))
    return [[(entry["Key"], entry["VersionId"], entry["IsLatest"]) for page in pages for entry in page.get(group, [])]
            for group in ("Versions", "DeleteMarkers")]


def test_versions_match_a_model_through_splits_and_moves(endpoint, client):
    name, generator = "model", random.Random(1)
    create_splitting_bucket(endpoint, name)
    model = {f"d{index % 4}/{index}": {} for index in range(24)}  # Oldest first; None is a delete marker.

    def change_random_key(status):
        key, choice = generator.choice(list(model)), generator.random()
        versions = model[key]
        if choice < 0.2 and versions:
            version_id = generator.choice(list(versions))
            reply = client.delete_object(Bucket=name, Key=key, VersionId=version_id)
            assert reply.get("DeleteMarker", False) == (versions.pop(version_id) is None)
            return
        data = os.urandom(generator.choice([10, *[40 << 10] * 12, 1200 << 10])) if choice < 0.8 else None
        reply = client.put_object(Bucket=name, Key=key, Body=data) if data else client.delete_object(Bucket=name,
                                                                                                     Key=key)
        version_id = reply.get("VersionId", "null")
        assert (version_id == "null") == (status != "Enabled")
        versions.pop(version_id, None)
        if data or status:
            versions[version_id] = data

    def verify_model():
        entries = [(key, version_id, index == 0) for key in sorted(model)
                   for index, version_id in enumerate(reversed(model[key]))]
        for page_size in (3, 1000):
            assert list_versions(client, name, page_size) == [
                [entry for entry in entries if (model[entry[0]][entry[1]] is None) == is_marker]
                for is_marker in (False, True)]
        assert [entry["Key"] for entry in client.list_objects(Bucket=name)["Contents"]] == [
            key for key, version_id, is_latest in entries if is_latest and model[key][version_id]]
        for key, version_id, _ in entries:
            if model[key][version_id]:
                assert client.get_object(Bucket=name, Key=key, VersionId=version_id)["Body"].read() == model[key][
                    version_id]

    with move_continuously(endpoint.cluster, name):
        for status, count in [(None, 20), ("Enabled", 130), ("Suspended", 50), ("Enabled", 50), ("Suspended", 30)]:
            if status:
                set_versioning(client, name, status)
            for _ in range(count):
                change_random_key(status)
            verify_model()
    assert len(endpoint.cluster.get_volume(name)["shards"]) > 3
    prefixes = client.get_paginator("list_object_versions").paginate(Bucket=name, Delimiter="/", MaxKeys=1)
    assert [entry["Prefix"] for page in prefixes for entry in page["CommonPrefixes"]] == ["d0/", "d1/", "d2/", "d3/"]
    client.delete_objects(Bucket=name, Delete={"Objects": [{"Key": key} for key in model]})
    with expect_s3_error("BucketNotEmpty"):
        client.delete_bucket(Bucket=name)
    for page in client.get_paginator("list_object_versions").paginate(Bucket=name, MaxKeys=7):
        client.delete_objects(Bucket=name, Delete={"Objects": [
            {"Key": entry["Key"], "VersionId": entry["VersionId"]}
            for entry in page.get("Versions", []) + page.get("DeleteMarkers", [])]})
    assert client.head_bucket(Bucket=name)["ResponseMetadata"]["HTTPHeaders"]["x-fhv-used-bytes"] == "0"
    wait_until(lambda: endpoint.cluster.get_volume(name)["allocated_bytes"] < 256 << 10, "the space of the versions")
    client.delete_bucket(Bucket=name)


def test_locked_backup_survives_its_own_key(endpoint, client, key, tmp_path):
    name = "backup"
    client.create_bucket(Bucket=name, ObjectLockEnabledForBucket=True)
    client.put_object_lock_configuration(Bucket=name, ObjectLockConfiguration={
        "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 30}}})
    files = {"small": os.urandom(2000), "large": os.urandom(7 << 20)}
    (tmp_path / "source").mkdir()
    for file_name, data in files.items():
        (tmp_path / "source" / file_name).write_bytes(data)

    def run_rclone(*arguments):
        environment = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "AWS_EC2_METADATA_DISABLED": "true",
                       "AWS_ACCESS_KEY_ID": key["access_key"], "AWS_SECRET_ACCESS_KEY": key["secret_key"]}
        return subprocess.run(["rclone", "--retries", "1", *arguments], cwd=tmp_path, env=environment,
                              timeout=300).returncode

    remote = f":s3,provider=Other,env_auth,endpoint='{endpoint.url}':{name}"
    with move_continuously(endpoint.cluster, name):
        assert run_rclone("sync", "source", remote, "--s3-upload-cutoff", "6M") == 0
        versions, _ = list_versions(client, name)
        (tmp_path / "source" / "small").write_bytes(b"encrypted")
        assert run_rclone("sync", "source", remote) == 0
        assert run_rclone("purge", remote) != 0
        assert run_rclone("delete", remote) == 0
        client.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration={"Rules": [
            {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1},
             "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}]})
        client.delete_object(Bucket=name, Key="small")
        wait_until(lambda: len(list_versions(client, name)[1]) == 2, "the expiry of the noncurrent marker")
    tomorrow = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=1)
    for file_name, version_id, _ in versions:
        version = {"Bucket": name, "Key": file_name, "VersionId": version_id}
        with expect_s3_error("AccessDenied"):
            client.delete_object(**version, BypassGovernanceRetention=True)
        with expect_s3_error("AccessDenied"):
            client.put_object_retention(**version, BypassGovernanceRetention=True,
                                        Retention={"Mode": "COMPLIANCE", "RetainUntilDate": tomorrow})
        client.copy_object(Bucket=name, Key=f"restored/{file_name}", CopySource=version)
        assert client.get_object(Bucket=name, Key=f"restored/{file_name}")["Body"].read() == files[file_name]
    with expect_s3_error("InvalidBucketState"):
        set_versioning(client, name, "Suspended")
    with expect_s3_error("BucketNotEmpty"):
        client.delete_bucket(Bucket=name)


def test_lifecycle_rules_expire_in_every_range(endpoint, client):
    name = "logs"
    create_splitting_bucket(endpoint, name)
    set_versioning(client, name, "Enabled")
    kept_keys = []
    for index in range(90):
        key, tags = f"{index % 3}/{index}", "temporary=yes" if index % 2 else ""
        client.put_object(Bucket=name, Key=key, Body=os.urandom(32 << 10), Tagging=tags)
        if index % 3 == 2 or (index % 3 == 1 and not tags):
            kept_keys.append(key)
    for prefix in "02":
        client.create_multipart_upload(Bucket=name, Key=f"{prefix}/upload")
    assert len(endpoint.cluster.get_volume(name)["shards"]) > 2
    actions = {"Expiration": {"Days": 1}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
    with move_continuously(endpoint.cluster, name):
        client.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration={"Rules": [
            {"Status": "Enabled", "Filter": {"Prefix": "0/"}, **actions,
             "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}},
            {"Status": "Enabled", "Filter": {"And": {"Prefix": "1/", "Tags": [{"Key": "temporary", "Value": "yes"}]}},
             **actions},
            {"Status": "Enabled", "Filter": {}, "Expiration": {"ExpiredObjectDeleteMarker": True}},
            {"Status": "Disabled", "Filter": {}, **actions},
            {"ID": "late", "Status": "Enabled", "Filter": {"Prefix": "2/"}, "Expiration": {"Days": 10000}}]})
        wait_until(lambda: [[entry[0] for entry in group] for group in list_versions(client, name)] == [
            sorted(kept_keys), []], "the expirations", 120)
    assert [entry["Key"] for entry in client.list_multipart_uploads(Bucket=name)["Uploads"]] == ["2/upload"]
    assert client.head_object(Bucket=name, Key="2/2")["Expiration"].endswith('rule-id="late"')


@pytest.mark.parametrize("cause", ["deletion", "restore"])
def test_date_conditions_see_a_rollback(endpoint, client, key, cause):
    name = f"rollback-{cause}"
    client.create_bucket(Bucket=name)
    if cause == "deletion":
        set_versioning(client, name, "Enabled")
    old_content, target = os.urandom(4096), f"/{name}/page"
    client.put_object(Bucket=name, Key="page", Body=old_content)
    connection = endpoint.connect()

    def get_page(headers=None):
        connection.request("GET", target, headers=dict(endpoint.sign_request(key, "GET", target, headers)[0].headers))
        response = connection.getresponse()
        return response.status, response.read(), response.headers["Last-Modified"]

    old_date = get_page()[2]  # The gateway's cache has this version from now on.
    endpoint.cluster.run("snapshot", "create", f"{name}@first")
    time.sleep(1.1)
    version_id = client.put_object(Bucket=name, Key="page", Body=b"new").get("VersionId")
    new_date = endpoint.send_signed(key, "HEAD", target).headers["Last-Modified"]
    if cause == "deletion":
        client.delete_object(Bucket=name, Key="page", VersionId=version_id)
    else:
        endpoint.cluster.run("snapshot", "restore", f"{name}@first")
    assert get_page({"If-Modified-Since": new_date}) == (200, old_content, old_date)
    assert get_page({"If-Unmodified-Since": new_date})[0] == 412
    assert get_page({"If-Modified-Since": old_date})[0] == 304
    assert get_page({"If-Unmodified-Since": old_date})[:2] == (200, old_content)
    with expect_s3_error("PreconditionFailed"):
        client.copy_object(Bucket=name, Key="copy", CopySource=f"{name}/page", CopySourceIfUnmodifiedSince=new_date)


@pytest.mark.parametrize("is_increment", [False, True], ids=["full", "increment"])
def test_date_conditions_see_the_import_of_an_older_object(endpoint, client, key, tmp_path, is_increment):
    cluster, name = endpoint.cluster, f"reverted-{int(is_increment)}"
    source = f"{name}-source"

    def transfer_snapshot(snapshot_name, *arguments):
        with open(tmp_path / "stream", "w+b") as stream:
            cluster.run("snapshot", "export", f"{source}@{snapshot_name}", *arguments, stdout=stream)
            stream.seek(0)
            cluster.run("snapshot", "import", name, stdin=stream)

    def get_page(headers=None):
        response = endpoint.send_signed(key, "GET", f"/{name}/page", headers)
        return response.status, response.body, response.headers["Last-Modified"]

    client.create_bucket(Bucket=source)
    set_versioning(client, source, "Enabled")
    old_id = client.put_object(Bucket=source, Key="page", Body=b"old")["VersionId"]
    old_date = endpoint.send_signed(key, "HEAD", f"/{source}/page").headers["Last-Modified"]
    cluster.run("snapshot", "create", f"{source}@old")
    time.sleep(1.1)
    client.put_object(Bucket=source, Key="page", Body=b"new")
    client.delete_object(Bucket=source, Key="page", VersionId=old_id)
    cluster.run("snapshot", "create", f"{source}@new")
    transfer_snapshot("new")
    new_date = get_page()[2]
    if is_increment:
        cluster.run("snapshot", "restore", f"{source}@old")
        cluster.run("snapshot", "create", f"{source}@restored")
        transfer_snapshot("restored", "--since", "new")
    else:
        cluster.run("snapshot", "delete", f"{name}@new")
        cluster.run("volume", "delete", name, "--force")
        transfer_snapshot("old")
    assert get_page({"If-Modified-Since": new_date}) == (200, b"old", old_date)
    assert get_page({"If-Unmodified-Since": new_date})[0] == 412
    assert get_page({"If-Modified-Since": old_date})[0] == 304
    assert get_page({"If-Unmodified-Since": old_date})[0] == 200
