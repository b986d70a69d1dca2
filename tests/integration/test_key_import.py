"""`fhv key import`."""

import json

import pytest
from botocore.exceptions import ClientError

from harness.s3 import S3Endpoint

TENANT_KEY = {"access_key": "0555B35654AD1656D804", "secret_key": "h7Ghx/uB+\"L'\\Trlh==", "tenant": "acme"}
READER_KEY = {"access_key": "reader", "secret_key": "correct-horse-battery", "volume": "shared", "read_only": True}


def import_keys(cluster, *keys, **options):
    path = cluster.root / "keys"
    path.write_text("\ufeff" + "".join(json.dumps(key) + "\r\n\r\n" for key in keys))
    return cluster.run("key", "import", "--from", path, **options)


def test_imported_keys_have_their_scope_and_can_be_revoked(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("shared", kind="bucket")
    assert import_keys(cluster, TENANT_KEY, READER_KEY).stdout == import_keys(cluster, READER_KEY, TENANT_KEY).stdout
    assert len(cluster.run_json("key", "list")["keys"]) == 2
    endpoint = S3Endpoint(cluster)
    tenant, reader = endpoint.create_client(TENANT_KEY), endpoint.create_client(READER_KEY)
    tenant.create_bucket(Bucket="photos")
    tenant.put_object(Bucket="photos", Key="object", Body=b"content")
    assert tenant.get_object(Bucket="photos", Key="object")["Body"].read() == b"content"
    assert reader.list_objects_v2(Bucket="shared")["KeyCount"] == 0
    with pytest.raises(ClientError, match="AccessDenied"):
        reader.put_object(Bucket="shared", Key="object", Body=b"")
    with pytest.raises(ClientError, match="AccessDenied"):
        reader.get_object(Bucket="photos", Key="object")
    with pytest.raises(ClientError, match="SignatureDoesNotMatch"):
        endpoint.create_client({**TENANT_KEY, "secret_key": "another-secret"}).list_objects_v2(Bucket="photos")
    cluster.run("key", "revoke", TENANT_KEY["access_key"])
    with pytest.raises(ClientError, match="InvalidAccessKeyId"):
        tenant.get_object(Bucket="photos", Key="object")
    for step in "add", "activate", "retire":
        cluster.run("credential", "rotate-secret", step)
    with pytest.raises(ClientError, match="InvalidAccessKeyId"):
        S3Endpoint(cluster).create_client(READER_KEY).list_objects_v2(Bucket="shared")


def test_import_after_a_rotation_keeps_the_created_keys_and_their_revocations(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("shared", kind="bucket")
    import_keys(cluster, READER_KEY, TENANT_KEY)
    cluster.run("key", "revoke", cluster.run_json("key", "list", "--tenant", "acme")["keys"][0]["access_key"])
    listed_keys = cluster.run_json("key", "list")
    for step in "add", "activate", "retire":
        cluster.run("credential", "rotate-secret", step)
    assert READER_KEY["secret_key"] not in (cluster.directory / "cluster.secret").read_text()
    warnings = import_keys(cluster, READER_KEY, TENANT_KEY).stderr
    endpoint = S3Endpoint(cluster)
    with pytest.raises(ClientError, match="InvalidAccessKeyId"):
        endpoint.create_client(TENANT_KEY).list_buckets()
    assert f"{TENANT_KEY['access_key']} stays revoked" in warnings and "reader" not in warnings
    assert endpoint.create_client(READER_KEY).list_objects_v2(Bucket="shared")["KeyCount"] == 0
    assert cluster.run_json("key", "list") == listed_keys


def test_key_that_no_longer_works_is_not_reported_as_imported(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("shared", kind="bucket")
    import_keys(cluster, READER_KEY)
    cluster.run("volume", "delete", "shared", "--force")
    cluster.create_volume("shared", kind="bucket")
    assert "fhv key revoke reader" in import_keys(cluster, READER_KEY, expected_status=3).stderr
    cluster.run("key", "revoke", "reader")
    import_keys(cluster, READER_KEY)
    assert S3Endpoint(cluster).create_client(READER_KEY).list_objects_v2(Bucket="shared")["KeyCount"] == 0


def test_invalid_line_imports_nothing(create_cluster):
    cluster = create_cluster(3)
    import_keys(cluster, TENANT_KEY)
    new_key = {**TENANT_KEY, "access_key": "new"}
    for key, status, message in [
            ({**TENANT_KEY, "secret_key": "another-secret"}, 3, "another secret or scope"),
            ({**TENANT_KEY, "read_only": True}, 3, "another secret or scope"), (new_key, 2, "an earlier line"),
            ({**READER_KEY, "tenant": "acme"}, 2, "either"), ({**READER_KEY, "access_key": "a/b"}, 2, "access_key"),
            ({**READER_KEY, "secret_key": "short"}, 2, "secret_key"), ({**READER_KEY, "readonly": True}, 2, "readonly"),
            ([], 2, "not a JSON object")]:
        error = import_keys(cluster, new_key, key, expected_status=status).stderr
        assert "line 3" in error and message in error and "correct-horse" not in error
    many_keys = ({**TENANT_KEY, "access_key": f"key{index}"} for index in range(20_000))
    assert "limit of 20000" in import_keys(cluster, *many_keys, expected_status=2).stderr
    assert len(cluster.run_json("key", "list")["keys"]) == 1
