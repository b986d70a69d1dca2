"""The volumes: their placement by the product, their sizes and their tenants' rates."""

import dataclasses
import math
import random
import statistics

from drain_benchmark.cluster import Cluster, Document, LocalCluster
from drain_benchmark.options import ClusterOptions, Options

KIND_WEIGHTS = {"block": 6, "file": 1, "bucket": 1}
DISK_SIZE = 40 << 30  # The median disk of the published traces.
DEFAULT_SHARD_SIZE = 64 << 30
MAX_WHOLE_DISK_SIZE = 2 * DEFAULT_SHARD_SIZE
# A tenant's requests never overlap, so a busy volume needs enough data for them not to wait for each other.
MIN_DATA_BYTES = 256 << 10
MIN_DATA_BYTES_PER_IOPS = 64 << 10
SIZE_SIGMA = 1.5
RATE_SIGMA = 2.16  # A log-normal in which a tenth of the volumes get 81% of the requests.
MEAN_REQUEST_BYTES = 32 << 10
LOAD_FRACTION = 0.02  # 40,000 disks with 12 requests of 32 KB a second, over 600 links of 10 Gbit/s.
PEAK_LINK_FRACTION = 0.5
RECEIVED_BYTES_PER_REQUEST_BYTE = 1.5  # Three quarters are writes, which two copies receive.
UNTHROTTLED_IOPS_PER_NODE = 100
BURSTING_FRACTION = 0.2
BURST_FACTOR = 100
MAX_TENANT_LINK_FRACTION = 0.2  # Beyond this, a tenant would measure its own queue.
HOT_VOLUME_LINK_FRACTION = 0.8  # Three quarters of this are writes.
SNAPSHOT_CHANGE_FRACTION = 0.1  # Of a volume, after each snapshot.
LARGEST_VOLUME_FACTORS = {"fleet-bound": 0.8, "largest-volume-bound": 2.0}  # Of the data per destination link.


@dataclasses.dataclass
class Volume:
    name: str
    kind: str
    is_moved: bool  # It has a copy in the rack.
    data_bytes: int = 0
    is_aged: bool = False
    has_large_objects: bool = False
    shard_size: int = DEFAULT_SHARD_SIZE  # 0 for a volume that is kept whole.
    seed: int = 0
    mean_iops: float = 0
    burst_iops: float = 0
    access_key: str = ""
    secret_key: str = ""


def count_copies(entry: Document, rack_nodes: list[str]) -> int:
    return sum(entry[role] in rack_nodes for role in ("owner", "mirror"))


def index_shards(volumes: dict[str, Document]) -> dict[str, Document]:
    """Maps NAME to each root, and NAME#INDEX to each further shard. Their "name" is that key, and "volume" is NAME.

    Release 0.2 reports no shards, since each volume is whole.
    """
    shards = {}
    for name, volume in volumes.items():
        for index, shard in enumerate(volume.get("shards", [volume])):
            key = f"{name}#{shard['index']}" if index else name
            shards[key] = {**shard, "name": key, "volume": name}
    return shards


def create_access_keys(cluster: LocalCluster[ClusterOptions], volumes: list[Volume]) -> None:
    buckets = [volume for volume in volumes if volume.kind == "bucket"]
    keys = cluster.run_commands([["key", "create", "--volume", bucket.name] for bucket in buckets])
    for bucket, key in zip(buckets, keys):
        bucket.access_key, bucket.secret_key = key["access_key"], key["secret_key"]


def create_volumes(cluster: Cluster, rack_nodes: list[str], node_count: int, generator: random.Random) -> list[Volume]:
    """Creates volumes wherever `volume create` places them, until the rack holds the requested number of copies."""
    options = cluster.options
    kinds = [kind for kind in options.kinds for _ in range(KIND_WEIGHTS[kind])]
    # The size is fixed before the data is assigned, so every disk must be able to hold the largest share.
    sizes = {"block": max(DISK_SIZE, min(4 * options.data_size >> 20 << 20, MAX_WHOLE_DISK_SIZE))}
    entries: dict[str, Document] = {}
    while (missing_count := options.copies - sum(count_copies(entry, rack_nodes) for entry in entries.values())) > 0:
        batch_size = math.ceil(missing_count * node_count / len(rack_nodes) / 2)
        batch_kinds = [kinds[index % len(kinds)] for index in range(len(entries), len(entries) + batch_size)]
        generator.shuffle(batch_kinds)
        lines = [{"name": f"volume-{index:06}", "kind": kind, "size": sizes.get(kind, 0)}
                 for index, kind in enumerate(batch_kinds, len(entries))]
        cluster.create_volumes(lines)
        entries = cluster.scan_volumes()

    volumes = [Volume(name, entry["kind"], count_copies(entry, rack_nodes) > 0, is_aged=options.aged,
                      seed=generator.getrandbits(63))
               for name, entry in sorted(entries.items())]
    create_access_keys(cluster, volumes)
    return volumes


def draw_shares(count: int, sigma: float, total: float, limit: float, generator: random.Random) -> list[float]:
    """Returns log-normal values in random order, scaled to add up to `total`, none above `limit` if that is possible.

    Each value comes from its own quantile interval, so that the tail is equally heavy for every seed.
    """
    normal = statistics.NormalDist(sigma=sigma)
    weights = [math.exp(normal.inv_cdf((index + generator.uniform(0.1, 0.9)) / count)) for index in range(count)]
    remaining_weight = sum(weights)
    shares = []
    for remaining_count in range(count, 0, -1):
        weight = weights[remaining_count - 1]
        shares.append(min(max(limit, total / remaining_count), total * weight / remaining_weight))
        total -= shares[-1]
        remaining_weight -= weight
    generator.shuffle(shares)
    return shares


def assign_sizes(volumes: list[Volume], options: Options, destination_count: int, generator: random.Random,
                 huge_volumes: list[Volume]) -> None:
    """Volumes with no copy in the rack get the minimum. The rates and the huge volumes' sizes must be assigned."""
    others = [volume for volume in volumes if volume not in huge_volumes]
    for volume in others:
        peak_iops = volume.mean_iops + volume.burst_iops / 4
        volume.data_bytes = MIN_DATA_BYTES + int(MIN_DATA_BYTES_PER_IOPS * peak_iops)
    total = max(0, options.data_size - sum(volume.data_bytes for volume in volumes if volume.is_moved))
    moved = [volume for volume in others if volume.is_moved]
    generator.shuffle(moved)
    factor = LARGEST_VOLUME_FACTORS["fleet-bound" if huge_volumes else options.shape]
    largest = min(total, factor * total / destination_count)
    shares = [largest, *draw_shares(len(moved) - 1, SIZE_SIGMA, total - largest, largest, generator)]
    for volume, share in zip(moved, shares):
        version_count = 1 if volume.kind == "bucket" else 1 + SNAPSHOT_CHANGE_FRACTION * options.snapshots
        volume.data_bytes += int(share / version_count)


def assign_rates(volumes: list[Volume], options: Options, link_count: int, generator: random.Random) -> float:
    """Returns the total request rate. Moved and unmoved volumes get the same mean."""
    link_iops = options.link_rate / 8 / MEAN_REQUEST_BYTES if options.link_rate else math.inf
    load_fraction = PEAK_LINK_FRACTION / RECEIVED_BYTES_PER_REQUEST_BYTE if options.load == "peak" else LOAD_FRACTION
    total_iops = options.tenant_iops or link_count * (load_fraction * link_iops if options.link_rate
                                                      else UNTHROTTLED_IOPS_PER_NODE)
    limit = min(total_iops, MAX_TENANT_LINK_FRACTION * link_iops)
    for is_moved in (True, False):
        group = [volume for volume in volumes if volume.is_moved == is_moved]
        rates = draw_shares(len(group), RATE_SIGMA, total_iops * len(group) / len(volumes), limit, generator)
        for volume, rate in zip(group, rates):
            volume.mean_iops = rate
            volume.burst_iops = min(limit, BURST_FACTOR * rate) if generator.random() < BURSTING_FRACTION else 0
    if "hot-volume" in options.faults:
        hot_volume = generator.choice([volume for volume in volumes if volume.is_moved and volume.kind == "block"])
        total_iops += HOT_VOLUME_LINK_FRACTION * link_iops - hot_volume.mean_iops
        hot_volume.mean_iops, hot_volume.burst_iops = HOT_VOLUME_LINK_FRACTION * link_iops, 0
    return total_iops
