"""An operator removes a version that is locked in compliance mode only by naming the lock, or is told of its loss."""

import datetime

import pytest

from harness.accepted_loss import lose_writes
from harness.api import VOLUME, DescribedApi
from harness.files import send_verb
from harness.s3 import S3Endpoint
from harness.splitting_bucket import SplittingBucket


@pytest.fixture(scope="module")
def endpoint(create_module_cluster):
    return S3Endpoint(create_module_cluster(4, orchestrator=True), "--retry-timeout", "60s")


def create_lock_bucket(endpoint, name):
    bucket = SplittingBucket(endpoint, name)
    bucket.client.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
    bucket.client.put_object_lock_configuration(Bucket=name, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
    return bucket


def put_locked_object(bucket, mode):
    until_date = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=365)
    bucket.put_object("a", ObjectLockMode=mode, ObjectLockRetainUntilDate=until_date)


@pytest.mark.parametrize(("name", "object_count"), [("whole", 0), ("split", 90)])
def test_only_the_option_that_names_the_lock_deletes_its_bucket(endpoint, name, object_count):
    cluster, api = endpoint.cluster, DescribedApi(endpoint.cluster)
    bucket = create_lock_bucket(endpoint, name)
    put_locked_object(bucket, "COMPLIANCE")
    bucket.put_random_objects(object_count)
    assert (len(cluster.run_json("volume", "ranges", name)["ranges"]) > 1) == (name == "split")

    message = cluster.run("volume", "delete", name, "--force", expected_status=3).stderr
    assert "locked in compliance mode until" in message and "--ignore-compliance-locks" in message
    api.call("delete", VOLUME, query="?force=true", expected_status=409, name=name)
    assert bucket.client.get_object(Bucket=name, Key="a")["Body"].read() == bucket.objects["a"]
    bucket.put_object("b")

    if name == "whole":
        api.call("delete", VOLUME, query="?ignore_compliance_locks=true", name=name)
    else:
        cluster.run("volume", "delete", name, "--ignore-compliance-locks")
    api.call("get", VOLUME, expected_status=404, name=name)


def test_force_deletes_a_split_bucket_with_a_governance_lock_and_a_snapshot(endpoint):
    bucket = create_lock_bucket(endpoint, "governed")
    put_locked_object(bucket, "GOVERNANCE")
    bucket.put_random_objects(90)
    bucket.create_snapshot("daily")
    endpoint.cluster.run("volume", "delete", "governed", "--force")
    DescribedApi(endpoint.cluster).call("get", VOLUME, expected_status=404, name="governed")


def test_detached_bucket_keeps_its_compliance_lock(endpoint):
    put_locked_object(create_lock_bucket(endpoint, "detached"), "COMPLIANCE")
    send_verb(endpoint.cluster, "detach", "detached")
    assert "compliance" in endpoint.cluster.run("volume", "delete", "detached", "--force", expected_status=3).stderr
    endpoint.cluster.run("volume", "delete", "detached", "--ignore-compliance-locks")


def test_accepted_loss_names_the_locked_versions(cluster):
    bucket = create_lock_bucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "records")
    with lose_writes(cluster, "records") as outputs:
        put_locked_object(bucket, "COMPLIANCE")
    assert "The bucket has object lock: the locked versions" in outputs[0]
