"""Runs backup passes, and alters backup streams (docs/internals/formats.md)."""

import ctypes
import shutil
import struct
from dataclasses import dataclass

STREAM_PREAMBLE_SIZE = 16
RECORD_PREFIX = struct.Struct("<IIQQQQ")
HEADER_RECORD, DATA_RECORD, TREE_RECORD, VERSION_RECORD = 1, 2, 5, 8


def run_backup(source, standby, *arguments, **options):
    return source.run("backup", "run", "--to-cluster", standby.directory, "--once", *arguments, **options)


def create_sites(create_cluster, **standby_options):
    """Returns a primary and a standby that share their secret."""
    primary, standby = create_cluster(3), create_cluster(None)
    shutil.copy(primary.directory / "cluster.secret", standby.directory)
    standby.start_all(3, **standby_options)
    return primary, standby


@dataclass
class StreamRecord:
    type: int
    offset: int
    length: int
    payload: bytes


def compute_xxh3(data):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype, function.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    return function(data, len(data))


def rewrite_stream(stream, edit_records):
    """Passes the list of StreamRecords to `edit_records`, and returns the changed stream with valid checksums."""
    records, position = [], STREAM_PREAMBLE_SIZE
    while position < len(stream):
        record_type, payload_size, offset, length, _, _ = RECORD_PREFIX.unpack_from(stream, position)
        position += RECORD_PREFIX.size + payload_size
        records.append(StreamRecord(record_type, offset, length, stream[position - payload_size:position]))
    edit_records(records)
    parts, checksum = [stream[:STREAM_PREAMBLE_SIZE]], 1
    for record in records:
        fields = record.type, len(record.payload), record.offset, record.length, compute_xxh3(record.payload)
        checksum = compute_xxh3(RECORD_PREFIX.pack(*fields, checksum))
        parts += RECORD_PREFIX.pack(*fields, checksum), record.payload
    return b"".join(parts)
