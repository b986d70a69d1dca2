"""An interrupted increment that deletes objects leaves the standby's bucket unavailable until space is added.

Promise: docs/runbooks/standby.md: "Whatever fails, the standby has one whole snapshot of each volume that it has", and
    it "returns to the previous snapshot within about 10 s" (STB-1, BAK-6). CHANGELOG.md: "The rollback of an
    interrupted incremental import needs no space for the ranges that it discards."
Trigger: the standby's nodes are a little over half full. The source deletes its old objects and adds some new ones. The
    importer is killed during that increment, as when the primary site is lost. The complete increment fits.
Effect: the rollback must write every deleted object a second time, and stays blocked with no_space. The bucket answers
    503 to everything, its only snapshot cannot be deleted, and no further increment is accepted.
Cause: a bucket's import punches at once (src/volume/bucket/import_commands.cpp); only disks and trees defer their
    punches until the commit (src/backup/increment.cpp). Nothing reserves the rollback's space either.
In the control, the source deletes nothing before the same interruption.
"""

import os
import subprocess
import time

from backup_common import IS_CONTROL, KIB, MIB, RETRY_OPTIONS, run_script, start_cluster

OLD_OBJECT_COUNT, NEW_OBJECT_COUNT, OBJECT_SIZE = 3000, 300, 100 * KIB


def export_stream(cluster, snapshot_name, *arguments):
    cluster.run("snapshot", "create", f"logs@{snapshot_name}")
    path = cluster.root / snapshot_name
    with path.open("wb") as output:
        cluster.run("snapshot", "export", f"logs@{snapshot_name}", *arguments, stdout=output)
    return path


def check_promise():
    from botocore.exceptions import ClientError
    from harness.environment import wait_until
    from harness.s3 import S3Endpoint
    from harness.splitting_bucket import run_concurrently

    source = start_cluster()
    standby = start_cluster(secret_source=source, arguments=("--capacity", "600M"))
    endpoint = S3Endpoint(source, *RETRY_OPTIONS)
    key = endpoint.create_bucket("logs")
    client = endpoint.create_client(key)
    old_keys = [f"2026/{index:04}" for index in range(OLD_OBJECT_COUNT)]
    run_concurrently(lambda name: client.put_object(Bucket="logs", Key=name, Body=os.urandom(OBJECT_SIZE)), old_keys)
    with export_stream(source, "day1").open("rb") as stream:
        standby.run("snapshot", "import", "logs", stdin=stream)
    for start in range(0, 0 if IS_CONTROL else OLD_OBJECT_COUNT, 1000):
        client.delete_objects(
            Bucket="logs", Delete={"Objects": [{"Key": name} for name in old_keys[start : start + 1000]]}
        )
    for index in range(NEW_OBJECT_COUNT):
        client.put_object(Bucket="logs", Key=f"2027/{index:04}", Body=os.urandom(OBJECT_SIZE))
    increment = export_stream(source, "day2", "--since", "day1").read_bytes()

    initial_bytes = standby.get_volume("logs")["allocated_bytes"]
    importer = standby.spawn("snapshot", "import", "logs", stdin=subprocess.PIPE, text=False, bufsize=0)
    importer.stdin.write(increment[:-MIB])
    wait_until(lambda: standby.get_volume("logs")["allocated_bytes"] > initial_bytes + 8 * MIB, "the import's writes")
    importer.kill()

    standby_client = S3Endpoint(standby).create_client(key)
    deadline = time.monotonic() + 60
    while True:
        try:
            listed_keys = [
                entry["Key"]
                for page in standby_client.get_paginator("list_objects_v2").paginate(Bucket="logs")
                for entry in page["Contents"]
            ]
            return listed_keys == old_keys, f"expected the {len(old_keys)} objects of day1; saw {len(listed_keys)}"
        except ClientError as error:
            if time.monotonic() > deadline:
                restore = standby.run_json("snapshot", "list", "logs")["restore"]
                return (
                    False,
                    (
                        "expected the objects of day1 about 10 s after the kill; after 60 s saw "
                        f"{error.response['Error']['Code']}, and the pending restore {restore}"
                    ),
                )
        time.sleep(1)


run_script(check_promise)
