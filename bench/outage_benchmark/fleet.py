"""A cluster whose volumes are all filled and open, and the checks that end every scenario."""

import random
import time
from collections.abc import Collection

from drain_benchmark.cluster import Document, LocalCluster, log_progress
from drain_benchmark.link_meter import LinkMeter
from drain_benchmark.population import (DISK_SIZE, KIND_WEIGHTS, MAX_TENANT_LINK_FRACTION, MEAN_REQUEST_BYTES,
                                        MIN_DATA_BYTES, MIN_DATA_BYTES_PER_IOPS, RATE_SIGMA, SIZE_SIGMA, Volume,
                                        create_access_keys, draw_shares)
from drain_benchmark.report import Interval, compute_ratio, summarize_values
from drain_benchmark.run import BALANCE_QUIET_SECONDS
from drain_benchmark.tenants import Tenants, build_load_generator
from outage_benchmark.options import HOST_SCENARIOS, Options

DRAINED_RACK, FAILED_RACK = "r0", "r1"
COPY_ROLES = ("owner", "mirror")
ROLES = (*COPY_ROLES, "witness")
BULK_LINK_RATE = 100_000_000_000  # While the data is written and read back.
# With thousands of volumes, several of the busiest share a host, and would otherwise saturate its link.
BUSY_TENANTS_PER_LINK = 4


def measure_interval(seconds: float) -> Interval:
    start_time = time.monotonic_ns()
    time.sleep(seconds)
    return start_time, time.monotonic_ns()


def select_names(entries: dict[str, Document], roles: Collection[str], node_names: Collection[str]) -> set[str]:
    """Returns the volumes that have one of `roles` on one of the nodes."""
    return {name for name, entry in entries.items() if any(entry[role] in node_names for role in roles)}


def is_balancer_move(history_entry: Document) -> bool:
    return (history_entry["cause"], history_entry["initiator"]) in {("move", "sender balance"),
                                                                    ("witness_change", "witness balance")}


class LoadedFleet:
    def __init__(self, cluster: LocalCluster[Options]) -> None:
        self.cluster = cluster
        self.options = cluster.options
        self.violations: list[str] = []
        self.samples: dict[str, list[list[int]]] = {}
        self.nodes = {name: node for name, node in cluster.list_processes().items() if "rack" in node}
        self.remove_link_limits()
        log_progress(f"Creating {self.options.volumes} volumes")
        self.volumes = self.create_volumes()
        self.names = {volume.name for volume in self.volumes}
        log_progress("Opening and filling them")
        self.tenants = Tenants(cluster, build_load_generator(self.options), self.volumes)
        self.tenants.fill_volumes()
        needs_balance = self.options.scenario in HOST_SCENARIOS and self.options.link_rate is not None
        self.balance = self.wait_for_balance() if needs_balance else None
        self.set_link_rates(self.options.link_rate or 0)

    def wait_for_balance(self) -> Document:
        """Lets the orchestrator react to the growth, for which a real fleet has months. Returns what that cost."""
        start_time = change_time = time.monotonic()
        entries = self.cluster.scan_volumes()
        while time.monotonic() < min(change_time + BALANCE_QUIET_SECONDS, start_time + self.options.timeout):
            time.sleep(1)
            previous, entries = entries, self.cluster.scan_volumes()
            if any(entry["move"] or entry["generation"] != previous.get(name, entry)["generation"]
                   for name, entry in entries.items()):
                change_time = time.monotonic()
        nodes = self.cluster.list_nodes().values()
        return {"seconds": round(change_time - start_time),
                "moved_fraction": compute_ratio(sum(node["transfer_bytes_sent"] for node in nodes),
                                                sum(node["allocated_bytes"] for node in nodes))}

    def list_rack_nodes(self, rack: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node["rack"] == rack]

    def set_link_rates(self, bits_per_second: int) -> None:
        if self.options.link_rate is not None:
            link_nodes = {self.cluster.get_link_name(node): name for name, node in self.nodes.items()}
            self.cluster.throttle_links(list(link_nodes.values()), bits_per_second)

    def remove_link_limits(self) -> None:
        self.set_link_rates(BULK_LINK_RATE)

    def create_volumes(self) -> list[Volume]:
        options, generator = self.options, random.Random(self.options.seed)
        kinds = generator.choices(options.kinds, [KIND_WEIGHTS[kind] for kind in options.kinds], k=options.volumes)
        self.cluster.create_volumes([
            {"name": f"volume-{index:06}", "kind": kind, "size": DISK_SIZE if kind == "block" else 0}
            for index, kind in enumerate(kinds)])
        entries = self.cluster.scan_volumes()
        moved_names = select_names(entries, COPY_ROLES, self.list_rack_nodes(DRAINED_RACK))
        link_iops = (options.link_rate or BULK_LINK_RATE) / 8 / MEAN_REQUEST_BYTES
        rates = draw_shares(len(entries), RATE_SIGMA, options.tenant_iops,
                            MAX_TENANT_LINK_FRACTION * link_iops / BUSY_TENANTS_PER_LINK, generator)
        is_uniform = options.scenario in HOST_SCENARIOS
        filled_names = sorted(entries if is_uniform else moved_names)
        max_bytes = options.data_size / options.nodes / (options.racks if is_uniform else 1)
        sizes = draw_shares(len(filled_names), SIZE_SIGMA, options.data_size, max_bytes, generator)
        extra_bytes = dict(zip(filled_names, sizes))
        volumes = [Volume(name, entry["kind"], name in moved_names, seed=generator.getrandbits(63), mean_iops=rate,
                          data_bytes=int(MIN_DATA_BYTES + MIN_DATA_BYTES_PER_IOPS * rate + extra_bytes.get(name, 0)))
                   for (name, entry), rate in zip(sorted(entries.items()), rates)]
        create_access_keys(self.cluster, volumes)
        return volumes

    def set_load(self, rate_factor: float) -> None:
        """Starts or changes the arrivals, at `rate_factor` times --tenant-iops."""
        self.tenants.broadcast_command("start", lambda _: {"rate_factor": rate_factor})

    def measure_baseline(self) -> tuple[Interval, float]:
        """Starts the load. Returns the measured interval, and the mean use of the links in it, if they are limited."""
        self.set_load(1)
        if self.options.link_rate is None:
            return measure_interval(self.options.window), 0
        measure_interval(self.options.window / 3)  # The first requests open connections.
        pids = {self.cluster.get_link_name(node): node["pid"] for node in self.nodes.values()}
        link_meter = LinkMeter(list(pids.values()), self.options.link_rate)
        return measure_interval(self.options.window), link_meter.measure_mean_use()

    def stop_load(self) -> None:
        """Waits for the requests in progress."""
        self.samples = self.tenants.stop_load()

    def list_requests(self, names: Collection[str]) -> list[Interval]:
        """Returns the intended start and the end of each request. Precondition: stop_load has returned."""
        return [(start, start + latency) for name in names for start, _, latency in self.samples.get(name, [])]

    def summarize_latencies(self, names: Collection[str], interval: Interval) -> Document:
        """Returns milliseconds, of the requests that were due within `interval`."""
        return summarize_values([(end - start) / 1e6 for start, end in self.list_requests(names)
                                 if interval[0] <= start < interval[1]])

    def count_generation_changes(self, entries_before: dict[str, Document], names: Collection[str]) -> int:
        """A volume that the scan misses counts as changed. One that only the automatic balancer has moved does not."""
        entries = self.cluster.scan_volumes()

        def has_changed(name: str) -> bool:
            initial_generation, generation = entries_before[name]["generation"], entries.get(name, {}).get("generation")
            if generation == initial_generation:
                return False
            history = self.cluster.run_command("volume", "history", name)["history"] if generation else []
            balancer_count = sum(is_balancer_move(entry) for entry in history
                                 if entry["generation"] > initial_generation)
            return bool(generation != initial_generation + balancer_count)

        return sum(map(has_changed, names))

    def read_back(self) -> None:
        log_progress("Reading every byte back")
        self.remove_link_limits()
        self.violations += self.tenants.verify_volumes()
