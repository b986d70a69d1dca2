"""`fhv snapshot export` and `import` of file trees."""

import os
import random
import shutil
import subprocess

import pytest

from harness import REPOSITORY, wait_until
from harness.files import RETRY_OPTIONS, Mover, describe_tree
from harness.model_disk import KIB, MIB, list_snapshot_names, make_name

pytestmark = pytest.mark.root


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(6)


def describe_volume(cluster, name):
    """Includes the inode numbers and the allocation."""
    mount = cluster.start_mount(name, *RETRY_OPTIONS)
    description = describe_tree(mount.path, includes_times=True)
    for path in description:
        status = os.lstat(os.path.join(os.fsencode(mount.path), path))
        description[path] += (status.st_ino, status.st_blocks)
    mount.stop()
    return description


class SourceTree:
    def __init__(self, cluster, *arguments):
        self.cluster, self.name, self.generator = cluster, make_name("tree"), random.Random(1)
        cluster.run("volume", "create", self.name, "--kind", "file", *arguments)
        self.path = cluster.mount(self.name, *RETRY_OPTIONS)

    def modify_randomly(self, count=150):
        generator = self.generator
        for _ in range(count):
            directory = self.path / f"directory{generator.randrange(3)}"
            directory.mkdir(exist_ok=True)
            path, other = (directory / f"fïle{generator.randrange(12)}" for _ in range(2))
            action = generator.randrange(10)
            if action < 4 or not path.exists():
                with open(os.open(path, os.O_CREAT | os.O_WRONLY), "wb") as file:
                    file.seek(generator.choice([0, 0, 100, 5000, 3 * MIB + 1]))
                    file.write(generator.randbytes(generator.choice([0, 10, 3000, 70 * KIB, MIB + 7])))
            elif action == 4:
                os.truncate(path, generator.choice([0, 50, 6000, 2 * MIB]))
            elif action == 5:
                path.unlink()
            elif action == 6:
                path.rename(other)
            elif action == 7 and not other.exists():
                os.link(path, other)
            elif action == 8:
                os.setxattr(path, f"user.{generator.randrange(3)}", generator.randbytes(500))
                os.chown(path, generator.randrange(2000), generator.randrange(2000))
            else:
                (directory / f"link{generator.getrandbits(32)}").symlink_to(path.name)

    def export_new_snapshot(self, snapshot_name, base_name=None):
        self.cluster.run("snapshot", "create", f"{self.name}@{snapshot_name}")
        return self.cluster.run("snapshot", "export", f"{self.name}@{snapshot_name}",
                                *(["--since", base_name] if base_name else []), text=False,
                                stderr=subprocess.DEVNULL).stdout


def import_stream(cluster, name, stream, expected_status=0):
    path = cluster.root / make_name("stream")
    path.write_bytes(stream)
    with open(path, "rb") as file:
        result = cluster.run("snapshot", "import", name, stdin=file, expected_status=expected_status)
    path.unlink()
    return result.stderr


@pytest.mark.parametrize("shard_size", [0, 2 * MIB], ids=["whole", "sharded"])
def test_chain_is_reproduced_while_the_source_moves(shared_cluster, shard_size):
    tree = SourceTree(shared_cluster, "--shard-size", shard_size, "--size", "1G", "--tenant", "acme")
    name = make_name("copy")
    with Mover(shared_cluster, tree.name):
        for base_name, snapshot_name in zip([None, *"abc"], "abcd"):
            if snapshot_name == "d":
                shutil.rmtree(tree.path / "directory0")
            tree.modify_randomly()
            import_stream(shared_cluster, name, tree.export_new_snapshot(snapshot_name, base_name))
    for snapshot_name in "abcd":
        expected = describe_volume(shared_cluster, f"{tree.name}@{snapshot_name}")
        assert describe_volume(shared_cluster, f"{name}@{snapshot_name}") == expected
    assert describe_volume(shared_cluster, name) == expected
    shown = shared_cluster.run_json("volume", "show", name)
    assert (shown["tenant"], shown["size"]) == ("acme", 1 << 30)
    shared_cluster.run("verify", name)


def test_new_files_do_not_reuse_imported_inode_numbers(shared_cluster):
    tree, name = SourceTree(shared_cluster), make_name("copy")
    import_stream(shared_cluster, name, tree.export_new_snapshot("empty"))
    for index in range(300):
        (tree.path / str(index)).write_text(str(index))
    import_stream(shared_cluster, name, tree.export_new_snapshot("a", "empty"))
    import_stream(shared_cluster, full_name := make_name("copy"), tree.export_new_snapshot("b"))
    for path in (shared_cluster.mount(each, *RETRY_OPTIONS) for each in (name, full_name)):
        for index in range(300, 600):
            (path / str(index)).write_text(str(index))
        assert len({file.stat().st_ino for file in path.iterdir()}) == 600
        assert all(file.read_text() == file.name for file in path.iterdir())


def test_increment_holds_only_the_change_and_needs_an_equal_base(shared_cluster):
    tree, name = SourceTree(shared_cluster), make_name("copy")
    tree.modify_randomly()
    (tree.path / "file").write_bytes(os.urandom(MIB))
    import_stream(shared_cluster, name, tree.export_new_snapshot("a"))
    with open(tree.path / "file", "r+b") as file:
        file.write(b"source")
    increment = tree.export_new_snapshot("b", "a")
    assert len(increment) < 6 * KIB

    mount = shared_cluster.start_mount(name, *RETRY_OPTIONS)
    status = (mount.path / "file").stat()
    with open(mount.path / "file", "r+b") as file:
        file.seek(MIB // 2)
        file.write(b"standby")
    os.utime(mount.path / "file", ns=(status.st_atime_ns, status.st_mtime_ns))
    import_stream(shared_cluster, name, increment, expected_status=3)  # It is mounted.
    mount.stop()
    assert "differs from snapshot 'a'" in import_stream(shared_cluster, name, increment, expected_status=3)
    mount = shared_cluster.start_mount(name, *RETRY_OPTIONS)
    shutil.rmtree(mount.path / "directory1")
    (mount.path / "new").write_bytes(os.urandom(MIB))
    mount.stop()
    shared_cluster.run("snapshot", "restore", f"{name}@a")
    import_stream(shared_cluster, name, increment)
    assert describe_volume(shared_cluster, name) == describe_volume(shared_cluster, f"{tree.name}@b")


def test_invalid_streams_change_nothing(shared_cluster):
    tree, name = SourceTree(shared_cluster), make_name("copy")
    tree.modify_randomly()
    full = tree.export_new_snapshot("a")
    tree.modify_randomly()
    (tree.path / "large").write_bytes(os.urandom(24 * MIB))  # Beyond what an import verifies in advance.
    increment, later = tree.export_new_snapshot("b", "a"), tree.export_new_snapshot("c", "b")

    def assert_refusals(stream):
        for position in 700, len(stream) - 100:
            assert "truncated" in import_stream(shared_cluster, name, stream[:position], 1)
            damaged = stream[:position] + bytes([stream[position] ^ 1]) + stream[position + 1:]
            assert "corrupt" in import_stream(shared_cluster, name, damaged, 1)

    assert_refusals(full)
    assert name not in shared_cluster.run("volume", "list").stdout
    import_stream(shared_cluster, name, full)
    assert_refusals(increment)
    assert "import the earlier streams first" in import_stream(shared_cluster, name, later, 3)
    disk_name = shared_cluster.create_volume(make_name("disk"), size="1M")["name"]
    assert "the stream has kind file" in import_stream(shared_cluster, disk_name, increment, 2)

    importer = shared_cluster.spawn("snapshot", "import", name, stdin=subprocess.PIPE, text=False)
    importer.stdin.write(increment[:-100])
    importer.stdin.flush()
    wait_until(lambda: shared_cluster.get_volume(name)["allocated_bytes"] > len(full) + 16 * MIB, "the import to write")
    importer.kill()
    assert list_snapshot_names(shared_cluster, name) == ["a"]
    wait_until(lambda: shared_cluster.run("snapshot", "create", f"{name}@check", expected_status=None).returncode == 0,
               "the rollback", timeout=60)
    assert describe_volume(shared_cluster, f"{name}@check") == describe_volume(shared_cluster, f"{tree.name}@a")
    import_stream(shared_cluster, name, increment)
    assert describe_volume(shared_cluster, name) == describe_volume(shared_cluster, f"{tree.name}@b")


def test_file_that_is_open_and_unlinked_does_not_block_increments(shared_cluster):
    tree, name = SourceTree(shared_cluster), make_name("copy")
    with open(tree.path / "unlinked", "wb", buffering=0) as file:
        (tree.path / "unlinked").unlink()
        for base_name, snapshot_name in zip([None, *"ab"], "abc"):
            file.write(os.urandom(MIB))
            import_stream(shared_cluster, name, tree.export_new_snapshot(snapshot_name, base_name))
    assert describe_volume(shared_cluster, name) == {}


def test_stored_streams_of_release_0_5_import(shared_cluster):
    name = make_name("copy")
    for file_name in "tree.full", "tree.increment":
        stream_path = REPOSITORY / "tests/fuzz/corpus/backup_stream_fuzz" / file_name
        import_stream(shared_cluster, name, stream_path.read_bytes())
    path = shared_cluster.mount(name, *RETRY_OPTIONS)
    assert {file.name: file.read_bytes() for file in path.iterdir()} == {
        **dict.fromkeys(["small", "link", "symbolic"], b"inline\n"), "sparse": bytes(50000),
        "other": bytes(9000) + b"moreappended\n"}
    assert os.getxattr(path / "link", "user.a") == b"b"


def test_increment_outlasts_a_failover_of_a_sharded_copy(create_cluster):
    cluster = create_cluster(6)
    tree = SourceTree(cluster, "--shard-size", 4 * MIB)
    tree.modify_randomly()
    import_stream(cluster, "copy", tree.export_new_snapshot("a"))
    tree.modify_randomly()
    (tree.path / "large").write_bytes(os.urandom(40 * MIB))
    increment = tree.export_new_snapshot("b", "a")
    expected = describe_volume(cluster, f"{tree.name}@b")
    wait_until(lambda: len(cluster.get_volume("copy")["shards"]) > 1, "the copy to offload")
    importer = cluster.spawn("snapshot", "import", "copy", stdin=subprocess.PIPE, text=False)
    importer.stdin.write(increment[:30 * MIB])  # It returns only once the importer is writing.
    cluster.kill(cluster.get_volume("copy")["owner"])
    _, error = importer.communicate(increment[30 * MIB:], timeout=120)
    assert importer.returncode == 0, error
    assert describe_volume(cluster, "copy") == expected
