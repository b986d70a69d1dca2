"""A file with more extents than one listing of the store's index returns."""

import ctypes
import os

import pytest

from harness.files import LIBC, RETRY_OPTIONS, create_tree
from harness.nfs_client import FILE_SYNC, WRITE, NfsClient

pytestmark = pytest.mark.root

PUNCH_HOLE_MODE = 3
FILE_SIZE = 1 << 30


def create_fragmented_file(cluster, offsets, data):
    """Writes `data` at each of `offsets` with pipelined NFS calls. Returns the path of the file on a mount."""
    name = create_tree(cluster)
    client = NfsClient(cluster.start_gateway("nfs", *RETRY_OPTIONS))
    handle = client.create_file(client.mount(name), b"file")
    os.truncate(path := cluster.mount(name, *RETRY_OPTIONS) / "file", FILE_SIZE)
    calls = [(WRITE, handle, 0, offset, len(data), FILE_SYNC, data) for offset in offsets]
    for start in range(0, len(calls), 256):
        client.call_all(calls[start:start + 256])
    client.close()
    return path


def test_block_count_is_exact_after_a_punch_of_many_ranges(shared_cluster):
    path = create_fragmented_file(shared_cluster, range(0, 5000 * 1024, 1024), b"x" * 512)
    with path.open("r+b") as file:
        assert LIBC.fallocate(file.fileno(), PUNCH_HOLE_MODE, ctypes.c_long(1024), ctypes.c_long(FILE_SIZE // 2)) == 0
    assert path.stat().st_blocks == 1


def test_hole_is_found_after_many_adjacent_extents(shared_cluster):
    path = create_fragmented_file(shared_cluster, reversed(range(66_000)), b"x")
    with path.open("rb", 0) as file:
        assert file.seek(0, os.SEEK_HOLE) == 66_000
