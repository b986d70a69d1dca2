"""Damage is repaired as soon as it is found, with no read by a tenant and no periodic scrub."""

import os
import random

import pytest

from harness import wait_until
from harness.block_writer import connect_nbd

MIB = 1 << 20
CONTENTS = random.Random(1).randbytes(8 * MIB)
# In different chunks of a comparison, which stops at the first.
DAMAGED_OFFSETS = (MIB + 100, 7 * MIB + 100)


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(4, arguments=["--scrub-period", "0"])
    cluster.create_volume("disk", size="1G", owner="n0", mirror="n1")
    return cluster


def find_stored_samples(cluster, node_name, offsets=DAMAGED_OFFSETS):
    """Returns the segment file and the position of each intact sample at `offsets` of CONTENTS."""
    locations = []
    for path, content in cluster.read_segments(node_name).items():
        positions = (content.find(CONTENTS[offset:offset + 16]) for offset in offsets)
        locations += [(path, position) for position in positions if position >= 0]
    return locations


def damage_copy(cluster, node_name, offsets=DAMAGED_OFFSETS):
    locations = find_stored_samples(cluster, node_name, offsets)
    assert len(locations) > 0.9 * len(offsets)  # A frame's trailer can split a sample.
    for path, position in locations:
        with path.open("r+b") as segment:
            os.pwrite(segment.fileno(), bytes([os.pread(segment.fileno(), 1, position)[0] ^ 1]), position)


def assert_repair(cluster, node_name):
    wait_until(lambda: len(find_stored_samples(cluster, node_name)) >= len(DAMAGED_OFFSETS), "the repair", interval=0.5)
    wait_until(lambda: cluster.run("verify", expected_status=None).returncode == 0, "equal copies")


@pytest.mark.parametrize("node_name", ["n0", "n1"])
def test_verify_starts_the_repair_of_the_whole_copy(cluster, node_name):
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(CONTENTS, 0)
    damage_copy(cluster, node_name)
    assert f"the copy on {node_name} is corrupt" in cluster.run("verify", expected_status=1).stdout
    assert_repair(cluster, node_name)


@pytest.mark.parametrize("node_name", ["n0", "n1"])
def test_garbage_collection_starts_the_repair(cluster, node_name):
    handle = connect_nbd(cluster.start_gateway("nbd"), "disk")
    # The garbage is interleaved, so the damaged segments are sparse, and exceeds them, so they are sealed.
    garbage = random.Random(2).randbytes(16 * MIB)
    for offset in range(0, len(CONTENTS), MIB):
        handle.pwrite(CONTENTS[offset:offset + MIB], offset)
        handle.pwrite(garbage, len(CONTENTS) + 16 * offset)
    damage_copy(cluster, node_name)
    for _ in range(5):
        handle.pwrite(garbage, len(CONTENTS))
    handle.trim(16 * len(CONTENTS), len(CONTENTS))
    assert_repair(cluster, node_name)
    assert "garbage collection found" in cluster.read_log(node_name)


def test_different_damage_on_both_copies_within_a_chunk_is_repaired(cluster):
    handle = connect_nbd(cluster.start_gateway("nbd"), "disk")
    handle.pwrite(CONTENTS, 0)
    damage_copy(cluster, "n0", [MIB + 100])
    damage_copy(cluster, "n1", [MIB + 100 + (16 << 10)])
    assert "is corrupt" in cluster.run("verify", expected_status=1).stdout
    wait_until(lambda: cluster.run("verify", expected_status=None).returncode == 0, "equal copies")
    assert handle.pread(len(CONTENTS), 0) == CONTENTS


def test_move_starts_the_repair_of_its_source(cluster):
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(CONTENTS[:MIB], 0)
    offsets = range(100, MIB, 32 << 10)  # Whichever part the mirror is asked for.
    damage_copy(cluster, "n1", offsets)
    cluster.run("move", "disk", "--to", "n3")
    wait_until(lambda: find_stored_samples(cluster, "n1", offsets), "the repair", interval=0.5)
