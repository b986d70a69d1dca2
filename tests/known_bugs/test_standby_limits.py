"""The limits of a standby site (docs/runbooks/standby.md)."""

from harness.backup import create_sites, run_backup
from harness.files import RETRY_OPTIONS
from harness.s3 import S3Endpoint
from known_bugs.expectations import expect_equal, parametrize_trigger

PUBLIC_POLICY = """{"Version": "2012-10-17", "Statement": [
    {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::site/*"}]}"""


@parametrize_trigger("the standby does not record that the source has deleted a volume")
def test_failback_publishes_no_deleted_object(create_cluster, has_trigger):
    primary, standby = create_sites(create_cluster)
    endpoint = S3Endpoint(primary, *RETRY_OPTIONS)
    client = endpoint.create_client(primary.run_json("key", "create", "--tenant", "acme"))
    client.create_bucket(Bucket="site")
    client.put_bucket_policy(Bucket="site", Policy=PUBLIC_POLICY)
    client.put_object(Bucket="site", Key="page", Body=b"withdrawn")
    run_backup(primary, standby)
    client.delete_object(Bucket="site", Key="page")
    if has_trigger:
        client.delete_bucket(Bucket="site")
    run_backup(primary, standby)
    run_backup(standby, primary)
    expect_equal(endpoint.send_raw("GET", "/site/page").status == 200, False)
