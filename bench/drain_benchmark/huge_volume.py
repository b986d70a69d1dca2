"""The volume that holds most of the rack's data in the shapes huge-disk and huge-bucket."""

import random

from drain_benchmark.cluster import BenchmarkError, Cluster
from drain_benchmark.options import HUGE_VOLUME_KINDS
from drain_benchmark.population import HUGE_VOLUME_FRACTION, Volume, count_copies, create_access_keys

NAME = "huge"
DISK_SIZE_FACTOR = 4  # Of its data. The tenant spreads its extents evenly over the disk, and so over the shards.
MIN_DISK_SHARD_COUNT = 3  # A disk of up to twice the shard size stays whole.
SHARD_SIZE_UNIT = 4096


def create_huge_volume(cluster: Cluster, generator: random.Random) -> Volume | None:
    options = cluster.options
    kind = HUGE_VOLUME_KINDS.get(options.shape)
    if kind is None:
        return None
    if kind == "block" and 1 < options.shards < MIN_DISK_SHARD_COUNT:
        raise BenchmarkError(f"--shards {options.shards} of a disk is neither 1 nor at least {MIN_DISK_SHARD_COUNT}")
    size = HUGE_VOLUME_FRACTION * options.data_size * (DISK_SIZE_FACTOR if kind == "block" else 1)
    shard_size = (int(size / options.shards / SHARD_SIZE_UNIT) + 1) * SHARD_SIZE_UNIT
    cluster.run_command("volume", "create", NAME, "--kind", kind,
                        "--size", shard_size * options.shards if kind == "block" else 0,
                        "--shard-size", shard_size if options.shards > 1 else 0)
    volume = Volume(NAME, kind, is_moved=True, is_aged=options.aged, has_large_objects=True,
                    seed=generator.getrandbits(63))
    create_access_keys(cluster, [volume])
    return volume


def pin_shards(cluster: Cluster, volume: Volume | None, rack_nodes: list[str]) -> None:
    """Moves one copy of each shard into the rack, owners and mirrors alternately. The other stays where it was."""
    if volume is None:
        return
    moves: list[list[object]] = []
    for shard in cluster.scan_volumes()[volume.name]["shards"]:
        if count_copies(shard, rack_nodes) == 0:
            index = shard["index"]
            # The rack must not get a second member.
            destination = shard["witness"] if shard["witness"] in rack_nodes else rack_nodes[index % len(rack_nodes)]
            source = shard[("owner", "mirror")[index // len(rack_nodes) % 2]]
            moves.append(["move", volume.name, "--shard", index, "--from", source, "--to", destination])
    cluster.run_commands(moves)
