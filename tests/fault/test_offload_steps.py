"""Kills the owner of a tree's root, or every node, during an offload and a sweep, while a tenant writes (R29, R30)."""

import concurrent.futures
import os

import pytest

from harness.files import RETRY_OPTIONS
from harness.sharded_tree import MIB, OFFLOAD_STEPS, ShardedTree

pytestmark = pytest.mark.root
NODE_NAMES = ("n0", "n1", "n2", "n3")


@pytest.mark.parametrize("kills_all", [False, True])
@pytest.mark.parametrize("step", OFFLOAD_STEPS)
def test_tree_keeps_its_data_and_frees_the_rest_after_a_crash(create_cluster, step, kills_all):
    cluster = create_cluster(len(NODE_NAMES))
    tree = ShardedTree(cluster, "tree", MIB)
    contents = {name: os.urandom(2 * MIB) for name in ("kept", "deleted", "overwritten")}
    for name, data in contents.items():
        (tree.path / name).write_bytes(data)
    tree.wait_for_offload()
    owner_name = cluster.get_volume("tree")["owner"]
    victim_names = NODE_NAMES if kills_all else [owner_name]

    def change_files():
        (tree.path / "deleted").unlink()
        del contents["deleted"]
        for name, mode in (("overwritten", "r+b"), ("new", "wb")):
            contents[name] = os.urandom(2 * MIB)
            with open(tree.path / name, mode) as file:
                file.write(contents[name])

    cluster.set_breakpoint(owner_name, step)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        changes = executor.submit(change_files)
        cluster.wait_for_breakpoint(owner_name)
        for action in (cluster.kill, cluster.start):
            for name in victim_names:
                action(name)
        changes.result()
    tree.wait_for_offload()
    tree.wait_for_sweep(sum(map(len, contents.values())))
    reader_path = cluster.mount("tree", *RETRY_OPTIONS)
    assert {path.name: path.read_bytes() for path in reader_path.iterdir()} == contents
    for name in contents:
        (tree.path / name).unlink()
    tree.wait_for_sweep()
