"""Backup streams that an earlier release wrote keep importing."""

import hashlib
import os
import tarfile
from pathlib import Path

import pytest

from harness.block_writer import connect_nbd
from harness.model_disk import import_stream, read_export


@pytest.mark.parametrize("archive", sorted(Path(__file__).parent.glob("backup_streams_*.tar.xz")),
                         ids=lambda path: path.name)
def test_full_and_incremental_streams_import(cluster, archive):
    """Each line of the file `digests` has a stream, its snapshot, and the SHA-256 of that snapshot's content."""
    with tarfile.open(archive) as files:
        files.extractall(cluster.root)
    gateway = cluster.start_gateway("nbd")
    lines = (cluster.root / "digests").read_text().splitlines()
    assert len(lines) >= 2
    for file_name, snapshot_name, digest in map(str.split, lines):
        import_stream(cluster, "disk", cluster.root / file_name)
        for export_name in "disk", f"disk@{snapshot_name}":
            assert hashlib.sha256(read_export(gateway, export_name)).hexdigest() == digest


@pytest.mark.large
@pytest.mark.parametrize("commit", ["53698ab", "170f430", "b8a1312f"], ids=["0.3.0", "0.4.0", "0.5.0"])
def test_streams_of_a_running_earlier_release_import(cluster, create_cluster, build_release, commit):
    source = create_cluster(3, binary=build_release(commit))
    source.create_volume("disk", size="1M")
    handle, gateway = connect_nbd(source.start_gateway("nbd"), "disk"), cluster.start_gateway("nbd")
    for name, options, offset in [("first", [], 0), ("second", ["--since", "first"], 1 << 18)]:
        handle.pwrite(os.urandom(1 << 19), offset)
        handle.trim(1 << 16, offset // 2)
        source.run("snapshot", "create", f"disk@{name}")
        with (cluster.root / name).open("wb") as stream:
            source.run("snapshot", "export", f"disk@{name}", *options, stdout=stream)
        import_stream(cluster, "disk", cluster.root / name)
        assert read_export(gateway, f"disk@{name}") == handle.pread(1 << 20, 0)
