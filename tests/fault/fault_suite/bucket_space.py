"""Checks that the faults of a run have leaked no space in the shards of a bucket."""

from fault_suite.split_load import FILLER_SIZE
from fault_suite.version_load import VERSIONED_PREFIX
from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS
from harness import wait_until

MAX_RECORD_BYTES = 64 << 10  # Of all data shards of a bucket. It is less than the smallest blob in one.


def abort_uploads(client, name):
    for upload in client.list_multipart_uploads(Bucket=name).get("Uploads", []):
        client.abort_multipart_upload(Bucket=name, Key=upload["Key"], UploadId=upload["UploadId"])


def check_bucket_space(workload):
    """Deletes every large object and every upload, so the data shards must become empty. Ranges keep small objects."""
    names = [name for name, clients in workload.clients.items()
             if clients[-1].kind == "bucket" and name not in workload.split_names]
    for name in names:
        client = workload.clients[name][-1].s3_client
        abort_uploads(client, name)
        for page in client.get_paginator("list_objects_v2").paginate(Bucket=name):
            for entry in page.get("Contents", []):
                if entry["Size"] > MAX_RECORD_BYTES:
                    client.delete_object(Bucket=name, Key=entry["Key"])
    for name in names:
        wait_until(lambda: sum(shard["allocated_bytes"] for shard in workload.scan_volumes()[name]["shards"][1:])
                   < MAX_RECORD_BYTES, f"the data shards of {name} to become empty", RECOVERY_TIMEOUT_SECONDS, 0.5)
    return {"bucket_shards": sum(len(workload.volumes[name]["shards"]) for name in names)}


def check_split_bucket_space(workload):
    """Deletes every object and upload of the split buckets without versions, so no shard may keep one's bytes."""
    def empty_bucket(name):
        client = workload.clients[name][-1].s3_client
        abort_uploads(client, name)
        for page in client.get_paginator("list_objects_v2").paginate(Bucket=name):
            for entry in page.get("Contents", []):
                client.delete_object(Bucket=name, Key=entry["Key"])
        return max(shard["allocated_bytes"] for shard in workload.scan_volumes()[name]["shards"]) < FILLER_SIZE

    names = [name for name in workload.split_names if not name.startswith(VERSIONED_PREFIX)]
    for name in names:
        wait_until(lambda: empty_bucket(name), f"the shards of {name} to become empty", RECOVERY_TIMEOUT_SECONDS, 0.5)
    return {"emptied_split_buckets": len(names)}
