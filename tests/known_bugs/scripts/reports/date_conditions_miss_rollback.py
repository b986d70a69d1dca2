"""Date conditions report "not modified" after an object has been rolled back to other content.

Promise: docs/reference/buckets.md: "Date conditions also compare the time at which the object became visible" (OBJ-16).
Trigger: a client has version 2 and its Last-Modified. Version 1 becomes visible again, by the deletion of version 2's
    id or by `fhv snapshot restore`.
Effect: If-Modified-Since answers 304, so the client keeps the withdrawn content. If-Unmodified-Since passes, so a
    resumed download joins bytes of two versions. Amazon S3 makes no such promise, and ETag conditions are correct.
Cause: src/volume/bucket/versions.cpp and the restore keep the old published_unix_ms, which
    src/gateway/s3/headers.cpp takes for the time of visibility.
The control rolls back by putting version 1's content again.
"""

import time

from botocore.exceptions import ClientError

from reports_common import IS_CONTROL, create_bucket, run_script, start_cluster, start_s3


def read_status(client, **arguments):
    try:
        return client.get_object(**arguments)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]


def check_conditions():
    statuses = {}
    with start_cluster() as cluster:
        endpoint = start_s3(cluster)
        for name in "deletion", "restore":
            _, client = create_bucket(endpoint, name, is_versioned=name == "deletion")
            address = {"Bucket": name, "Key": "page"}
            client.put_object(**address, Body=b"version 1")
            cluster.run("snapshot", "create", f"{name}@first")
            time.sleep(1.1)
            version_id = client.put_object(**address, Body=b"version 2").get("VersionId")
            date = client.head_object(**address)["LastModified"]
            time.sleep(2.1)
            if IS_CONTROL:
                client.put_object(**address, Body=b"version 1")
            elif name == "deletion":
                client.delete_object(**address, VersionId=version_id)
            else:
                cluster.run("snapshot", "restore", f"{name}@first")
            assert client.get_object(**address)["Body"].read() == b"version 1"
            statuses[name] = (
                read_status(client, **address, IfModifiedSince=date),
                read_status(client, **address, IfUnmodifiedSince=date, Range="bytes=4-"),
            )
    return (
        set(statuses.values()) == {(200, 412)},
        f"expected (200, 412) for If-Modified-Since and If-Unmodified-Since; saw {statuses}",
    )


run_script(check_conditions)
