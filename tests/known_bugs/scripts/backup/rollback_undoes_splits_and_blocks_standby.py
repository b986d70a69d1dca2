"""The rollback of a small increment moves a whole split bucket back into its root, where it does not fit.

Promise: docs/runbooks/standby.md: "Whatever fails, the standby has one whole snapshot of each volume that it has", and
    it "returns to the previous snapshot within about 10 s" (STB-1, BAK-6).
Trigger: a bucket of half a node's capacity is imported in full, and then splits by itself. The importer of its first
    increment, which only adds a few objects, is killed, as when the primary site is lost. The standby is a third full.
Effect: the rollback also undoes every split, so the root must hold each object a second time beside its snapshot. It
    stays blocked with no_space, and the bucket answers 503. No node of that size can take it, and the base cannot be
    deleted.
Cause: src/volume/snapshot/restore_commands.cpp makes a bucket's rollback a restore of everything since the
    base, instead of since the import's lock, and BeginImport neither checks nor reserves that space.
In the control, the bucket has the default shard size and does not split.
"""

import os
import subprocess
import time

from backup_common import (
    IS_CONTROL,
    KIB,
    MIB,
    RETRY_OPTIONS,
    list_snapshot_names,
    run_backup,
    run_script,
    start_cluster,
)

OLD_OBJECT_COUNT, NEW_OBJECT_COUNT, OBJECT_SIZE = 3000, 300, 100 * KIB


def check_promise():
    from botocore.exceptions import ClientError
    from harness.environment import wait_until
    from harness.s3 import S3Endpoint
    from harness.splitting_bucket import run_concurrently

    source = start_cluster()
    standby = start_cluster(6, secret_source=source, arguments=("--capacity", "600M"))
    source.run("volume", "create", "logs", "--kind", "bucket", *([] if IS_CONTROL else ["--shard-size", "32M"]))
    key = source.run_json("key", "create", "--volume", "logs")
    client = S3Endpoint(source, *RETRY_OPTIONS).create_client(key, attempt_count=5)

    def put_objects(keys):
        run_concurrently(lambda name: client.put_object(Bucket="logs", Key=name, Body=os.urandom(OBJECT_SIZE)), keys)

    def measure_standby():
        volume = standby.get_volume("logs")
        return [shard["allocated_bytes"] for shard in volume.get("shards") or [volume]]

    old_keys = [f"2026/{index:04}" for index in range(OLD_OBJECT_COUNT)]
    put_objects(old_keys)
    run_backup(source, standby)
    put_objects([f"2027/{index:04}" for index in range(NEW_OBJECT_COUNT)])
    if not IS_CONTROL:
        wait_until(lambda: sum(measure_standby()[1:]) > 0.85 * OLD_OBJECT_COUNT * OBJECT_SIZE, "the standby's splits")
        time.sleep(3)
    (base_name,) = list_snapshot_names(source, "logs")
    source.run("snapshot", "create", "logs@later")
    increment = source.run("snapshot", "export", "logs@later", "--since", base_name, text=False, stderr=None).stdout

    initial_bytes = sum(measure_standby())
    importer = standby.spawn("snapshot", "import", "logs", stdin=subprocess.PIPE, text=False, bufsize=0)
    importer.stdin.write(increment[:-MIB])
    wait_until(lambda: sum(measure_standby()) > initial_bytes + 8 * MIB, "the import's writes")
    importer.kill()

    paginator = S3Endpoint(standby).create_client(key).get_paginator("list_objects_v2")
    deadline = time.monotonic() + 60
    while True:
        try:
            listed_keys = [entry["Key"] for page in paginator.paginate(Bucket="logs") for entry in page["Contents"]]
            return listed_keys == old_keys, f"expected the {len(old_keys)} objects of the base; saw {len(listed_keys)}"
        except ClientError as error:
            if time.monotonic() > deadline:
                restore = standby.run_json("snapshot", "list", "logs")["restore"]
                return (
                    False,
                    (
                        "expected the objects of the base about 10 s after the kill; after 60 s saw "
                        f"{error.response['Error']['Code']}, and the pending restore {restore}"
                    ),
                )
        time.sleep(1)


run_script(check_promise)
