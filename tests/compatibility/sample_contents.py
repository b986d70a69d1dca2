"""What a sample cluster holds. Stored samples depend on these values, so none of them may change."""

import random

MIB = 1 << 20
DISK_SIZE = 64 * MIB
PART_SIZE = 5 * MIB
MODIFY_TIME_NS = 1_234_567_890_123_456_789
EXPORT_RULES = ["10.1.0.0/16,ro,root_squash", "127.0.0.1/32,rw,no_root_squash"]
OBJECT_HEADERS = {"ContentType": "text/plain", "Metadata": {"origin": "sample"}}


def make_data(seed, size):
    """The period is a prime, so misplaced data differs, and short, so the sample compresses."""
    return (random.Random(seed).randbytes(251) * (size // 251 + 1))[:size]


# Pairs of an offset and data. The first list is written before a restart and a move, and the second stays in the log.
EARLY_DISK_WRITES = [(0, make_data(1, 256 * 1024)), (5000, make_data(2, 777)), (65536, bytes(65536))]
LATE_DISK_WRITES = [(4096, make_data(3, 1024)), (DISK_SIZE - 4096, make_data(4, 4096))]
FILES = {"empty": b"", "inline": make_data(5, 100), "directory/large": make_data(6, 100_000),
         "directory/日本語 name": b"text\n"}
SPARSE_FILE_OFFSET = 1 << 33
OBJECTS = {"empty": b"", "inline": make_data(7, 100), "prefix/ü <&> extent": make_data(8, 50_000),
           "prefix/large": make_data(9, MIB + 1)}
PARTS = [make_data(10, PART_SIZE), make_data(11, 3000)]
OPEN_PART = make_data(12, 20_000)

# The samples from 0.3.0 on also have these.
SHARD_SIZE = MIB
SHARDED_DISK_SIZE = 3 * SHARD_SIZE
# The writes before each snapshot of the sharded disk, and those after the last one. Zeros are written as a discard.
SHARDED_DISK_WRITES = {"first": [(SHARD_SIZE - 8192, make_data(13, SHARD_SIZE + 16384))],
                       "second": [(SHARD_SIZE - 512, make_data(14, 1024)), (2 * SHARD_SIZE, bytes(4096))],
                       None: [(0, make_data(15, 4096)), (SHARD_SIZE, make_data(16, 65536))]}
SNAPSHOT_FILES = {**FILES, "removed": b"removed", "directory/large": make_data(17, 70_000)}
SHARDED_OBJECTS = {f"object{index}": make_data(18 + index, 300_000) for index in range(6)}


def apply_writes(size, writes):
    content = bytearray(size)
    for offset, data in writes:
        content[offset:offset + len(data)] = data
    return content
