"""Streams with valid checksums that no export has written."""

import errno
import json
import os
import struct
import subprocess

import pytest

from harness.backup import DATA_RECORD, HEADER_RECORD, TREE_RECORD, VERSION_RECORD, rewrite_stream
from harness.files import RETRY_OPTIONS
from harness.model_disk import MIB, make_name
from harness.s3 import S3Endpoint

pytestmark = pytest.mark.root
# A record of a tree has a version byte and the lengths of its structures, and then variable-length integers.
INODE_SIZE_FIELD, NAME_INODE_FIELD = 5, 0


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(3)


def export_snapshot(cluster, path, *arguments):
    cluster.run("snapshot", "create", path)
    return cluster.run("snapshot", "export", path, *arguments, text=False, stderr=subprocess.DEVNULL).stdout


def import_stream(cluster, name, stream, expected_status=0):
    path = cluster.root / "stream"
    path.write_bytes(stream)
    with open(path, "rb") as file:
        return cluster.run("snapshot", "import", name, stdin=file, expected_status=expected_status).stderr


@pytest.fixture(scope="module")
def tree(shared_cluster):
    """Returns a full stream, an increment that adds `outer/inner/later`, and the inode numbers by name."""
    shared_cluster.create_volume("tree", kind="file")
    root = shared_cluster.mount("tree", *RETRY_OPTIONS)
    (root / "outer/inner").mkdir(parents=True)
    (root / "outer/inner/small").write_bytes(b"x" * 77)
    (root / "large").write_bytes(b"y" * 10_000)
    full = export_snapshot(shared_cluster, "tree@a")
    (root / "outer/inner/later").write_bytes(b"z")
    increment = export_snapshot(shared_cluster, "tree@b", "--since", "a")
    return full, increment, {path.name: path.stat().st_ino for path in root.rglob("*")}


def make_key(key_type, inode, suffix=b""):
    return key_type + inode.to_bytes(8, "big") + suffix


def find_record(records, key):
    return next(record for record in records if record.type == TREE_RECORD and record.payload[:record.offset] == key)


def replace_field(record, structure_depth, field_index, number):
    key, value = record.payload[:record.offset], record.payload[record.offset:]
    end = fields_start = 1 + 4 * structure_depth
    for _ in range(field_index + 1):
        start = end
        end = next(index for index in range(start, len(value)) if value[index] < 0x80) + 1
    groups = [number >> shift & 0x7f for shift in range(0, number.bit_length(), 7)]
    field = bytes(group | 0x80 for group in groups[:-1]) + bytes(groups[-1:])
    lengths = [length + len(field) - (end - start) for length, in struct.iter_unpack("<I", value[1:fields_start])]
    record.payload = (key + value[:1] + struct.pack(f"<{structure_depth}I", *lengths) + value[fields_start:start]
                      + field + value[end:])


def edit_header(records, **fields):
    assert records[0].type == HEADER_RECORD
    records[0].payload = json.dumps({**json.loads(records[0].payload), **fields}).encode()


def enlarge_inline_file(records, inodes):
    replace_field(find_record(records, make_key(b"i", inodes["small"])), 2, INODE_SIZE_FIELD, 1 << 62)


def lower_id_bound(records, inodes):
    edit_header(records, id_bound=inodes["small"])


def move_data_beyond_size(records, _inodes):
    next(record for record in records if record.type == DATA_RECORD).offset += MIB


def remove_inode(records, inodes):
    records.remove(find_record(records, make_key(b"i", inodes["inner"])))


def close_cycle(records, inodes, name=b"small"):
    replace_field(find_record(records, make_key(b"n", inodes["inner"], name)), 1, NAME_INODE_FIELD, inodes["outer"])


@pytest.mark.parametrize("edit_records, message", [
    (enlarge_inline_file, "invalid record of type 'i'"), (lower_id_bound, "above its id_bound"),
    (move_data_beyond_size, "beyond the end of its data"), (remove_inode, "form no tree"),
    (close_cycle, "form no tree")], ids=lambda value: getattr(value, "__name__", ""))
def test_inconsistent_tree_is_refused(shared_cluster, tree, edit_records, message):
    (full, _, inodes), name = tree, make_name("copy")
    stream = rewrite_stream(full, lambda records: edit_records(records, inodes))
    assert message in import_stream(shared_cluster, name, stream, expected_status=1)
    import_stream(shared_cluster, name, rewrite_stream(full, lambda records: None))


def test_cycle_that_an_increment_closes_cannot_be_entered(shared_cluster, tree):
    (full, increment, inodes), name = tree, make_name("copy")
    import_stream(shared_cluster, name, full)
    import_stream(shared_cluster, name, rewrite_stream(increment, lambda rows: close_cycle(rows, inodes, b"later")))
    inner = shared_cluster.mount(name, *RETRY_OPTIONS) / "outer/inner"
    with pytest.raises(OSError) as failure:
        os.stat(inner / "later")
    assert failure.value.errno == errno.EIO
    assert (inner / "small").read_bytes() == b"x" * 77


@pytest.fixture(scope="module")
def bucket(shared_cluster):
    """Returns a client and a full stream."""
    key = shared_cluster.run_json("key", "create", "--tenant", "acme")
    client = S3Endpoint(shared_cluster, *RETRY_OPTIONS).create_client(key)
    client.create_bucket(Bucket="bucket")
    client.put_object(Bucket="bucket", Key="object", Body=b"content", Metadata={"abc": "1", "kept": "2"})
    return client, export_snapshot(shared_cluster, "bucket@a")


@pytest.mark.parametrize("header_name", [b"content-length", b"x-amz-meta-\r\n\r"])
def test_stored_header_cannot_change_the_framing_of_a_response(shared_cluster, bucket, header_name):
    (client, stream), name = bucket, make_name("copy")

    def rename_header(records):
        record = next(record for record in records if record.type == VERSION_RECORD)
        record.payload = record.payload.replace(b"x-amz-meta-abc", header_name)

    import_stream(shared_cluster, name, rewrite_stream(stream, rename_header))
    response = client.get_object(Bucket=name, Key="object")
    assert (response["Metadata"], response["ContentLength"], response["Body"].read()) == ({"kept": "2"}, 7, b"content")


def count_shards(cluster, name):
    return len(cluster.get_volume(name).get("shards") or [name])


def test_estimate_in_the_header_creates_no_more_shards_than_the_cluster_can_fill(create_cluster, bucket):
    cluster = create_cluster(3, arguments=["--capacity", "1G"])
    stream = rewrite_stream(bucket[1], lambda rows: edit_header(rows, large_object_bytes=1 << 60))
    import_stream(cluster, "copy", stream)
    assert count_shards(cluster, "copy") == 1


def test_shard_size_in_the_header_is_raised(shared_cluster):
    shared_cluster.create_volume("disk", size=f"{4 * MIB}")
    stream = rewrite_stream(export_snapshot(shared_cluster, "disk@a"), lambda rows: edit_header(rows, shard_size=4096))
    import_stream(shared_cluster, "disk-copy", stream)
    assert count_shards(shared_cluster, "disk-copy") == 256
