"""Backup streams that an earlier release wrote keep importing."""

import hashlib
import tarfile
from pathlib import Path

import pytest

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
