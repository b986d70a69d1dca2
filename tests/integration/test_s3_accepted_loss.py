"""An accepted loss of a bucket's or a key volume's writes never revives a revoked access key."""

import botocore.exceptions
import pytest

from harness.accepted_loss import lose_writes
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
    with lose_writes(cluster, volume_name):
        cluster.run("key", "revoke", revoked_key["access_key"])

    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    assert not is_key_accepted(endpoint, revoked_key)
    assert [key["state"] for key in cluster.run_json("key", "list", scope, "data")["keys"]] == ["suspended"] * 2
    cluster.run("key", "resume", kept_key["access_key"])
    cluster.run("key", "revoke", revoked_key["access_key"])
    assert "is revoked" in cluster.run("key", "resume", revoked_key["access_key"], expected_status=None).stderr
    assert is_key_accepted(endpoint, kept_key) and not is_key_accepted(endpoint, revoked_key)
