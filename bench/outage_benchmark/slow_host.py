"""One host becomes slow, or is slow when a drain chooses it as a destination."""

import concurrent.futures
import time

from drain_benchmark.cluster import Document, log_progress, record_exit_time
from drain_benchmark.report import Interval, compute_ratio
from outage_benchmark.fleet import COPY_ROLES, DRAINED_RACK, FAILED_RACK, LoadedFleet, measure_interval, select_names
from outage_benchmark.slow_faults import BUSY_VOLUME_NAME, inject_fault, run_busy_tenant

REACTION_SECONDS = 10  # The target for naming and avoiding a slow host.
POLL_SECONDS = 0.25
DRAIN_LEAD_SECONDS = 1
MOVED_VOLUME_BYTES, MOVED_VOLUME_IOPS = 512 << 20, 500


class Drain:
    def __init__(self, fleet: LoadedFleet) -> None:
        log_progress(f"Draining rack {DRAINED_RACK}")
        self.fleet = fleet
        nodes = fleet.cluster.list_nodes()
        self.byte_count: int = sum(nodes[name]["allocated_bytes"] for name in fleet.list_rack_nodes(DRAINED_RACK))
        self.start_time = time.monotonic_ns()
        self.process = fleet.cluster.spawn_command("drain", "drain", "--rack", DRAINED_RACK)
        self.end = concurrent.futures.ThreadPoolExecutor(1).submit(record_exit_time, self.process)

    def wait_for_end(self) -> Interval:
        end_time = self.end.result(self.fleet.options.timeout)
        if self.process.returncode != 0:
            self.fleet.violations.append(f"the drain failed: {self.fleet.cluster.read_log_tail('drain')}")
        return self.start_time, end_time

    def summarize_time(self, link_use: float) -> Document:
        """The roofline is for the links outside the rack, without the slow host's and the tenants' `link_use`."""
        start_time, end_time = self.wait_for_end()
        fleet = self.fleet
        links = {fleet.cluster.get_link_name(node) for node in fleet.nodes.values() if node["rack"] != DRAINED_RACK}
        free_rate = (len(links) - 1) * (fleet.options.link_rate or 0) / 8 * (1 - link_use)
        return {"drain_seconds": round((end_time - start_time) / 1e9, 1),
                "roofline_seconds": round(self.byte_count / free_rate, 1)}


class MarkWatch:
    """Records when `fhv node list` first shows each node as slow."""

    def __init__(self, fleet: LoadedFleet) -> None:
        self.fleet = fleet
        self.start_time = time.monotonic()
        self.marks: dict[str, tuple[float, str]] = {}

    def poll_for(self, seconds: float) -> Interval:
        start_time = time.monotonic_ns()
        end_time = start_time + round(seconds * 1e9)
        while time.monotonic_ns() < end_time:
            for name, node in self.fleet.cluster.list_nodes().items():
                if node.get("is_slow"):
                    self.marks.setdefault(name, (round(time.monotonic() - self.start_time, 1), node["slow_cause"]))
            time.sleep(POLL_SECONDS)
        return start_time, end_time

    def wait_until_empty(self, node_names: list[str], timeout: float) -> int:
        """Returns the number of volumes that still have a copy on the nodes."""
        deadline = time.monotonic() + timeout
        while True:
            count = len(select_names(self.fleet.cluster.scan_volumes(), COPY_ROLES, node_names))
            self.poll_for(POLL_SECONDS)
            if count == 0 or time.monotonic() >= deadline:
                return count

    def summarize_marks(self, expected_names: list[str]) -> Document:
        is_complete = expected_names and self.marks.keys() >= set(expected_names)
        return {"detection_seconds": max(self.marks[name][0] for name in expected_names) if is_complete else None,
                "causes": sorted({cause for _, cause in self.marks.values()}),
                "wrongly_marked_nodes": sorted(self.marks.keys() - set(expected_names))}


def list_slow_nodes(fleet: LoadedFleet) -> list[str]:
    """Returns the nodes of one host of FAILED_RACK."""
    link_name = fleet.cluster.get_link_name(fleet.nodes[fleet.list_rack_nodes(FAILED_RACK)[0]])
    return [name for name, node in fleet.nodes.items() if fleet.cluster.get_link_name(node) == link_name]


def compare_latencies(fleet: LoadedFleet, names: set[str], intervals: dict[str, Interval]) -> Document:
    """`p99_ratio` compares the last interval with the first."""
    summaries = [fleet.summarize_latencies(names, interval) for interval in intervals.values()]
    return {**dict(zip(intervals, summaries)), "p99_ratio": compute_ratio(summaries[-1]["p99"], summaries[0]["p99"])}


def run_slow_host(fleet: LoadedFleet) -> Document:
    options = fleet.options
    node_names = list(fleet.nodes) if options.slows_fleet else list_slow_nodes(fleet)
    expected_names = [] if options.slows_fleet or options.fault == "tenant" else node_names
    before, link_use = fleet.measure_baseline()
    affected_names = select_names(fleet.cluster.scan_volumes(), COPY_ROLES, node_names)
    if drain := Drain(fleet) if options.drain else None:
        time.sleep(DRAIN_LEAD_SECONDS)
    log_progress(f"Injecting the fault '{options.fault}'")
    with inject_fault(fleet, options.fault, node_names):
        watch = MarkWatch(fleet)
        reaction, after = watch.poll_for(REACTION_SECONDS), watch.poll_for(options.window)
        drain_report = drain.summarize_time(link_use) if drain else {}
        if options.fault == "cpu":
            fleet.tenants.broadcast_command("request")  # An idle volume stays on such a host until its next request.
        remaining_count = watch.wait_until_empty(node_names, options.duration if expected_names else 0)
    fleet.stop_load()
    return {
        **watch.summarize_marks(expected_names),
        "link_use": link_use,
        "copies_on_host": {"before": len(affected_names), "after": remaining_count},
        "latency_ms": compare_latencies(fleet, affected_names,
                                        {"before": before, "reaction": reaction, "after": after}),
        **drain_report,
    }


def run_slow_destination(fleet: LoadedFleet) -> Document:
    """The host is empty and idle, so nothing reveals its slow disks before the drain sends data there."""
    cluster, node_names = fleet.cluster, list_slow_nodes(fleet)
    cluster.run_command("drain", *(word for name in node_names for word in ("--node", name)))
    moved_names = select_names(cluster.scan_volumes(), COPY_ROLES, fleet.list_rack_nodes(DRAINED_RACK))
    before, link_use = fleet.measure_baseline()
    cluster.run_command("node", "uncordon", *node_names)
    with inject_fault(fleet, "disk", node_names):
        watch, drain = MarkWatch(fleet), Drain(fleet)
        seeded_names: set[str] = set()
        handed_names: set[str] = set()
        while not drain.end.done() and time.monotonic() < watch.start_time + fleet.options.timeout:
            entries = cluster.scan_volumes()
            seeded_names |= {name for name, entry in entries.items() if (entry["move"] or {}).get("to") in node_names}
            handed_names |= select_names(entries, COPY_ROLES, node_names)
            watch.poll_for(POLL_SECONDS)
        drain_report = drain.summarize_time(link_use)
        remaining_count = watch.wait_until_empty(node_names, fleet.options.duration)
    fleet.stop_load()
    intervals = {"before": before, "drain": (drain.start_time, drain.end.result())}
    return {
        **watch.summarize_marks(node_names),
        "link_use": link_use,
        "copies_on_host": {"seeded": len(seeded_names), "handed_off": len(handed_names), "after": remaining_count},
        "latency_ms": compare_latencies(fleet, moved_names, intervals),
        "slow_destination_latency_ms": compare_latencies(fleet, seeded_names | handed_names, intervals),
        "other_destination_latency_ms": compare_latencies(fleet, moved_names - seeded_names - handed_names, intervals),
        **drain_report,
    }


def run_slow_move(fleet: LoadedFleet) -> Document:
    """An operator moves one busy disk to an empty host with slow disks. A mark of that host aborts the move."""
    cluster, node_names = fleet.cluster, list_slow_nodes(fleet)
    cluster.run_command("drain", *(word for name in node_names for word in ("--node", name)))
    owner_name = fleet.list_rack_nodes(DRAINED_RACK)[0]
    mirror_name = next(name for name, node in fleet.nodes.items() if node["rack"] not in (DRAINED_RACK, FAILED_RACK))
    with run_busy_tenant(fleet, {"owner": owner_name, "mirror": mirror_name}, MOVED_VOLUME_IOPS, MOVED_VOLUME_BYTES):
        cluster.run_command("node", "uncordon", *node_names)
        measure_interval(fleet.options.window / 3)
        before = measure_interval(fleet.options.window)
        with inject_fault(fleet, "disk", node_names):
            move = cluster.spawn_command("move", "move", BUSY_VOLUME_NAME, "--to", node_names[0])
            exit_status = move.wait(fleet.options.timeout)
            during = before[1], time.monotonic_ns()
    return {"move_seconds": round((during[1] - during[0]) / 1e9, 1), "is_move_done": exit_status == 0,
            "latency_ms": compare_latencies(fleet, {BUSY_VOLUME_NAME}, {"before": before, "move": during})}
