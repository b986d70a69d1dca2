"""Noncurrent versions never expire once over about 1,020 delete markers are newer than the versions that a rule
keeps.

Promise: LIF-1; docs/reference/bucket-versions.md#lifecycle-rules: "delete markers do not count as
    NewerNoncurrentVersions".
Trigger: No fault. A rule has NewerNoncurrentVersions. A key has received 1,500 deletions without a put, as from a
    cleanup job that runs every minute for a day.
Effect: No pass removes any of the key's due versions, nor the markers, which stay charged to the quota.
Cause: src/volume/bucket/lifecycle.cpp stops counting at twice the step's budget and reports too few newer versions.
    The next step starts the count again at the key's first row. FHV_TEST_LIFECYCLE_DAY_MS, which
    tests/integration/test_s3_versions.py also uses, shortens a day to a second. --control has 100 markers.
"""

import time

from bucket_common import IS_CONTROL, create_bucket, run_script, start_gateway


def check_promise(cluster):
    cluster.environment["FHV_TEST_LIFECYCLE_DAY_MS"] = "1000"
    cluster.start_all(3)
    client = create_bucket(cluster, start_gateway(cluster), "exports")
    client.set_versioning("Enabled")
    for _ in range(20):
        client.put_object("report", b"data")
    for _ in range(100 if IS_CONTROL else 1500):
        client.send_request("DELETE", "report").require_success()
    client.put_lifecycle(
        "<Filter/><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>"
        "<NewerNoncurrentVersions>3</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
    ).require_success()
    time.sleep(15)
    version_count = sum(not version.is_marker for version in client.list_versions())
    return (
        version_count > 3,
        f"expected 3 of 20 noncurrent versions to remain after 15 daily passes, saw {version_count}",
    )


run_script(check_promise)
