"""`fhv snapshot export` and `import`."""

import json
import os
import subprocess

import pytest

from harness import wait_until
from harness.files import RETRY_OPTIONS
from harness.model_disk import (KIB, MIB, ModelDisk, assert_content, import_stream, list_export_ranges,
                                list_snapshot_names, make_name, open_export, start_import)

LAYOUTS = pytest.mark.parametrize("shard_size", [0, 3 * MIB + 4 * KIB], ids=["whole", "sharded"])


@pytest.fixture(scope="module")
def gateway(shared_cluster):
    return shared_cluster.start_gateway("nbd")


def create_chain(cluster, gateway, shard_size=0):
    """Returns a disk with the snapshots a, b and c."""
    disk = ModelDisk(cluster, gateway, 16 * MIB, shard_size=shard_size)
    for snapshot_name in "abc":
        disk.modify_randomly(alignment=1)
        disk.create_snapshot(snapshot_name)
    disk.modify_randomly()
    return disk


def import_base(disk, *arguments):
    name = make_name("copy")
    import_stream(disk.cluster, name, disk.export_stream("a"), *arguments)
    return name


def assert_state(disk, name, snapshot_names):
    """Disk `name` has those snapshots of `disk`, and the content of the last one."""
    assert list_snapshot_names(disk.cluster, name) == list(snapshot_names)
    assert_content(disk.gateway, name, disk.snapshots[snapshot_names[-1]])
    for snapshot_name in snapshot_names:
        assert_content(disk.gateway, f"{name}@{snapshot_name}", disk.snapshots[snapshot_name])


@pytest.mark.parametrize("source_shard_size, arguments, shard_count", [
    (0, [], 1), (3 * MIB, [], 6), (3 * MIB, ["--shard-size", "0"], 1), (0, ["--shard-size", "1028K"], 16)])
def test_chain_is_reproduced_in_any_layout(shared_cluster, gateway, source_shard_size, arguments, shard_count):
    disk = create_chain(shared_cluster, gateway, source_shard_size)
    name = import_base(disk, *arguments)
    assert_state(disk, name, "a")
    for since, snapshot_name in ["ab", "bc"]:
        import_stream(shared_cluster, name, disk.export_stream(snapshot_name, since))
    assert_state(disk, name, "abc")
    assert len(shared_cluster.wait_until_healthy(name)["shards"]) == shard_count
    shared_cluster.run("verify", name)
    # The copy is an ordinary disk, whose own snapshots and writes leave the imported ones alone.
    with open_export(gateway, name) as handle:
        handle.pwrite(b"x" * 16 * MIB, 0)
    shared_cluster.run("snapshot", "create", f"{name}@d")
    shared_cluster.run("snapshot", "delete", f"{name}@b")
    for snapshot_name, content in [("a", disk.snapshots["a"]), ("c", disk.snapshots["c"]), ("d", b"x" * 16 * MIB)]:
        assert_content(gateway, f"{name}@{snapshot_name}", content)


@LAYOUTS
@pytest.mark.parametrize("arguments, expected_tenant", [([], "acme"), (["--tenant", "other"], "other")])
def test_new_disk_gets_the_tenant_and_the_limits_of_its_source(shared_cluster, shard_size, arguments, expected_tenant):
    source_name, name = make_name("source"), make_name("copy")
    shared_cluster.run("volume", "create", source_name, "--kind", "block", "--size", "8M", "--tenant", "acme",
                       "--shard-size", shard_size)
    shared_cluster.run("volume", "limit", source_name, "--iops", 500, "--bandwidth", "8M")
    shared_cluster.run("snapshot", "create", f"{source_name}@a")
    with open(shared_cluster.root / source_name, "wb") as stream:
        shared_cluster.run("snapshot", "export", f"{source_name}@a", stdout=stream)
    import_stream(shared_cluster, name, shared_cluster.root / source_name, *arguments)
    volume = shared_cluster.get_volume(name)
    assert (volume["tenant"], volume["iops_limit"], volume["bandwidth_limit"]) == (expected_tenant, 500, 8 * MIB)


def test_copy_exports_increments_for_its_origin(shared_cluster, gateway):
    disk = ModelDisk(shared_cluster, gateway, 4 * MIB)
    disk.modify([(0, MIB)])
    disk.create_snapshot("a")
    name = import_base(disk)
    with open_export(gateway, name) as handle:
        handle.pwrite(b"new", 5)
    shared_cluster.run("snapshot", "create", f"{name}@b")
    exporter = shared_cluster.spawn("snapshot", "export", f"{name}@b", "--since", f"{name}@a")
    shared_cluster.run("snapshot", "import", disk.name, stdin=exporter.stdout)
    assert exporter.wait() == 0
    assert_content(gateway, disk.name, disk.content[:5] + b"new" + disk.content[8:])


@pytest.mark.parametrize("shard_size", ["0", "64G"])
def test_streams_of_a_huge_disk_hold_only_its_data_and_changes(shared_cluster, gateway, shard_size):
    size, source, name = 1 << 40, make_name("huge"), make_name("copy")
    shared_cluster.run("volume", "create", source, "--kind", "block", "--size", size, "--shard-size", shard_size)
    offsets = [0, (64 << 30) - MIB, 500 << 30, size - 2 * MIB]
    data = os.urandom(2 * MIB)
    full, increment = shared_cluster.root / f"{name}.full", shared_cluster.root / f"{name}.increment"
    with open_export(gateway, source) as handle:
        for offset in offsets:
            handle.pwrite(data, offset)
        shared_cluster.run("snapshot", "create", f"{source}@a")
        handle.trim(1 << 31, (499 << 30))
        handle.trim(8 * KIB, 4 * KIB)
        handle.pwrite(data[:64 * KIB], 12 * KIB)
        shared_cluster.run("snapshot", "create", f"{source}@b")
    for path, arguments in [(full, [f"{source}@a"]), (increment, [f"{source}@b", "--since", "a"])]:
        with path.open("wb") as output:
            shared_cluster.run("snapshot", "export", *arguments, stdout=output)
        import_stream(shared_cluster, name, path)
    assert 0 < full.stat().st_size - 8 * MIB < KIB and 0 < increment.stat().st_size - 64 * KIB < KIB
    assert list_export_ranges(gateway, name) == [
        (0, 4 * KIB), (12 * KIB, 2 * MIB - 12 * KIB), (offsets[1], 2 * MIB), (offsets[3], 2 * MIB)]
    with open_export(gateway, name) as handle:
        assert handle.pread(2 * MIB, offsets[1]) == data and handle.pread(64 * KIB, 12 * KIB) == data[:64 * KIB]


def list_invalid_variants(path):
    """Yields the path of each variant of the stream, and a part of the expected message."""
    stream = path.read_bytes()
    late = len(stream) - 100
    for content, message in [(b"", "truncated"), (stream[:30], "truncated"), (stream[:late], "truncated"),
                             (stream[:-40], "truncated"), (stream + b"\n", "continues after"),
                             (stream[:late] + bytes([stream[late] ^ 1]) + stream[late + 1:], "corrupt")]:
        variant = path.with_suffix(".invalid")
        variant.write_bytes(content)
        yield variant, message


@pytest.mark.parametrize("method", ["import", "clone"])
def test_copy_of_a_whole_disk_stays_whole(shared_cluster, gateway, method):
    disk, name = ModelDisk(shared_cluster, gateway, 16 * MIB, shard_size=0), make_name("copy")
    disk.create_snapshot("a")
    if method == "import":
        import_stream(shared_cluster, name, disk.export_stream("a"))
    else:
        shared_cluster.run("volume", "create", name, "--from-snapshot", f"{disk.name}@a")
    shared_cluster.run("volume", "resize", name, "--size", "1T")
    assert len(shared_cluster.wait_until_healthy(name)["shards"]) == 1


@LAYOUTS
def test_invalid_full_stream_creates_nothing(shared_cluster, gateway, shard_size):
    disk = create_chain(shared_cluster, gateway, shard_size)
    name, path = make_name("copy"), disk.export_stream("a")
    for variant, message in list_invalid_variants(path):
        assert message in import_stream(shared_cluster, name, variant, expected_status=1).stderr
        assert shared_cluster.get_volume(name) is None
    import_stream(shared_cluster, name, path)
    assert_state(disk, name, "a")


@LAYOUTS
@pytest.mark.parametrize("changed_size", [MIB, 20 * MIB], ids=["verified_ahead", "rolled_back"])
def test_invalid_increment_changes_nothing(shared_cluster, gateway, shard_size, changed_size):
    disk = ModelDisk(shared_cluster, gateway, 24 * MIB, shard_size=shard_size)
    disk.modify([(0, 6 * MIB), (9 * MIB, 3 * MIB)])
    disk.create_snapshot("a")
    disk.modify([(4 * MIB, changed_size)], [(0, 2 * MIB)])
    disk.create_snapshot("b")
    name, path = import_base(disk), disk.export_stream("b", "a")
    allocated_ranges = list_export_ranges(gateway, name)
    for variant, message in list_invalid_variants(path):
        assert message in import_stream(shared_cluster, name, variant, expected_status=1).stderr
        assert_state(disk, name, "a")
        assert list_export_ranges(gateway, name) == allocated_ranges
    import_stream(shared_cluster, name, path)
    assert_state(disk, name, "ab")


@LAYOUTS
def test_misordered_streams_are_refused(shared_cluster, gateway, shard_size):
    disk = create_chain(shared_cluster, gateway, shard_size)
    name = import_base(disk)

    def assert_refusal(path, message, snapshot_names):
        assert message in import_stream(shared_cluster, name, path, expected_status=3).stderr
        assert_state(disk, name, snapshot_names)

    assert "full stream first" in import_stream(shared_cluster, "absent", disk.export_stream("b", "a"),
                                                expected_status=3).stderr
    assert_refusal(disk.export_stream("c", "b"), "earlier streams first", "a")
    assert_refusal(disk.export_stream("c"), "already exists", "a")
    # Another disk's snapshot with the same name is no base.
    assert_refusal(create_chain(shared_cluster, gateway).export_stream("b", "a"), "earlier streams first", "a")
    import_stream(shared_cluster, name, disk.export_stream("b", "a"))
    assert_refusal(disk.export_stream("b", "a"), "already imported", "ab")
    assert_refusal(disk.export_stream("c", "a"), f"fhv snapshot restore {name}@a", "ab")
    shared_cluster.run("snapshot", "restore", f"{name}@a")
    import_stream(shared_cluster, name, disk.export_stream("c", "a"))
    assert_state(disk, name, "abc")


@LAYOUTS
@pytest.mark.parametrize("is_discard", [False, True])
def test_increment_keeps_a_disk_that_is_open_or_modified(shared_cluster, gateway, shard_size, is_discard):
    disk = ModelDisk(shared_cluster, gateway, 16 * MIB, shard_size=shard_size)
    disk.modify([(15 * MIB, 4 * KIB)])
    disk.create_snapshot("a")
    disk.modify([(0, MIB)])
    disk.create_snapshot("b")
    name, path = import_base(disk), disk.export_stream("b", "a")
    expected = bytearray(disk.snapshots["a"])
    with open_export(gateway, name) as handle:
        assert "is open" in import_stream(shared_cluster, name, path, expected_status=3).stderr
        if is_discard:
            handle.trim(12 * MIB, 4 * MIB)
            expected = bytes(16 * MIB)
        else:
            handle.pwrite(b"x", 16 * MIB - 1)
            expected[-1:] = b"x"
    assert "differs from snapshot 'a'" in import_stream(shared_cluster, name, path, expected_status=3).stderr
    assert_content(gateway, name, expected)


def test_increment_grows_the_disk_only_if_it_is_valid(shared_cluster, gateway):
    disk = ModelDisk(shared_cluster, gateway, 6 * MIB, shard_size=4 * MIB)
    disk.modify_randomly()
    disk.create_snapshot("a")
    disk.resize(30 * MIB)
    disk.modify([(5 * MIB, 24 * MIB)])
    disk.create_snapshot("b")
    name, path = import_base(disk), disk.export_stream("b", "a")
    for variant, _ in list_invalid_variants(path):
        import_stream(shared_cluster, name, variant, expected_status=1)
    assert_state(disk, name, "a")
    import_stream(shared_cluster, name, path)
    assert_state(disk, name, "ab")


def test_export_names_what_is_wrong(shared_cluster, gateway):
    name = create_chain(shared_cluster, gateway).name
    tree = shared_cluster.create_volume(make_name("tree"), kind="file")["name"]
    shared_cluster.run("snapshot", "create", f"{tree}@a")
    for arguments, status, message in [([name], 2, "NAME@SNAPSHOT"), ([f"{name}@z"], 3, 'no snapshot "z"'),
                                       ([f"{name}@b", "--since", "z"], 3, 'no snapshot "z"'),
                                       ([f"{name}@b", "--since", "c"], 2, "not earlier"),
                                       ([f"{name}@b", "--since", "b"], 2, "not earlier"),
                                       ([f"{name}@b", "--since", ""], 2, ""), ([f"{tree}@b"], 3, "no snapshot")]:
        result = shared_cluster.run("snapshot", "export", *arguments, expected_status=status)
        assert message in result.stderr and not result.stdout
    with open("/dev/full", "wb") as output:
        assert "No space" in shared_cluster.run("snapshot", "export", f"{name}@a", stdout=output,
                                                expected_status=None).stderr


def test_export_fails_without_an_end_record_if_its_snapshot_is_deleted(shared_cluster, gateway):
    disk = ModelDisk(shared_cluster, gateway, 64 * MIB)
    disk.modify([(0, 64 * MIB)])
    path = disk.create_snapshot("a")
    exporter = shared_cluster.spawn("snapshot", "export", path, stderr=subprocess.PIPE, text=False, bufsize=0)
    stream = exporter.stdout.read(1)
    assert "is open" in shared_cluster.run("snapshot", "delete", path, expected_status=3).stderr
    shared_cluster.run("snapshot", "delete", path, "--force")
    (shared_cluster.root / "partial").write_bytes(stream + exporter.stdout.readall())
    assert exporter.wait() == 3
    assert "truncated" in import_stream(shared_cluster, "partial", shared_cluster.root / "partial",
                                        expected_status=1).stderr


def test_incremental_export_keeps_its_base_open(shared_cluster, gateway):
    disk = ModelDisk(shared_cluster, gateway, 16 * MIB)
    base_path = disk.create_snapshot("a")
    disk.modify([(0, 16 * MIB)])
    exporter = shared_cluster.spawn("snapshot", "export", disk.create_snapshot("b"), "--since", "a", text=False,
                                    bufsize=0)
    assert exporter.stdout.read(1)
    assert "is open" in shared_cluster.run("snapshot", "delete", base_path, expected_status=3).stderr
    exporter.stdout.readall()
    assert exporter.wait() == 0
    shared_cluster.run("snapshot", "delete", base_path)


@LAYOUTS
def test_increment_that_is_smaller_than_its_base_discards_the_rest(shared_cluster, gateway, shard_size):
    disk = ModelDisk(shared_cluster, gateway, 8 * MIB, shard_size=shard_size)
    disk.modify_randomly()
    disk.create_snapshot("a")
    standby_name, restored_name = import_base(disk), import_base(disk)
    disk.resize(16 * MIB)
    disk.modify([(7 * MIB, 9 * MIB)])
    disk.create_snapshot("b")

    # A failback from a standby that has missed the growth.
    shared_cluster.run("snapshot", "create", f"{standby_name}@c")
    failback_path = shared_cluster.root / f"{standby_name}.stream"
    with failback_path.open("wb") as output:
        shared_cluster.run("snapshot", "export", f"{standby_name}@c", "--since", "a", stdout=output)
    shared_cluster.run("snapshot", "restore", f"{disk.name}@a")
    import_stream(shared_cluster, disk.name, failback_path)
    disk.snapshots["c"] = disk.snapshots["a"]
    disk.content = bytearray(disk.snapshots["a"] + bytes(8 * MIB))
    disk.create_snapshot("d")

    for since, snapshot_name in "ab", "bc", "cd":
        import_stream(shared_cluster, restored_name, disk.export_stream(snapshot_name, since))
    assert_state(disk, restored_name, "abcd")


def test_increment_that_discards_and_does_not_fit_is_rolled_back(shared_cluster, gateway, create_cluster):
    disk = ModelDisk(shared_cluster, gateway, 72 * MIB)
    disk.modify([(0, 72 * MIB)])
    disk.create_snapshot("a")
    disk.modify(writes=[(16 * MIB, 56 * MIB)], discards=[(0, 16 * MIB)])
    disk.create_snapshot("b")
    target = create_cluster(3, arguments=["--capacity", "128M"])
    import_stream(target, "copy", disk.export_stream("a"))
    result = import_stream(target, "copy", disk.export_stream("b", "a"), expected_status=None)
    assert result.returncode == 3 and "no_space" in result.stderr, result.stderr
    assert list_snapshot_names(target, "copy") == ["a"]
    assert_content(target.start_gateway("nbd"), "copy", disk.snapshots["a"])


@pytest.mark.parametrize("shard_size", ["0", "36M"], ids=["whole", "sharded"])
def test_rollback_of_an_increment_skips_what_an_earlier_restore_wrote(shared_cluster, gateway, create_cluster,
                                                                      shard_size):
    disk = ModelDisk(shared_cluster, gateway, 72 * MIB)
    disk.modify([(0, 72 * MIB)])
    disk.create_snapshot("a")
    disk.modify([(4 * MIB, 64 * MIB)])
    disk.create_snapshot("b")
    target = create_cluster(3, arguments=["--capacity", "128M"])
    target_gateway = target.start_gateway("nbd", *RETRY_OPTIONS)
    import_stream(target, "copy", disk.export_stream("a"), "--shard-size", shard_size)
    with open_export(target_gateway, "copy") as handle:
        for offset in (0, 68 * MIB):
            handle.pwrite(os.urandom(4 * MIB), offset)
    target.run("snapshot", "restore", "copy@a")
    target.run("snapshot", "create", "copy@local")
    result = import_stream(target, "copy", disk.export_stream("b", "a"), expected_status=None)
    assert result.returncode == 3 and "no_space" in result.stderr, result.stderr
    assert_content(target_gateway, "copy", disk.snapshots["a"])


def test_increment_is_refused_if_a_shard_is_lost_before_its_commit(create_cluster):
    cluster = create_cluster(6, racks=6)
    description_path = cluster.root / "volume.json"
    description_path.write_text(json.dumps({
        "name": "disk", "kind": "block", "size": 96 * MIB, "shard_size": 32 * MIB,
        "shard_nodes": [{"owner": f"n{index}", "mirror": f"n{index + 1}"} for index in (0, 2, 4)]}))
    cluster.run("volume", "create", "--from", description_path)
    cluster.run("snapshot", "create", "disk@a")
    with open_export(cluster.start_gateway("nbd", *RETRY_OPTIONS), "disk") as handle:
        for offset in range(0, 32 * MIB, MIB):
            handle.pwrite(os.urandom(MIB), offset)
    stream_path = cluster.root / "increment"
    with open(stream_path, "wb") as stream_file:
        cluster.run("snapshot", "create", "disk@b")
        cluster.run("snapshot", "export", "disk@b", "--since", "a", stdout=stream_file)
    cluster.run("snapshot", "delete", "disk@b", "--force")
    cluster.run("snapshot", "restore", "disk@a")

    stream = stream_path.read_bytes()
    importer = start_import(cluster, "disk")
    importer.stdin.write(stream[:-1])  # The importer reads beyond its verified prefix only with every lock.
    for name in ("n2", "n3"):
        cluster.kill(name)
    cluster.run("node", "retire", "n2", "n3", "--powered-off")
    wait_until(lambda: cluster.run("volume", "accept-loss", "disk", expected_status=None).returncode == 0,
               "the acceptance of the loss")
    message = importer.communicate(stream[-1:], timeout=120)[1].decode()
    assert importer.returncode != 0 and "shard 1 of disk 'disk' has lost the import's lock" in message, message
    wait_until(lambda: not cluster.run_json("snapshot", "list", "disk")["restore"], "the end of the rollback")
    assert list_snapshot_names(cluster, "disk") == ["a"]
