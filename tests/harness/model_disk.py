"""A disk together with a model of its content and snapshots."""

import contextlib
import json
import random
import subprocess
import uuid

from harness.cluster import format_options
from harness.nbd_client import connect_export, list_allocated_ranges

KIB, MIB = 1 << 10, 1 << 20
SECTOR_SIZE = 512


@contextlib.contextmanager
def open_export(gateway, export_name):
    handle = connect_export(gateway, export_name)
    yield handle
    handle.shutdown()


def read_export(gateway, export_name):
    with open_export(gateway, export_name) as handle:
        size = handle.get_size()
        return b"".join(handle.pread(min(8 * MIB, size - offset), offset) for offset in range(0, size, 8 * MIB))


def assert_content(gateway, export_name, expected):
    """Unlike a plain assertion, a failure does not compute the difference of megabytes."""
    actual = read_export(gateway, export_name)
    assert len(actual) == len(expected)
    offsets = [offset for offset in range(0, len(actual), 64 * KIB)
               if actual[offset:offset + 64 * KIB] != expected[offset:offset + 64 * KIB]]
    assert not offsets, f"{export_name} differs in {len(offsets)} blocks of 64 KiB, from offset {offsets[0]} on"


def list_export_ranges(gateway, export_name):
    with open_export(gateway, export_name) as handle:
        return list_allocated_ranges(handle)


def list_snapshot_names(cluster, name):
    return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", name)["snapshots"]]


def import_stream(cluster, name, path, *arguments, **options):
    with open(path, "rb") as stream:
        return cluster.run("snapshot", "import", name, *arguments, stdin=stream, **options)


def start_import(cluster, name):
    """Returns the process. Write the stream to its binary, unbuffered `stdin`."""
    return cluster.spawn("snapshot", "import", name, stdin=subprocess.PIPE, text=False, bufsize=0)


def make_name(prefix):
    return f"{prefix}-{uuid.uuid4().hex[:8]}"


class ModelDisk:
    """`options` are keys of `volume create --from`. `changes` has the (offset, length) ranges since each snapshot."""

    def __init__(self, cluster, gateway, size, name=None, **options):
        self.cluster, self.gateway = cluster, gateway
        self.name = name or make_name("disk")
        self.content = bytearray(size)
        self.snapshots, self.changes = {}, {}
        self.generator = random.Random(size)
        spec_file = cluster.root / f"{self.name}.json"
        spec_file.write_text(json.dumps({"name": self.name, "kind": "block", "size": size, **options}))
        cluster.run("volume", "create", "--from", spec_file)

    def modify(self, writes=(), discards=()):
        """Writes random data to the first (offset, length) ranges, and then discards the others."""
        with open_export(self.gateway, self.name) as handle:
            for start, length in writes:
                for offset in range(start, start + length, 8 * MIB):
                    data = self.generator.randbytes(min(8 * MIB, start + length - offset))
                    handle.pwrite(data, offset)
                    self.content[offset:offset + len(data)] = data
            for offset, length in discards:
                handle.trim(length, offset)
                self.content[offset:offset + length] = bytes(length)
        for ranges in self.changes.values():
            ranges += [*writes, *discards]

    def modify_randomly(self, count=30, alignment=SECTOR_SIZE):
        def draw_range():
            length = self.generator.choice([1, 8, 128, 3000]) * SECTOR_SIZE
            return self.generator.randrange(0, len(self.content) - length, alignment), length

        self.modify([draw_range() for _ in range(count)], [draw_range() for _ in range(count // 5)])

    def resize(self, size):
        self.cluster.run("volume", "resize", self.name, "--size", size)
        self.content += bytes(size - len(self.content))

    def create_snapshot(self, snapshot_name):
        """Returns NAME@SNAPSHOT."""
        self.cluster.run("snapshot", "create", f"{self.name}@{snapshot_name}")
        self.snapshots[snapshot_name], self.changes[snapshot_name] = bytes(self.content), []
        return f"{self.name}@{snapshot_name}"

    def export_stream(self, snapshot_name, since=None):
        """Returns the path of the stream."""
        path = self.cluster.root / f"{self.name}-{since}-{snapshot_name}.stream"
        with path.open("wb") as output:
            self.cluster.run("snapshot", "export", f"{self.name}@{snapshot_name}", *format_options(since=since),
                             stdout=output)
        return path
