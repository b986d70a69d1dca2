"""The limits of modification times (docs/reference/buckets.md), and of a damaged index (docs/internals/formats.md)."""

import os
import time
from pathlib import Path

import pytest

from harness.s3 import S3Endpoint
from known_bugs.expectations import expect_equal, parametrize_trigger

BLOCK_SIZE = 4096


def create_client(cluster, **options):
    cluster.create_volume("data", kind="bucket", **options)
    endpoint = S3Endpoint(cluster, "--retry-timeout", "60s")
    return endpoint.create_client(cluster.run_json("key", "create", "--volume", "data"))


@parametrize_trigger("an object is dated after every copy of its predecessor")
def test_object_is_older_than_a_change_of_its_file_during_the_upload(cluster, has_trigger):
    """Otherwise `aws s3 sync` skips that file."""
    client, target = create_client(cluster), {"Bucket": "data", "Key": "report"}
    client.put_object(**target, Body=b"old")
    upload = {**target, "UploadId": client.create_multipart_upload(**target)["UploadId"]}
    etag = client.upload_part(**upload, PartNumber=1, Body=b"new")["ETag"]
    time.sleep(2)
    change_time = time.time()
    time.sleep(2)
    if has_trigger:
        client.copy_object(Bucket="data", Key="backup", CopySource=target)
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    expect_equal(client.head_object(**target)["LastModified"].timestamp() <= change_time, True)


def damage_index(directory, content, block_count):
    [path] = [path for path in Path(directory, "index").glob("*.sst") if content in path.read_bytes()]
    offset = path.read_bytes().find(content)
    with path.open("r+b") as table:
        os.pwrite(table.fileno(), b"x" * (block_count * BLOCK_SIZE), offset - offset % BLOCK_SIZE)


@pytest.mark.large
@parametrize_trigger("a write that needs index blocks which are damaged beyond their parity ends the node")
def test_node_outlasts_damage_to_its_index(cluster, has_trigger):
    client = create_client(cluster, owner="n0", mirror="n1")
    objects = [os.urandom(1000) for _ in range(400)]  # Objects of up to 1 KiB are stored in the index.
    for index, body in enumerate(objects):
        client.put_object(Bucket="data", Key=f"{index:03}", Body=body)
    directory = cluster.get_process("n1")["data_directory"]
    for command in ("down", "up", "down"):  # A start moves the replayed log into the index.
        cluster.run("cluster", command)
    damage_index(directory, objects[100][:32], 20 if has_trigger else 1)
    cluster.start_all()
    for index in range(100, 110):
        client.put_object(Bucket="data", Key=f"{index:03}", Body=objects[index])
    time.sleep(5)
    expect_equal(cluster.get_process("n1")["pid"] is not None, True)
