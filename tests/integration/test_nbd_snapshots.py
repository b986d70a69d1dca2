"""The NBD export NAME@SNAPSHOT and its dirty bitmaps, with stock clients."""

import json
import subprocess

import nbd
import pytest

from harness.model_disk import KIB, MIB, SECTOR_SIZE, ModelDisk, assert_content, open_export
from harness.nbd_client import get_export_uri

BITMAP = "qemu:dirty-bitmap:"


@pytest.fixture(scope="module")
def gateway(shared_cluster):
    return shared_cluster.start_gateway("nbd")


@pytest.fixture(scope="module", params=[0, 3 * MIB], ids=["whole", "sharded"])
def disk(request, shared_cluster, gateway):
    """Has the snapshots a to d, and has grown between a and b. `dirty_sectors` are those of snapshot c."""
    disk = ModelDisk(shared_cluster, gateway, 8 * MIB, shard_size=request.param)
    disk.modify([(0, 8 * MIB)])
    disk.create_snapshot("a")
    disk.resize(32 * MIB)
    disk.modify([(7 * MIB + 1, 3 * MIB), (20 * MIB, MIB), (32 * MIB - 1, 1)], [(MIB, 4 * KIB)])
    disk.create_snapshot("b")
    disk.modify([(index * 96 * KIB, 4 * KIB) for index in range(300)], [(2 * MIB, 2 * MIB), (20 * MIB, 64 * KIB)])
    disk.create_snapshot("c")
    disk.dirty_sectors = {name: list_sectors(disk.changes[name]) for name in "ab"}
    disk.modify_randomly()
    disk.create_snapshot("d")
    disk.modify_randomly()
    return disk


def list_sectors(ranges):
    return {sector for offset, length in ranges
            for sector in range(offset // SECTOR_SIZE, -(-(offset + length) // SECTOR_SIZE))}


def run_json(*command):
    return json.loads(subprocess.check_output(command))


def start_negotiation(gateway, export_name, queries):
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.connect_uri(get_export_uri(gateway, export_name))
    for query in queries:
        handle.add_meta_context(query)
    return handle


def test_snapshot_is_a_read_only_export_with_its_own_size(gateway, disk):
    path = disk.cluster.root / "image"
    for name, content in disk.snapshots.items():
        uri = get_export_uri(gateway, f"{disk.name}@{name}")
        subprocess.run(["nbdcopy", uri, path], check=True)
        assert path.read_bytes() == content, name
        subprocess.run(["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", uri, path], check=True)
    with open_export(gateway, f"{disk.name}@a") as handle:
        assert handle.is_read_only() and not handle.can_trim()
        for modify in (lambda: handle.pwrite(b"x", 0), lambda: handle.trim(512, 0), lambda: handle.zero(512, 0)):
            with pytest.raises(nbd.Error) as error:
                modify()
            assert error.value.errno == "EPERM"
        with pytest.raises(nbd.Error):
            handle.pread(1, 8 * MIB)
    assert_content(gateway, f"{disk.name}@a", disk.snapshots["a"])


@pytest.mark.parametrize("earlier", "ab")
def test_nbdinfo_and_qemu_report_exactly_the_written_and_discarded_sectors(gateway, disk, earlier):
    # This range did not exist at snapshot a, and is a hole again at c, so either report is right.
    optional_sectors = list_sectors([(20 * MIB, 64 * KIB)] if earlier == "a" else [])
    extents = run_json("nbdinfo", "--json", f"--map={BITMAP}{earlier}", get_export_uri(gateway, f"{disk.name}@c"))
    assert sum(extent["length"] for extent in extents) == 32 * MIB
    assert list_sectors((extent["offset"], extent["length"]) for extent in extents
                        if extent["type"] == 1) | optional_sectors == disk.dirty_sectors[earlier]
    # QEMU shows a dirty range as one without data.
    extents = run_json("qemu-img", "map", "--output=json", "--image-opts",
                       f"driver=nbd,server.type=inet,server.host={gateway.host},server.port={gateway.port},"
                       f"export={disk.name}@c,x-dirty-bitmap={BITMAP}{earlier}")
    assert list_sectors((extent["start"], extent["length"]) for extent in extents
                        if not extent["data"]) | optional_sectors == disk.dirty_sectors[earlier]


def test_contexts_of_the_earlier_snapshots_are_listed(gateway, disk):
    bitmaps = [f"{BITMAP}a", f"{BITMAP}b"]
    for suffix, expected in [("@c", bitmaps), ("@a", []), ("", [])]:
        [export] = run_json("nbdinfo", "--json", get_export_uri(gateway, disk.name + suffix))["exports"]
        assert export["contexts"] == ["base:allocation", *expected]
    for queries, expected in [(["qemu:"], bitmaps), ([BITMAP], bitmaps), (["base:"], ["base:allocation"]),
                              ([f"{BITMAP}b", f"{BITMAP}c", f"{BITMAP}d", "qemu:dirty", "x-other:"], bitmaps[1:])]:
        names = []
        start_negotiation(gateway, f"{disk.name}@c", queries).opt_list_meta_context(names.append)
        assert names == expected


def test_block_status_has_one_chunk_for_each_selected_context(gateway, disk):
    expected = {"base:allocation": [MIB, nbd.STATE_HOLE | nbd.STATE_ZERO], f"{BITMAP}a": [MIB, 1],
                f"{BITMAP}b": [MIB, 1]}
    ignored = ["qemu:", BITMAP, f"{BITMAP}c", f"{BITMAP}d", f"{BITMAP}absent"]
    handle = start_negotiation(gateway, f"{disk.name}@c", [*ignored, *expected, f"{BITMAP}a"])
    handle.opt_go()
    assert not any(map(handle.can_meta_context, ignored))
    chunks = []
    handle.block_status(MIB, 2 * MIB, lambda context, _offset, entries, _error: chunks.append((context, entries)))
    assert dict(chunks) == expected and len(chunks) == 3
    chunks.clear()
    handle.block_status(MIB, 0, lambda context, _offset, entries, _error: chunks.append((context, entries)),
                        nbd.CMD_FLAG_REQ_ONE)
    assert dict(chunks) == {"base:allocation": [MIB, 0], f"{BITMAP}a": [4 * KIB, 1], f"{BITMAP}b": [4 * KIB, 1]}
    handle.shutdown()


def test_deleted_snapshot_fails_requests_instead_of_reporting_no_change(shared_cluster, gateway):
    disk = ModelDisk(shared_cluster, gateway, MIB)
    earlier = disk.create_snapshot("a")
    disk.modify([(0, MIB)])
    later = disk.create_snapshot("b")
    handle = start_negotiation(gateway, later, [f"{BITMAP}a"])
    handle.opt_go()
    shared_cluster.run("snapshot", "delete", earlier)
    with pytest.raises(nbd.Error):
        handle.block_status(MIB, 0, lambda *_: None)
    assert handle.pread(MIB, 0) == disk.content
    shared_cluster.run("snapshot", "delete", later, "--force")
    with pytest.raises(nbd.Error):
        handle.pread(MIB, 0)
    for export_name in later, f"{disk.name}@", "@b":
        assert subprocess.run(["nbdinfo", get_export_uri(gateway, export_name)]).returncode != 0


def test_export_list_covers_the_snapshots_of_a_volume_or_one_snapshot(shared_cluster, disk):
    for exported, expected in [(disk.name, ["", "@a", "@b"]), (f"{disk.name}@a", ["@a"]), ("other", [])]:
        gateway = shared_cluster.start_gateway("nbd", "--export", exported)
        assert [suffix for suffix in ("", "@a", "@b") if subprocess.run(
            ["nbdinfo", "--size", get_export_uri(gateway, disk.name + suffix)]).returncode == 0] == expected
        gateway.stop()
