"""Random changes of a bucket, and everything that S3 shows of its content."""

import hashlib
import random

from harness.environment import wait_until
from harness.splitting_bucket import run_concurrently

KIB = 1 << 10
MIB = 1 << 20
# Around the limits of inline objects, of those that stay in their range, and of one chunk.
OBJECT_SIZES = (0, 10, KIB, KIB + 1, 30 * KIB, 30 * KIB, 128 * KIB, 128 * KIB + 1, MIB, MIB + 1)


def list_versions(client, name):
    """Returns the versions and the delete markers."""
    pages = list(client.get_paginator("list_object_versions").paginate(Bucket=name))
    return [[entry for page in pages for entry in page.get(kind, [])] for kind in ("Versions", "DeleteMarkers")]


def describe_bucket(client, name):
    def describe_version(entry):
        address = {"Bucket": name, "Key": entry["Key"], "VersionId": entry["VersionId"]}
        reply = client.get_object(**address, ChecksumMode="ENABLED")
        reply["Body"] = hashlib.sha256(reply["Body"].read()).hexdigest()
        del reply["ResponseMetadata"]
        if "-" in entry["ETag"]:
            reply["Parts"] = client.get_object_attributes(**address, ObjectAttributes=["ObjectParts"])["ObjectParts"]
        if reply.get("TagCount"):
            reply["Tags"] = client.get_object_tagging(**address)["TagSet"]
        return {**entry, **reply}

    versions, markers = list_versions(client, name)
    for entry in versions + markers:
        entry.pop("Owner", None)
    current_keys = [entry["Key"] for page in client.get_paginator("list_objects_v2").paginate(Bucket=name)
                    for entry in page.get("Contents", [])]
    # HeadBucket omits the totals if a range takes 2 s to answer.
    object_count = wait_until(
        lambda: client.head_bucket(Bucket=name)["ResponseMetadata"]["HTTPHeaders"].get("x-fhv-object-count"),
        "the bucket's totals")
    return {"versions": run_concurrently(describe_version, versions), "markers": markers, "current_keys": current_keys,
            "totals": {"x-fhv-object-count": object_count}}


def put_parts(client, name, key, parts):
    address = {"Bucket": name, "Key": key}
    address["UploadId"] = client.create_multipart_upload(**address, ChecksumAlgorithm="SHA256")["UploadId"]
    replies = [client.upload_part(**address, PartNumber=index + 1, Body=part, ChecksumAlgorithm="SHA256")
               for index, part in enumerate(parts)]
    client.complete_multipart_upload(**address, MultipartUpload={"Parts": [
        {"PartNumber": index + 1, "ETag": reply["ETag"], "ChecksumSHA256": reply["ChecksumSHA256"]}
        for index, reply in enumerate(replies)]})


def modify_bucket(client, name, seed, count=60, key_count=40, sizes=OBJECT_SIZES):
    generator = random.Random(seed)
    versions = [entry for entries in list_versions(client, name) for entry in entries]
    generator.shuffle(versions)
    changed_keys = set()
    for _ in range(count):
        key = f"dïr{generator.randrange(key_count) % 7}/{generator.randrange(key_count // 7 + 1)}"
        action = generator.randrange(10)
        if action < 2 and versions:
            entry = versions.pop()
            address = {"Bucket": name, "Key": entry["Key"], "VersionId": entry["VersionId"]}
            # A null version may have been replaced since the listing.
            if action == 0 and "ETag" in entry and entry["Key"] not in changed_keys:
                client.put_object_tagging(**address, Tagging={"TagSet": [{"Key": "seed", "Value": str(seed)}]})
            else:
                client.delete_object(**address)
            continue
        changed_keys.add(key)
        if action == 2:
            client.delete_object(Bucket=name, Key=key)
        elif action == 3:
            put_parts(client, name, key, [generator.randbytes(generator.choice(sizes))])
        else:
            client.put_object(Bucket=name, Key=key, Body=generator.randbytes(generator.choice(sizes)),
                              ContentType="text/x-test", Metadata={"seed": str(seed)})
