"""Which volumes the names of `fhv backup run` select."""

from harness.backup import create_sites, run_backup
from harness.files import RETRY_OPTIONS
from harness.s3 import S3Endpoint


def test_name_follows_a_bucket_that_a_disk_has_displaced(create_cluster):
    primary, standby = create_sites(create_cluster)
    for name in "photos", "unselected":
        primary.run("volume", "create", name, "--kind", "bucket", "--tenant", "acme")
    key = primary.run_json("key", "create", "--volume", "photos")
    client, standby_client = (S3Endpoint(site, *RETRY_OPTIONS).create_client(key) for site in (primary, standby))
    run_backup(primary, standby, "photos")
    for name in "photos", "unselected":
        primary.create_volume(name, size="1M")
    # The first pass displaces the standby's bucket too.
    for body in b"first", b"second":
        client.put_object(Bucket="photos", Key="page", Body=body)
        run_backup(primary, standby, "photos", "unselected")
        assert standby_client.get_object(Bucket="photos", Key="page")["Body"].read() == body
    names = {volume["name"] for volume in standby.scan()["volumes"]}
    assert names == {"photos", "tenant_bucket.photos", "unselected"}
