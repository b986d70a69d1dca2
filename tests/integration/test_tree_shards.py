"""File trees that have grown data shards behave as whole ones do."""

import concurrent.futures
import ctypes
import errno
import mmap
import os
import random
import threading

import pytest

from harness import nfs_client, wait_until
from harness.accepted_loss import lose_writes
from harness.files import LIBC, RETRY_OPTIONS, Mover, describe_tree
from harness.sharded_tree import MIB, ShardedTree

pytestmark = pytest.mark.root
PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
READ_DATA_OFFSET = 96  # In the result of an NFS READ.


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(6)


def test_tree_outgrows_a_node_and_reuses_its_shards(create_cluster):
    cluster = create_cluster(12, arguments=["--capacity", "128M"])
    tree, block = ShardedTree(cluster, "large", 8 * MIB), os.urandom(5 * MIB)

    def write_files(count):
        for index in range(count):
            (tree.path / str(index)).write_bytes(block[index:index + 4 * MIB])
            assert index % 4 or max(tree.list_shard_bytes()) <= 2 * tree.shard_size

    write_files(48)
    shards = cluster.get_volume(tree.name)["shards"]
    assert len({shard["owner"] for shard in shards}) > 3
    assert all((tree.path / str(index)).read_bytes() == block[index:index + 4 * MIB] for index in range(48))
    cluster.run("verify", tree.name)
    for path in tree.path.iterdir():
        path.unlink()
    tree.wait_for_sweep()
    write_files(32)
    assert len(tree.list_shard_bytes()) == len(shards)
    tree.mount.stop()
    cluster.run("volume", "delete", tree.name)
    assert cluster.scan()["volumes"] == []


@pytest.mark.parametrize("step_count", [600, pytest.param(30_000, marks=pytest.mark.large)])
def test_random_changes_during_offloads_and_moves_agree_with_a_copy_in_memory(shared_cluster, step_count):
    tree = ShardedTree(shared_cluster, f"random{step_count}", MIB)
    other_path = shared_cluster.mount(tree.name, *RETRY_OPTIONS)

    def change_file(seed):
        generator, expected = random.Random(seed), bytearray()
        with open(tree.path / str(seed), "wb", 0) as writer, open(other_path / str(seed), "rb", 0) as reader:
            for _ in range(step_count):
                choice, start = generator.random(), generator.randrange(2 * MIB)
                length = 1 + generator.randrange(generator.choice([100, 10_000, 300_000]))
                if choice < 0.55:
                    os.pwrite(writer.fileno(), data := generator.randbytes(length), start)
                    expected.extend(bytes(max(0, start - len(expected))))
                    expected[start:start + length] = data
                elif choice < 0.6:
                    assert not LIBC.fallocate(writer.fileno(), PUNCH_HOLE_MODE, *map(ctypes.c_long, (start, length)))
                    expected[start:start + length] = bytes(len(expected[start:start + length]))
                elif choice < 0.605:
                    writer.truncate(start)
                    expected[:] = expected[:start].ljust(start, b"\0")
                else:
                    assert os.pread(reader.fileno(), 3 * length, start) == expected[start:start + 3 * length]
            with mmap.mmap(reader.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
                assert mapping[:] == expected
        return len(expected)

    with Mover(shared_cluster, tree.name), concurrent.futures.ThreadPoolExecutor() as executor:
        live_bytes = sum(executor.map(change_file, range(3)))
    tree.wait_for_sweep(live_bytes)
    shard_bytes = tree.list_shard_bytes()
    assert len(shard_bytes) > 1 and max(shard_bytes) <= 2 * tree.shard_size
    shared_cluster.run("verify", tree.name)


def test_offloaded_bytes_count_as_allocated(shared_cluster):
    tree = ShardedTree(shared_cluster, "sparse", MIB, quota=16 * MIB)
    with open(tree.path / "sparse", "w+b", 0) as file:
        for offset in (MIB, 5 * MIB):
            os.pwrite(file.fileno(), os.urandom(MIB), offset)
        tree.write_offloaded_file("dense", 8 * MIB)
        assert [file.seek(offset, os.SEEK_DATA) for offset in (0, 2 * MIB)] == [MIB, 5 * MIB]
        assert file.seek(MIB, os.SEEK_HOLE) == 2 * MIB
        os.pwrite(file.fileno(), b"overwrite", MIB)
        assert os.fstat(file.fileno()).st_blocks * 512 == 2 * MIB
    usage = os.statvfs(tree.path)
    assert 2 * MIB < usage.f_bavail * usage.f_frsize < 3 * MIB
    with pytest.raises(OSError) as error:
        (tree.path / "excess").write_bytes(os.urandom(4 * MIB))
    assert error.value.errno == errno.EDQUOT


def test_nfs_reads_offloaded_bytes(shared_cluster):
    tree = ShardedTree(shared_cluster, "exported", MIB)
    data = tree.write_offloaded_file("file", MIB)
    client = nfs_client.NfsClient(shared_cluster.start_gateway("nfs", *RETRY_OPTIONS))
    handle = nfs_client.decode_opaque(client.call(nfs_client.LOOKUP, client.mount(tree.name), b"file")[1])
    status, result = client.call(nfs_client.READ, handle, 0, 1000, MIB // 2)
    assert (status, nfs_client.decode_opaque(result[READ_DATA_OFFSET:])) == (nfs_client.OK, data[1000:][:MIB // 2])


def test_snapshots_are_offloaded_restored_cloned_and_freed(shared_cluster):
    cluster, tree, expected = shared_cluster, ShardedTree(shared_cluster, "versions"), []
    for index in range(3):
        (tree.path / "file").write_bytes(os.urandom(3 * MIB))
        (tree.path / f"own{index}").write_bytes(os.urandom(MIB))
        expected.append(describe_tree(tree.path))
        cluster.run("snapshot", "create", f"versions@{index}")
    tree.wait_for_offload()
    tree.mount.stop()
    cluster.run("snapshot", "restore", "versions@0")
    cluster.run("volume", "create", "clone", "--from-snapshot", "versions@1")
    view = cluster.start_mount("versions@2", *RETRY_OPTIONS)
    assert describe_tree(view.path) == expected[2]
    view.stop()
    for index in range(3):
        cluster.run("snapshot", "delete", f"versions@{index}")
    tree.wait_for_sweep(4 * MIB)
    assert describe_tree(tree.mount.start().path) == expected[0]
    tree.mount.stop()
    cluster.run("volume", "delete", "versions")
    tree.name, tree.path = "clone", cluster.mount("clone", *RETRY_OPTIONS)
    tree.wait_for_sweep(5 * MIB)
    data = tree.write_offloaded_file("new", 3 * MIB)
    assert (tree.path / "new").read_bytes() == data
    assert expected[1].items() <= describe_tree(tree.path).items()
    cluster.run("verify", "clone")


def test_clone_is_complete_while_its_source_gains_shards(shared_cluster):
    tree, stop_requested = ShardedTree(shared_cluster, "growing", MIB), threading.Event()

    def write_files():
        for index in range(40):
            if stop_requested.wait(0.02):
                return
            (tree.path / str(index)).write_bytes(os.urandom(MIB // 2))

    (tree.path / "file").write_bytes(data := os.urandom(MIB // 2))
    shared_cluster.run("snapshot", "create", "growing@s")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        writes = executor.submit(write_files)
        for index in range(3):
            shared_cluster.run("volume", "create", f"grown{index}", "--from-snapshot", "growing@s")
        stop_requested.set()
        writes.result()
    for index in range(3):
        assert (shared_cluster.mount(f"grown{index}", *RETRY_OPTIONS) / "file").read_bytes() == data


def test_accepted_loss_of_the_root_frees_later_blobs_and_serves_no_other_bytes(create_cluster):
    cluster = create_cluster(orchestrator=True)  # It informs the copies of a shard that their old disks lack.
    tree = ShardedTree(cluster, "lost", MIB)
    data = tree.write_offloaded_file("kept", 2 * MIB)
    with lose_writes(cluster, tree.name):
        (tree.path / "later").write_bytes(os.urandom(4 * MIB))
        tree.mount.stop()
    wait_until(lambda: cluster.run("volume", "accept-loss", tree.name, expected_status=None)
               and cluster.get_volume(tree.name)["state"] == "attached", "every shard to resume")
    tree.mount.start()
    assert not (tree.path / "later").exists()
    tree.wait_for_sweep(5 * MIB)
    new_data = tree.write_offloaded_file("new", 4 * MIB)
    assert [(tree.path / name).read_bytes() for name in ("kept", "new")] == [data, new_data]


def test_bytes_that_a_data_shard_has_lost_fail_and_are_never_replaced_by_later_blobs(create_cluster):
    cluster = create_cluster(8, orchestrator=True)
    tree = ShardedTree(cluster, "lost", 2 * MIB)
    tree.write_offloaded_file("first", MIB // 4)
    shards = cluster.get_volume(tree.name)["shards"]
    root_copies = {shards[0]["owner"], shards[0]["mirror"]}
    index = next(shard["index"] for shard in shards if not root_copies & {shard["owner"], shard["mirror"]})
    (tree.path / "filler").unlink()
    tree.wait_for_sweep(MIB // 4)
    with lose_writes(cluster, tree.name, index):
        data = tree.write_offloaded_file("damaged", 3 * MIB)
    wait_until(lambda: cluster.run("volume", "accept-loss", tree.name, expected_status=None)
               and cluster.get_volume(tree.name)["state"] == "attached", "every shard to resume")
    later_data = tree.write_offloaded_file("later", 3 * MIB)
    failure_count = 0
    with open(cluster.mount(tree.name, *RETRY_OPTIONS) / "damaged", "rb", 0) as file:
        for offset in range(0, len(data), 1 << 16):
            try:
                assert os.pread(file.fileno(), 1 << 16, offset) == data[offset:offset + (1 << 16)]
            except OSError as error:
                assert error.errno == errno.EIO
                failure_count += 1
    assert 0 < failure_count < len(data) >> 16
    assert (tree.path / "later").read_bytes() == later_data
