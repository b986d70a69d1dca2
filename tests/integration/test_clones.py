"""`fhv volume create --from-snapshot`."""

import fcntl
import json
import os
import subprocess
import urllib.request

import pytest

from harness.accepted_loss import lose_writes
from harness.model_disk import (KIB, MIB, ModelDisk, assert_content, import_stream, list_export_ranges,
                                list_snapshot_names, make_name, open_export)


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(5, orchestrator=True)


@pytest.fixture(scope="module")
def gateway(cluster):
    return cluster.start_gateway("nbd")


def create_source(cluster, gateway, **options):
    """Returns a disk whose snapshot b has an earlier and a later one."""
    disk = ModelDisk(cluster, gateway, 16 * MIB, **options)
    for snapshot_name in "abc":
        disk.modify_randomly(alignment=1)
        disk.create_snapshot(snapshot_name)
    disk.modify_randomly()
    return disk


def count_sent_bytes(cluster):
    return {node["name"]: node["transfer_bytes_sent"] for node in cluster.run_json("node", "list")["nodes"]}


@pytest.mark.parametrize("shard_size", [0, 3 * MIB], ids=["whole", "sharded"])
def test_clones_are_complete_and_independent(cluster, gateway, shard_size):
    disk = create_source(cluster, gateway, shard_size=shard_size)
    cluster.run("attachment", "take", disk.name, "--holder", "other-host")
    cluster.run("snapshot", "create", f"{disk.name}@held")
    names = [make_name("clone") for _ in range(6)]
    assert cluster.run_json("volume", "create", *names, "--from-snapshot", f"{disk.name}@b")["created"] == names
    for name in names:
        volume = cluster.get_volume(name)
        assert all(len(shard["complete_copies"]) == 2 for shard in volume["shards"])
        assert list_export_ranges(gateway, name) == list_export_ranges(gateway, f"{disk.name}@b")
        assert list_snapshot_names(cluster, name) == []
    # The source's exclusive holder has no rights in a clone.
    held_name = make_name("clone")
    cluster.run("volume", "create", held_name, "--from-snapshot", f"{disk.name}@held")
    cluster.run("volume", "delete", disk.name, "--force")
    for name in names[0], held_name:
        with open_export(gateway, name) as handle:
            handle.pwrite(b"x" * 8 * MIB, 0)
    volume = cluster.get_volume(names[0])
    cluster.run("move", names[0], "--to", volume["witness"])
    assert_content(gateway, names[0], b"x" * 8 * MIB + disk.snapshots["b"][8 * MIB:])
    assert_content(gateway, held_name, b"x" * 8 * MIB + disk.content[8 * MIB:])
    for name in names[1:]:
        assert_content(gateway, name, disk.snapshots["b"])
    cluster.run("verify", *names, held_name)


def test_both_copies_of_the_source_supply_clones_and_each_node_receives_them_once(cluster, gateway):
    disk = ModelDisk(cluster, gateway, 32 * MIB, owner="n0", mirror="n1")
    disk.modify([(0, 32 * MIB)])
    source = disk.create_snapshot("a")
    before = count_sent_bytes(cluster)
    names = [make_name("clone") for _ in range(4)]
    cluster.run("volume", "create", *names, "--from-snapshot", source, "--owner", "n2", "--mirror", "n3")
    sent = {name: count - before[name] for name, count in count_sent_bytes(cluster).items()}
    # A takeover of a slow chunk can send it twice.
    assert sent["n0"] > 0 and sent["n1"] > 0 and 64 * MIB <= sent["n0"] + sent["n1"] < 96 * MIB
    assert_content(gateway, names[-1], disk.content)


def test_clone_of_a_grown_disk_has_the_size_of_the_snapshot_or_more(cluster, gateway):
    disk = ModelDisk(cluster, gateway, 6 * MIB + 4 * KIB, shard_size=4 * MIB)
    for snapshot_name, next_size in [("whole", 14 * MIB), ("sharded", 30 * MIB)]:
        disk.modify_randomly()
        disk.create_snapshot(snapshot_name)
        disk.resize(next_size)
    for snapshot_name, content in disk.snapshots.items():
        for size, arguments in [(len(content), []), (len(content), ["--owner", "n4"]), (40 * MIB, ["--size", "40M"])]:
            name = make_name("clone")
            cluster.run("volume", "create", name, "--from-snapshot", f"{disk.name}@{snapshot_name}", *arguments)
            with open_export(gateway, name) as handle:
                handle.pwrite(b"end", size - 3)
            assert_content(gateway, name, content.ljust(size, b"\0")[:-3] + b"end")


def test_clone_keeps_two_shards_at_a_size_at_which_a_new_disk_is_whole(cluster, gateway):
    disk, standby, name = ModelDisk(cluster, gateway, MIB), make_name("standby"), make_name("clone")
    disk.create_snapshot("a")
    disk.resize(2 * MIB)
    disk.modify([(0, 2 * MIB)])
    disk.create_snapshot("b")
    import_stream(cluster, standby, disk.export_stream("a"), "--shard-size", "1M")
    cluster.run("volume", "resize", standby, "--size", "8M")
    import_stream(cluster, standby, disk.export_stream("b", "a"))
    cluster.run("volume", "create", name, "--from-snapshot", f"{standby}@b")
    assert_content(gateway, name, disk.content)


def test_clone_of_a_file_tree_does_not_admit_the_nfs_clients_of_its_source(cluster):
    source, name = make_name("tree"), make_name("clone")
    cluster.create_volume(source, kind="file")
    default_rules = cluster.run("export", "show", source).stdout
    cluster.run("export", "set", source, "192.0.2.0/24,no_root_squash")
    cluster.run("snapshot", "create", f"{source}@a")
    cluster.run("volume", "create", name, "--from-snapshot", f"{source}@a")
    assert cluster.run("export", "show", name).stdout == default_rules
    assert "192.0.2.0/24" in cluster.run("export", "show", source).stdout
    cluster.run("verify", name)


@pytest.mark.root
def test_clones_issue_inode_numbers_above_those_of_a_source_with_accepted_losses(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("tree-0", kind="file")
    inode_numbers = []

    def create_file(name):
        mount = cluster.start_mount(name, "--retry-timeout", "60s")
        path = mount.path / str(len(inode_numbers))
        path.touch()
        inode_numbers.append(path.stat().st_ino)
        mount.stop()

    for index in range(2):
        source, clone = f"tree-{index}", f"tree-{index + 1}"
        with lose_writes(cluster, source):
            create_file(source)
        create_file(source)
        cluster.run("snapshot", "create", f"{source}@a")
        cluster.run("volume", "create", clone, "--from-snapshot", f"{source}@a")
        create_file(clone)
    assert inode_numbers == sorted(set(inode_numbers))


def test_clone_of_an_empty_disk_and_of_a_clone(cluster, gateway):
    disk = ModelDisk(cluster, gateway, MIB)
    first, second = make_name("clone"), make_name("clone")
    cluster.run("volume", "create", first, "--from-snapshot", disk.create_snapshot("a"))
    with open_export(gateway, first) as handle:
        handle.pwrite(b"data", 0)
    cluster.run("snapshot", "create", f"{first}@a")
    cluster.run("volume", "create", second, "--from-snapshot", f"{first}@a", "--kind", "block")
    assert_content(gateway, second, b"data".ljust(MIB, b"\0"))


def test_clone_of_a_file_tree_has_its_files_and_none_of_its_locks(cluster):
    source, name = make_name("tree"), make_name("clone")
    cluster.create_volume(source, kind="file", size="1G")
    source_path, reference = cluster.mount(source), cluster.root / "reference"
    (reference / "directory").mkdir(parents=True)
    for index in range(100):
        (reference / "directory" / f"file-{index}").write_bytes(os.urandom(index ** 3))
    (reference / "link").symlink_to("directory/file-9")
    subprocess.run(["cp", "-a", f"{reference}/.", source_path], check=True)
    with (source_path / "link").open("r+") as locked:
        fcntl.lockf(locked, fcntl.LOCK_EX)
        cluster.run("snapshot", "create", f"{source}@a")
        (source_path / "directory/file-50").write_text("later")
        (source_path / "directory/file-51").unlink()
        cluster.run("volume", "create", name, "--from-snapshot", f"{source}@a")
        path = cluster.mount(name)
        with (path / "link").open("r+") as file:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    # A new inode number must not be one of the source's.
    for root in path, reference:
        for index in range(400):
            (root / f"new-{index}").write_text(str(index))
    subprocess.run(["diff", "-r", "--no-dereference", reference, cluster.mount(name)], check=True)
    assert not (source_path / "new-0").exists()
    assert cluster.get_volume(name)["size"] == 1 << 30
    cluster.run("verify", name)


def test_invalid_requests_name_the_cause_and_create_nothing(cluster, gateway):
    disk = create_source(cluster, gateway, shard_size=3 * MIB)
    source = f"{disk.name}@a"
    for arguments, status, message in [
            ([disk.name], 2, "NAME@SNAPSHOT"), (["absent@a"], 3, "absent"), ([f"{disk.name}@z"], 3, 'no snapshot "z"'),
            ([source, "--kind", "file"], 2, "kind block"), ([source, "--size", "8M"], 2, "below size 16777216"),
            ([source, "--size", "16777217"], 2, "16777217"), ([source, "--shard-size", "0"], 2, "shard size 3145728")]:
        assert message in cluster.run("volume", "create", "invalid", "--from-snapshot", *arguments,
                                      expected_status=status).stderr
    assert cluster.get_volume("invalid") is None
    name = make_name("clone")
    result = cluster.run_json("volume", "create", disk.name, name, "--from-snapshot", source, expected_status=1)
    assert ([entry["error"] for entry in result["failed"]], result["created"]) == (["exists"], [name])
    assert_content(gateway, disk.name, disk.content)


def test_clones_through_the_api_and_from_a_file(cluster, gateway):
    disk = create_source(cluster, gateway)
    names = {snapshot_name: make_name("clone") for snapshot_name in "abc"}
    specs = [json.dumps({"name": name, "from_snapshot": f"{disk.name}@{key}"}) for key, name in names.items()]
    request = urllib.request.Request(cluster.get_process("orchestrator")["url"] + "/api/v1/volumes", specs[0].encode(),
                                     {"Authorization": "Bearer " + cluster.run("orchestrator", "token").stdout.strip()})
    with urllib.request.urlopen(request) as response:
        assert (response.status, json.load(response)["state"]) == (201, "attached")
    (cluster.root / "specs").write_text("\n".join([specs[2], '{"name": "plain", "kind": "file"}', specs[1]]))
    assert cluster.run_json("volume", "create", "--from", cluster.root / "specs")["created"] == [
        names["c"], "plain", names["b"]]
    for snapshot_name, name in names.items():
        assert_content(gateway, name, disk.snapshots[snapshot_name])
