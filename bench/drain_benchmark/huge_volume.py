"""The volumes that hold most of the rack's data in the shapes huge-disk, huge-bucket and skewed."""

import dataclasses
import random

from drain_benchmark.cluster import BenchmarkError, Cluster
from drain_benchmark.population import Volume, count_copies, create_access_keys

DISK_SIZE_FACTOR = 4  # Of its data. The tenant spreads its extents evenly over the disk, and so over the shards.
MIN_DISK_SHARD_COUNT = 3  # A disk of up to twice the shard size stays whole.
SHARD_SIZE_UNIT = 4096


@dataclasses.dataclass(frozen=True)
class HugeVolumeSpec:
    kind: str
    rack_fraction: float  # Of --data-size.
    default_shard_count: int
    has_large_objects: bool = True  # Otherwise all have 4 to 16 KiB.


SPECS_BY_SHAPE = {
    "huge-disk": [HugeVolumeSpec("block", 0.6, 80)],
    "huge-bucket": [HugeVolumeSpec("bucket", 0.6, 80)],
    "skewed": [HugeVolumeSpec("file", 0.35, 16), HugeVolumeSpec("bucket", 0.35, 16, has_large_objects=False)],
}


def create_huge_volume(cluster: Cluster, spec: HugeVolumeSpec, generator: random.Random) -> Volume:
    options = cluster.options
    shard_count = options.shards or spec.default_shard_count
    is_disk = spec.kind == "block"
    if is_disk and 1 < shard_count < MIN_DISK_SHARD_COUNT:
        raise BenchmarkError(f"--shards {shard_count} of a disk is neither 1 nor at least {MIN_DISK_SHARD_COUNT}")
    data_bytes = int(spec.rack_fraction * options.data_size)
    size = data_bytes * (DISK_SIZE_FACTOR if is_disk else 1)
    shard_size = (size // shard_count // SHARD_SIZE_UNIT + 1) * SHARD_SIZE_UNIT
    volume = Volume(f"huge-{spec.kind}", spec.kind, is_moved=True, data_bytes=data_bytes,
                    is_aged=options.aged or not spec.has_large_objects, has_large_objects=spec.has_large_objects,
                    shard_size=shard_size if shard_count > 1 else 0, seed=generator.getrandbits(63))
    command = ["volume", "create", volume.name, "--kind", spec.kind, "--size", shard_size * shard_count * is_disk]
    try:
        cluster.run_command(*command, "--shard-size", volume.shard_size)
    except BenchmarkError as error:
        if "cannot have shards" not in str(error):  # A file tree of release 0.4 stays whole.
            raise
        cluster.run_command(*command)
    create_access_keys(cluster, [volume])
    return volume


def create_huge_volumes(cluster: Cluster, generator: random.Random) -> list[Volume]:
    return [create_huge_volume(cluster, spec, generator) for spec in SPECS_BY_SHAPE.get(cluster.options.shape, [])]


def pin_shards(cluster: Cluster, volumes: list[Volume], rack_nodes: list[str]) -> None:
    """Moves one copy of each shard into the rack, owners and mirrors alternately. The other stays where it was."""
    moves: list[list[object]] = []
    for volume in volumes:
        for shard in cluster.scan_volumes()[volume.name]["shards"]:
            if count_copies(shard, rack_nodes) > 0:
                continue
            index = shard["index"]
            # The rack must not get a second member.
            destination = shard["witness"] if shard["witness"] in rack_nodes else rack_nodes[index % len(rack_nodes)]
            source = shard[("owner", "mirror")[index // len(rack_nodes) % 2]]
            moves.append(["move", volume.name, "--shard", index, "--from", source, "--to", destination])
    cluster.run_commands(moves)
