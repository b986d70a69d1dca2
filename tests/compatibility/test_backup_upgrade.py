"""Backups continue from what the previous release has left."""

import shutil

import pytest
from botocore.exceptions import ClientError

from harness import BINARY
from harness.backup import run_backup
from harness.bucket_content import describe_bucket, modify_bucket
from harness.files import RETRY_OPTIONS
from harness.s3 import S3Endpoint

pytestmark = pytest.mark.large


def upgrade_nodes(cluster):
    cluster.binary = BINARY
    for name in "n0", "n1", "n2":
        cluster.restart(name)


def test_base_of_the_previous_release_is_replaced_once(create_cluster, previous_binary):
    source, standby = create_cluster(3, binary=previous_binary), create_cluster(3)
    source.create_volume("disk")
    run_backup(source, standby)
    source.binary = BINARY
    assert "1 unchanged" in run_backup(source, standby).stdout
    upgrade_nodes(source)
    source.wait_until_healthy("disk")
    assert "1 copied" in run_backup(source, standby).stdout
    assert "1 unchanged" in run_backup(source, standby).stdout
    source.run("volume", "delete", "disk")


def test_revocation_that_the_previous_release_has_missed_is_completed(create_cluster, previous_binary):
    source, standby = (create_cluster(3, binary=previous_binary) for _ in range(2))
    shutil.copy(source.directory / "cluster.secret", standby.directory)
    source.create_volume("photos", kind="bucket")
    source.run("key", "create", "--volume", "photos")
    key = source.run_json("key", "create", "--tenant", "acme")
    run_backup(source, standby)
    source.run("volume", "set-tenant", "photos", "acme")
    run_backup(source, standby)
    client = S3Endpoint(standby, *RETRY_OPTIONS).create_client(key)
    client.list_objects_v2(Bucket="photos")
    source.run("key", "revoke", key["access_key"])
    run_backup(source, standby)
    client.list_objects_v2(Bucket="photos")
    source.binary = BINARY
    run_backup(source, standby)
    with pytest.raises(ClientError, match="InvalidAccessKeyId"):
        client.list_objects_v2(Bucket="photos")


def test_increments_continue_during_the_upgrade_of_the_standby(create_cluster, previous_binary):
    source, standby = create_cluster(3), create_cluster(3, binary=previous_binary)
    shutil.copy(source.directory / "cluster.secret", standby.directory)
    source.run("volume", "create", "photos", "--kind", "bucket", "--shard-size", "1M")
    key = source.run_json("key", "create", "--volume", "photos")
    standby.binary = BINARY
    client, standby_client = (S3Endpoint(site, *RETRY_OPTIONS).create_client(key) for site in (source, standby))
    for node_name in None, "n0", "n1", "n2":
        if node_name:
            standby.restart(node_name)
            standby.wait_until_healthy("photos")
        modify_bucket(client, "photos", node_name or "initial", count=30)
        run_backup(source, standby, "photos")
        assert describe_bucket(standby_client, "photos") == describe_bucket(client, "photos")
