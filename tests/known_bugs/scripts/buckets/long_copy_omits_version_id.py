"""A CopyObject that takes over 12 s succeeds without the id of the version that it has created.

Promise: VER-1, OBJ-18; docs/reference/bucket-versions.md: versions "follow Amazon S3", whose CopyObject reports
    x-amz-version-id and x-amz-copy-source-version-id whatever its duration.
Trigger: No fault. A copy in a versioned bucket lasts over 12 s, as one of a few GiB does; here a bandwidth limit slows
    it.
Effect: The response is 200 with a CopyObjectResult, but has neither header, as for a bucket without versions. A client
    that then locks, tags or records response["VersionId"] fails, or addresses whichever version is current.
Cause: src/gateway/s3/context.cpp sends the headers before the publication, and :111 drops the final ones. --control
    sets no limit.
"""

import time

from bucket_common import IS_CONTROL, MIB, create_bucket, run_script, start_gateway


def check_promise(cluster):
    cluster.start_all(3)
    client = create_bucket(cluster, start_gateway(cluster, "--retry-timeout", "30s"), "archive")
    client.set_versioning("Enabled")
    client.put_object("source", bytes(16 * MIB))
    if not IS_CONTROL:
        cluster.run("volume", "limit", "archive", "--bandwidth", "2M")
    start_time = time.monotonic()
    response = client.send_request("PUT", "copy", None, b"", {"x-amz-copy-source": "archive/source"}).require_success()
    assert response.get_error_code() is None, response
    expected, seen = client.list_versions("copy")[0].version_id, response.headers.get("x-amz-version-id")
    return (
        seen != expected,
        f"expected the version id {expected} from a copy of {time.monotonic() - start_time:.0f} s, saw {seen}",
    )


run_script(check_promise)
