"""The phases of one run."""

import collections
import concurrent.futures
import contextlib
import dataclasses
import json
import os
import random
import subprocess
import time

from drain_benchmark.cluster import (BenchmarkError, Cluster, Document, log_progress, open_cluster,
                                     raise_descriptor_limit, record_exit_time, wait_until)
from drain_benchmark.cpu_meter import CpuMeter
from drain_benchmark.existing_cluster import open_existing_cluster
from drain_benchmark.footprint import measure_footprint
from drain_benchmark.free_space import get_free_bytes, is_in_memory
from drain_benchmark.huge_volume import create_huge_volumes, pin_shards
from drain_benchmark.limits import Transfer, compute_holder_limit
from drain_benchmark.link_meter import LinkMeter
from drain_benchmark.options import Options
from drain_benchmark.phases import RoleChange, read_role_changes, summarize_phases
from drain_benchmark.population import (PEAK_LINK_FRACTION, assign_rates, assign_sizes, count_copies, create_volumes,
                                        index_shards)
from drain_benchmark.report import (Interval, compute_ratio, summarize_interruptions, summarize_latencies,
                                    summarize_values)
from drain_benchmark.storage import MemoryReservation, measure_disk_copy, measure_new_page_cost, mount_huge_pages
from drain_benchmark.tenants import ProbeRotation, Tenants, build_load_generator
from drain_benchmark.thread_meter import ThreadMeter
from drain_benchmark.uplinks import RackUplinks

RACK = "r0"
BULK_LINK_RATE = 100_000_000_000  # While the data is written and read back.
SLOW_HOST_FACTOR = 10
WARM_UP_SECONDS = 2.0
FAULT_ROOFLINE_FRACTION = 0.3  # When the faults are injected.
MIN_SPACE_FACTOR = 4  # Of --data-size.
RESERVATION_FACTOR = 1.3  # The new copies, the tenants' writes and the nodes' buffers.
DISK_SAMPLE_BYTES = 2 << 30
MAX_VIOLATION_COUNT = 20
BALANCE_QUIET_SECONDS = 8.0  # It notices growth within 6 s.


class DrainRun:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.options = options = cluster.options
        self.random = random.Random(options.seed)
        self.violations: list[str] = []
        self.killed_nodes: list[str] = []
        self.busy_cores: Document = {"available": len(os.sched_getaffinity(0))}
        nodes = {name: node for name, node in cluster.list_processes().items() if "rack" in node}
        racks = {name: node["rack"] for name, node in nodes.items()}
        self.links = {name: cluster.get_link_name(node) for name, node in nodes.items()}
        self.scan_seconds: list[float] = []
        self.rack_nodes = [name for name, rack in racks.items() if rack == RACK]
        self.other_nodes = [name for name, rack in racks.items() if rack != RACK]
        link_count = self.count_links(list(nodes))
        if not self.rack_nodes or self.count_links(self.rack_nodes) + self.count_links(self.other_nodes) != link_count:
            raise BenchmarkError(f"rack {RACK} has no node, or shares a host with another rack")
        load_generator = build_load_generator(options)
        self.link_pids = {self.links[name]: nodes[name]["pid"] for name in self.other_nodes if nodes[name]["pid"]}
        self.link_use: Document | None = None
        self.tenant_link_share = 0.0
        self.drain_cpu_seconds: dict[str, float] = {}
        self.thread_times: Document = {}
        self.uplinks = RackUplinks(list(nodes.values())) if options.oversubscription else None
        if options.link_rate is not None:
            self.set_link_rates(BULK_LINK_RATE)
        self.volumes = create_volumes(cluster, self.rack_nodes, len(nodes), self.random)
        self.huge_volumes = create_huge_volumes(cluster, self.random)
        self.volumes += self.huge_volumes
        self.tenant_iops = assign_rates(self.volumes, options, link_count, self.random)
        assign_sizes(self.volumes, options, self.count_links(self.other_nodes), self.random, self.huge_volumes)
        self.tenants = Tenants(cluster, load_generator, self.volumes)
        self.probes = ProbeRotation(options, self.tenants, self.volumes, link_count, self.random)

    def count_links(self, node_names: list[str]) -> int:
        return len({self.links[name] for name in node_names})

    def set_link_rates(self, bits_per_second: int) -> None:
        self.cluster.set_link_rates([name for name in self.links if name not in self.killed_nodes], bits_per_second)
        if self.uplinks and self.options.oversubscription:
            self.uplinks.set_rates(bits_per_second / self.options.oversubscription)

    def add_violation(self, message: str) -> None:
        if len(self.violations) < MAX_VIOLATION_COUNT:
            log_progress(f"FAILED: {message}")
            self.violations.append(message)

    def scan_shards(self) -> dict[str, Document]:
        start_time = time.monotonic()
        entries = index_shards(self.cluster.scan_volumes())
        self.scan_seconds.append(time.monotonic() - start_time)
        for name, entry in entries.items():
            if len(entry["authoritative"]) > 1:
                self.add_violation(f"{name} has the authoritative copies {entry['authoritative']}")
        return entries

    def list_remaining(self) -> set[str]:
        """A volume that the scan omits, or whose members it does not know, may still be in the rack."""
        entries = self.scan_shards()
        remaining = {entry["volume"] for entry in entries.values()
                     if entry["state"] == "unknown" or count_copies(entry, self.rack_nodes) > 0}
        return {volume.name for volume in self.volumes
                if volume.is_moved and (volume.name in remaining or volume.name not in entries)}

    def list_unhealthy(self) -> list[str]:
        """Lists the volumes that lack two complete copies and a witness on running nodes outside the rack."""
        entries = self.scan_shards()
        usable_nodes = set(self.other_nodes) - set(self.killed_nodes)

        def is_healthy(entry: Document) -> bool:
            copies = {entry["owner"], entry["mirror"]}
            members = copies | {entry["witness"]}
            return (entry["state"] == "attached" and entry["authoritative"] == [entry["owner"]]
                    and copies <= set(entry["complete_copies"]) and len(members & usable_nodes) == 3)

        unhealthy = {entry["volume"] for entry in entries.values() if not is_healthy(entry)}
        return [volume.name for volume in self.volumes if volume.name not in entries or volume.name in unhealthy]

    def describe_population(self, entries: list[Document]) -> Document:
        sizes = [entry["allocated_bytes"] for entry in entries for _ in range(count_copies(entry, self.rack_nodes))]
        huge_sizes = [entry["allocated_bytes"] for entry in entries for _ in range(count_copies(entry, self.rack_nodes))
                      if any(entry["volume"] == volume.name for volume in self.huge_volumes)]
        return {"nodes": len(self.links), "links": self.count_links(list(self.links)),
                "volumes": len(self.volumes), "further_shards": len(entries) - len(self.volumes),
                "nodes_in_rack": len(self.rack_nodes), "copies_in_rack": len(sizes),
                "witnesses_in_rack": sum(entry["witness"] in self.rack_nodes for entry in entries),
                "bytes_in_rack": sum(sizes), "largest_shard_bytes": max(sizes),
                "huge_volume_copies_in_rack": len(huge_sizes), "huge_volume_bytes_in_rack": sum(huge_sizes),
                "tenant_iops": round(self.tenant_iops, 1)}

    def find_largest_transfer_bytes(self, entries: list[Document]) -> int:
        """A volume counts up to its shard size, whether or not the product has split it."""
        moved_bytes: collections.Counter[str] = collections.Counter()
        for entry in entries:
            moved_bytes[entry["volume"]] += entry["allocated_bytes"] * count_copies(entry, self.rack_nodes)
        return max(min(moved_bytes[volume.name], volume.shard_size or moved_bytes[volume.name])
                   for volume in self.volumes)

    def compute_limits(self, population: Document, entries: list[Document]) -> dict[str, float | None]:
        """Returns the roofline, its two terms and the source limit. Precondition: the tenants are measured."""
        names = ("source_limit_seconds", "fleet_limit_seconds", "shard_limit_seconds", "roofline_seconds")
        if self.options.link_rate is None:
            return dict.fromkeys(names)
        link_seconds = population["bytes_in_rack"] * 8 / self.options.link_rate
        slow_link_loss = 1 - 1 / SLOW_HOST_FACTOR if "slow-host" in self.options.faults else 0
        source_limit = link_seconds / (self.count_links(self.rack_nodes) - slow_link_loss)
        terms = (link_seconds / self.count_links(self.other_nodes) / (1 - self.tenant_link_share),
                 self.find_largest_transfer_bytes(entries) * 8 / self.options.link_rate)
        return {name: round(seconds, 3) for name, seconds in zip(names, (source_limit, *terms, max(terms)))}

    def find_holder_limit(self, entries: list[Document]) -> float | None:
        if self.options.link_rate is None:
            return None
        rates = dict.fromkeys(self.links.values(), self.options.link_rate / 8)
        if "slow-host" in self.options.faults:
            rates[self.links[self.rack_nodes[0]]] /= SLOW_HOST_FACTOR
        transfers = [Transfer((self.links[entry["owner"]], self.links[entry["mirror"]]), entry["allocated_bytes"])
                     for entry in entries for _ in range(count_copies(entry, self.rack_nodes))]
        return round(compute_holder_limit(transfers, rates), 3)

    def measure_destination_limit(self, entries_before: list[Document], entries: dict[str, Document]) -> float | None:
        """Returns the seconds that the busiest link needs to receive the copies that the drain put behind it."""
        if self.options.link_rate is None:
            return None
        received_bytes: collections.Counter[str] = collections.Counter()
        for before in entries_before:
            after = entries.get(before["name"], before)
            for name in {after["owner"], after["mirror"]} - {before["owner"], before["mirror"], None}:
                received_bytes[self.links[name]] += before["allocated_bytes"]
        return round(max(received_bytes.values(), default=0) * 8 / self.options.link_rate, 3)

    def find_uplink_limit(self, moved_bytes: int) -> float | None:
        """A new copy is in another rack than both old ones, so each byte crosses the uplink of a rack that stays."""
        if not self.options.oversubscription or not self.options.link_rate:
            return None
        total_rate = self.count_links(self.other_nodes) * self.options.link_rate / self.options.oversubscription
        return round(moved_bytes * 8 / total_rate, 3)

    def wait_for_balance(self) -> Document:
        """Lets the orchestrator react to the growth, for which a real fleet has months. Returns what that changed."""
        entries = self.scan_shards()
        population = self.describe_population(list(entries.values()))
        holder_limit = self.find_holder_limit(list(entries.values()))
        start_time = change_time = time.monotonic()
        if self.options.link_rate is not None:
            log_progress("Waiting for the orchestrator's moves")
            while time.monotonic() < min(change_time + BALANCE_QUIET_SECONDS, start_time + self.options.timeout):
                time.sleep(self.options.scan_interval)
                previous, entries = entries, self.scan_shards()
                if any(entry["move"] or entry["generation"] != previous.get(name, entry)["generation"]
                       for name, entry in entries.items()):
                    change_time = time.monotonic()
        sent_bytes = sum(node.get("transfer_bytes_sent") or 0 for node in self.cluster.list_nodes().values())
        moved_names = {entry["volume"] for entry in entries.values() if count_copies(entry, self.rack_nodes) > 0}
        for volume in self.volumes:
            volume.is_moved = volume.name in moved_names
        return {"holder_limit_seconds_after_fill": holder_limit, "wait_seconds": round(change_time - start_time, 1),
                "bytes_sent_per_allocated_byte": compute_ratio(sent_bytes, population["bytes_in_rack"])}

    def start_link_meter(self) -> LinkMeter | None:
        link_rate, link_pids = self.options.link_rate, list(self.link_pids.values())
        return LinkMeter(link_pids, link_rate) if link_rate and link_pids else None

    def start_tenants(self) -> None:
        if self.options.load != "none":
            self.tenants.broadcast_command("start")
        self.probes.rotate_probes(self.list_remaining())
        time.sleep(WARM_UP_SECONDS)
        # Small files and objects limit the size of a request, so the peak rate is calibrated.
        if self.options.load == "peak" and (link_meter := self.start_link_meter()):
            time.sleep(self.options.before)
            rate_factor = PEAK_LINK_FRACTION / link_meter.measure_mean_use()
            self.tenants.broadcast_command("start", lambda _: {"rate_factor": rate_factor})

    def measure_before(self) -> tuple[Interval, list[float]]:
        """Throttles the links and starts the tenants. Returns the measured interval and the probes' longest gaps."""
        if self.options.link_rate is not None:
            self.set_link_rates(self.options.link_rate)
            if "slow-host" in self.options.faults:
                self.cluster.set_link_rates(self.rack_nodes[:1], self.options.link_rate // SLOW_HOST_FACTOR)
        self.start_tenants()
        link_meter = self.start_link_meter()
        meter = CpuMeter(self.cluster, self.tenants.list_pids())
        self.probes.measure_running()
        start_time = time.monotonic_ns()
        # The scans run in both phases, so that their cost is not attributed to the drain.
        while True:
            time.sleep(self.options.scan_interval)
            self.probes.rotate_probes(self.list_remaining())
            if time.monotonic_ns() - start_time >= self.options.before * 1e9:
                self.busy_cores["before"] = meter.measure_cores()
                self.tenant_link_share = link_meter.measure_mean_use() if link_meter else 0.0
                return (start_time, time.monotonic_ns()), self.probes.measure_running()

    def start_drain(self) -> subprocess.Popen[bytes]:
        return self.cluster.spawn_command("drain", "drain", "--rack", RACK)

    def inject_faults(self) -> list[subprocess.Popen[bytes]]:
        """Returns the further drain commands."""
        faults = self.options.faults
        drains = [self.start_drain(), self.start_drain()] if "duplicate-drain" in faults else []
        if "kill-node" in faults:
            self.killed_nodes = [self.random.choice(self.other_nodes)]
            log_progress(f"Killing {self.killed_nodes[0]}")
            self.cluster.kill_processes(self.killed_nodes)
        if "replace-orchestrator" in faults:
            log_progress("Replacing the orchestrator")
            self.cluster.kill_processes(["orchestrator"])
            self.cluster.run_command("cluster", "start", "orchestrator")
        return drains

    def drain_rack(self, roofline: float | None) -> Interval:
        """The drain lasts from the start of the first `fhv drain` to its exit."""
        meter = CpuMeter(self.cluster, self.tenants.list_pids())
        thread_meter = ThreadMeter(meter.groups["nodes"])
        link_meter = self.start_link_meter()
        start_time = time.monotonic_ns()
        drain = self.start_drain()
        exit_time = concurrent.futures.ThreadPoolExecutor(1).submit(record_exit_time, drain)
        concurrent.futures.wait([exit_time], FAULT_ROOFLINE_FRACTION * (roofline or 0))
        further_drains = self.inject_faults()
        while not concurrent.futures.wait([exit_time], self.options.scan_interval).done:
            remaining = self.list_remaining()
            self.probes.rotate_probes(remaining)
            log_progress(f"{len(remaining)} volumes have a copy in the rack")
            if time.monotonic_ns() - start_time > self.options.timeout * 1e9:
                raise BenchmarkError(f"the drain exceeded --timeout: {self.cluster.read_log_tail('drain')}")
        self.drain_cpu_seconds = meter.measure_seconds()
        self.busy_cores["during"] = meter.measure_cores()
        self.thread_times = thread_meter.measure_classes()
        self.link_use = link_meter.summarize_use(exit_time.result() / 1e9) if link_meter else None
        self.probes.rotate_probes(set())
        for process in (drain, *further_drains):
            if process.wait(self.options.timeout) != 0:
                raise BenchmarkError(f"drain exited with {process.returncode}: {self.cluster.read_log_tail('drain')}")
        return start_time, exit_time.result()

    def check_rack_empty(self, end_time: int) -> float | None:
        """After a node was killed, also waits for the repair, and returns how long after `end_time` that finished."""
        entries = self.scan_shards()
        for volume in self.volumes:
            if volume.name not in entries:
                self.add_violation(f"the drain ended, but a scan does not know the members of {volume.name}")
        for name, entry in entries.items():
            if entry["state"] == "unknown":
                self.add_violation(f"the drain ended, but a scan does not know the members of {name}")
            if {entry["owner"], entry["mirror"], entry["witness"]} & set(self.rack_nodes):
                self.add_violation(f"the drain ended while {name} had a member in the rack: {entry}")
        if self.killed_nodes:
            wait_until(lambda: not self.list_unhealthy(), self.options.timeout, self.options.scan_interval)
            return round((time.monotonic_ns() - end_time) / 1e9, 3)
        return None

    def erase_and_verify(self) -> None:
        """Reads everything back, and compares the two copies."""
        if self.options.link_rate is not None:
            self.set_link_rates(BULK_LINK_RATE)
        self.cluster.erase_nodes(self.rack_nodes)
        if unhealthy := self.list_unhealthy():
            self.add_violation(f"{len(unhealthy)} volumes, such as {unhealthy[0]}, are not healthy without the rack")
        for problem in self.tenants.verify_volumes():
            self.add_violation(problem)
        try:
            self.cluster.run_command("verify")
        except BenchmarkError as error:
            self.add_violation(str(error))

    def describe_costs(self, moved_bytes: int) -> Document:
        """The nodes' CPU time includes the tenants'. Their rate before the drain includes polling that then stops."""
        if self.options.cluster_directory:
            return {}
        costs = {"cpu_seconds_per_gib": compute_ratio(self.drain_cpu_seconds["nodes"], moved_bytes / 2**30)}
        if is_in_memory(self.cluster.root):
            return {**costs, "new_page_cpu_seconds_per_gib": measure_new_page_cost(self.cluster.root)}
        disk_rate = measure_disk_copy(self.cluster.root, min(moved_bytes, DISK_SAMPLE_BYTES), self.options.aged)
        return {**costs, "disk_limit_seconds": compute_ratio(moved_bytes / 2**20, disk_rate)}

    def describe_phases(self, during: Interval) -> Document:
        """Returns an empty document if the nodes' logs are on other machines."""
        changes: dict[str, list[RoleChange]] = collections.defaultdict(list)
        for name in self.other_nodes:
            if (path := self.cluster.log_directory / f"{name}.log").exists():
                changes[self.links[name]] += read_role_changes(path)
        start_time, end_time = (time.time() + (instant - time.monotonic_ns()) / 1e9 for instant in during)
        return summarize_phases(changes, start_time, end_time)

    def run_phases(self) -> Document:
        log_progress(f"Writing {sum(volume.data_bytes for volume in self.volumes) >> 20} MiB to "
                     f"{len(self.volumes)} volumes ({', '.join(self.options.kinds)})")
        # A move undoes the ageing of a disk, but the shards of a bucket exist only once it is filled.
        pin_shards(self.cluster, self.huge_volumes, self.rack_nodes)
        self.tenants.fill_volumes(self.options.snapshots)
        pin_shards(self.cluster, self.huge_volumes, self.rack_nodes)
        balance = self.wait_for_balance()
        entries = list(self.scan_shards().values())
        population = self.describe_population(entries)
        self.scan_seconds.clear()
        log_progress(f"Running the tenants for {self.options.before:g} s")
        reservation = MemoryReservation(self.cluster.root, int(RESERVATION_FACTOR * population["bytes_in_rack"]))
        before, gaps_before = self.measure_before()
        limits = self.compute_limits(population, entries)
        roofline = limits["roofline_seconds"]
        nodes_before = self.cluster.list_nodes()
        log_progress(f"Draining rack {RACK}: {population['copies_in_rack']} copies")
        scan_seconds = summarize_values(self.scan_seconds)
        with reservation.release_on_demand():
            during = self.drain_rack(roofline)
        footprint = measure_footprint(self.cluster)
        repair_seconds = self.check_rack_empty(during[1])
        samples = self.tenants.stop_load()
        (self.cluster.log_directory / "samples.json").write_text(json.dumps({"drain": during, "samples": samples}))
        nodes_after = self.cluster.list_nodes()
        entries_after = self.scan_shards()
        destination_limit = self.measure_destination_limit(entries, entries_after)
        log_progress("Erasing the rack and reading every byte back")
        self.erase_and_verify()

        def sum_increase(field: str) -> int:
            return sum(node[field] - nodes_before[name][field] for name, node in nodes_after.items()
                       if node.get(field) is not None and nodes_before[name].get(field) is not None)

        drain_seconds = round((during[1] - during[0]) / 1e9, 3)
        failover_count = sum_increase("failover_count")
        sent_bytes = sum_increase("transfer_bytes_sent")
        return {
            "parameters": json.loads(json.dumps(dataclasses.asdict(self.options), default=str)),
            "population": population,
            "automatic_balance": balance,
            "tenant_latency_ms": summarize_latencies(self.volumes, samples, before, during),
            "interruption_ms": {
                "method": f"longest gap between the acknowledgements of a 4 KiB writer that sends at most once per "
                          f"{self.options.probe_interval * 1e3:g} ms, on a seeded sample of the moved volumes, "
                          f"{self.probes.probe_count} at a time",
                **summarize_values(list(self.probes.gaps_ms.values())), "before": summarize_values(gaps_before)},
            "detach_to_attach_ms": summarize_interruptions(
                [entry for entry in entries if count_copies(entry, self.rack_nodes) > 0], entries_after),
            "tenant_errors": self.tenants.get_total("error_count"),
            "wrong_blocks": self.tenants.get_total("wrong_block_count"),
            "verified_bytes": self.tenants.get_total("verified_bytes"),
            "failovers": failover_count,
            "false_failovers": None if self.killed_nodes else failover_count,
            "repair_seconds_after_drain": repair_seconds,
            "bytes_sent_per_allocated_byte": compute_ratio(sent_bytes, population["bytes_in_rack"]),
            "scan_seconds": scan_seconds,
            "per_node": footprint,
            "busy_cores": self.busy_cores,
            "phases": self.describe_phases(during),
            "node_threads": self.thread_times,
            "steal_seconds": round(self.drain_cpu_seconds["stolen"], 2),
            **self.describe_costs(population["bytes_in_rack"]),
            "tenant_link_share": self.tenant_link_share,
            "link_utilization": self.link_use,
            "violations": self.violations,
            "uplink_limit_seconds": self.find_uplink_limit(population["bytes_in_rack"]),
            "holder_limit_seconds": self.find_holder_limit(entries),
            "destination_limit_seconds": destination_limit,
            **limits,
            "drain_seconds": drain_seconds,
            "drain_ratio": compute_ratio(drain_seconds, roofline),
        }


def open_benchmark_cluster(options: Options) -> contextlib.AbstractContextManager[Cluster]:
    if options.cluster_directory:
        return open_existing_cluster(options, options.cluster_directory, options.hook)
    free_bytes = get_free_bytes(options.directory)
    if free_bytes < MIN_SPACE_FACTOR * options.data_size:
        raise BenchmarkError(f"--data-size {options.data_size} needs {MIN_SPACE_FACTOR} times as many bytes, "
                             f"but {options.directory} has {free_bytes} free")
    log_progress(f"Starting {options.nodes} nodes in {options.racks} racks")
    # The rate at creation fixes the links' segmentation offload size, so it must be the one that is measured.
    return open_cluster(options, options.link_rate)


def run_benchmark(options: Options) -> Document:
    raise_descriptor_limit()
    with (mount_huge_pages(options.directory) as directory,
          open_benchmark_cluster(dataclasses.replace(options, directory=directory)) as cluster):
        log_progress("Creating the volumes")
        return DrainRun(cluster).run_phases()
