"""An accepted loss of a bucket's or a key volume's writes never revives a revoked access key."""

import shutil

import botocore.exceptions
import pytest

from harness import wait_until
from harness.s3 import S3Endpoint


def is_key_accepted(endpoint, key):
    try:
        endpoint.create_client(key).list_buckets()
    except botocore.exceptions.ClientError as error:
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 403
        return False
    return True


@pytest.mark.parametrize(("scope", "volume_name"), [("--volume", "data"), ("--tenant", "tenant_keys.data")])
def test_keys_are_suspended_until_the_operator_resumes_them(cluster, scope, volume_name):
    if scope == "--volume":
        cluster.create_volume("data", kind="bucket")
    revoked_key, kept_key = (cluster.run_json("key", "create", scope, "data") for _ in range(2))
    volume = cluster.get_volume(volume_name)
    directories = {name: cluster.get_process(name)["data_directory"] for name in (volume["owner"], volume["mirror"])}
    for name in directories:
        cluster.pause(name)
    for name, directory in directories.items():
        cluster.kill(name)
        shutil.copytree(directory, cluster.root / name)
    for name in directories:
        cluster.start(name)
    cluster.run("key", "revoke", revoked_key["access_key"])
    # A new generation tells the witness the committed sequence.
    limit_command = ("volume", "limit", volume_name, "--iops", "10000")
    wait_until(lambda: cluster.run(*limit_command, expected_status=None).returncode == 0)
    for name in directories:
        cluster.pause(name)
    for name, directory in directories.items():
        cluster.kill(name)
        cluster.erase(name)
        shutil.move(cluster.root / name, directory)
    for name in directories:
        cluster.start(name)
    wait_until(lambda: cluster.get_volume(volume_name)["lost_writes"] > 0)
    cluster.run("volume", "accept-loss", volume_name)

    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    assert not is_key_accepted(endpoint, revoked_key)
    assert [key["state"] for key in cluster.run_json("key", "list", scope, "data")["keys"]] == ["suspended"] * 2
    cluster.run("key", "resume", kept_key["access_key"])
    cluster.run("key", "revoke", revoked_key["access_key"])
    assert "is revoked" in cluster.run("key", "resume", revoked_key["access_key"], expected_status=None).stderr
    assert is_key_accepted(endpoint, kept_key) and not is_key_accepted(endpoint, revoked_key)
