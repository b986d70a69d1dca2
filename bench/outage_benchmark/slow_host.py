"""One host becomes slow, or is slow when a drain chooses it as a destination."""

import concurrent.futures
import time

from drain_benchmark.cluster import Document, log_progress, record_exit_time
from drain_benchmark.link_meter import LinkMeter
from drain_benchmark.report import Interval, compute_ratio
from outage_benchmark.fleet import COPY_ROLES, DRAINED_RACK, FAILED_RACK, LoadedFleet, measure_interval, select_names
from outage_benchmark.slow_faults import inject_fault

REACTION_SECONDS = 10  # The target for naming and avoiding a slow host.
POLL_SECONDS = 0.25
DRAIN_LEAD_SECONDS = 1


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


def measure_baseline(fleet: LoadedFleet) -> tuple[Interval, float]:
    """Starts the load. Returns the measured interval, and the mean use of the links in it."""
    fleet.set_load(1)
    measure_interval(fleet.options.window / 3)  # The first requests open connections.
    pids = {fleet.cluster.get_link_name(node): node["pid"] for node in fleet.nodes.values()}
    link_meter = LinkMeter(list(pids.values()), fleet.options.link_rate or 0)
    return measure_interval(fleet.options.window), link_meter.measure_mean_use()


def compare_latencies(fleet: LoadedFleet, names: set[str], intervals: dict[str, Interval]) -> Document:
    """`p99_ratio` compares the last interval with the first."""
    summaries = [fleet.summarize_latencies(names, interval) for interval in intervals.values()]
    return {**dict(zip(intervals, summaries)), "p99_ratio": compute_ratio(summaries[-1]["p99"], summaries[0]["p99"])}


def run_slow_host(fleet: LoadedFleet) -> Document:
    options = fleet.options
    node_names = list(fleet.nodes) if options.slows_fleet else list_slow_nodes(fleet)
    expected_names = [] if options.slows_fleet or options.fault == "tenant" else node_names
    before, link_use = measure_baseline(fleet)
    affected_names = select_names(fleet.cluster.scan_volumes(), COPY_ROLES, node_names)
    if drain := Drain(fleet) if options.drain else None:
        time.sleep(DRAIN_LEAD_SECONDS)
    log_progress(f"Injecting the fault '{options.fault}'")
    with inject_fault(fleet, options.fault, node_names):
        watch = MarkWatch(fleet)
        reaction, after = watch.poll_for(REACTION_SECONDS), watch.poll_for(options.window)
        drain_report = drain.summarize_time(link_use) if drain else {}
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
    before, link_use = measure_baseline(fleet)
    cluster.run_command("node", "uncordon", *node_names)
    with inject_fault(fleet, "disk", node_names):
        watch, drain = MarkWatch(fleet), Drain(fleet)
        while not drain.end.done() and time.monotonic() < watch.start_time + fleet.options.timeout:
            watch.poll_for(POLL_SECONDS)
        drain_report = drain.summarize_time(link_use)
        remaining_count = watch.wait_until_empty(node_names, fleet.options.duration)
    fleet.stop_load()
    return {
        **watch.summarize_marks(node_names),
        "link_use": link_use,
        "copies_on_host": {"before": 0, "after": remaining_count},
        "latency_ms": compare_latencies(fleet, moved_names,
                                        {"before": before, "drain": (drain.start_time, drain.end.result())}),
        **drain_report,
    }
