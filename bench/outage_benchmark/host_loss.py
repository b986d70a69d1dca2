"""One host fails, for good or for a reboot, and its copies are rebuilt."""

import concurrent.futures
import os
import shutil
import signal
import socket
import time

from drain_benchmark.cluster import Document, log_progress, record_exit_time, wait_until
from outage_benchmark.fleet import COPY_ROLES, DRAINED_RACK, FAILED_RACK, ROLES, LoadedFleet, select_names
from outage_benchmark.repair_timeline import RepairTimeline

SCAN_INTERVAL = 0.25
DRAIN_FRACTION_AT_FAULT = 0.3  # Of the drain's roofline.


class FailingHost:
    """The first host of FAILED_RACK."""

    def __init__(self, fleet: LoadedFleet) -> None:
        self.fleet, self.cluster = fleet, fleet.cluster
        self.links = {name: self.cluster.get_link_name(node) for name, node in fleet.nodes.items()}
        link = self.links[fleet.list_rack_nodes(FAILED_RACK)[0]]
        self.node_names = [name for name in fleet.nodes if self.links[name] == link and fleet.options.missing_hosts]
        self.entries = self.cluster.scan_volumes()
        # A scan would wait for a frozen node, so the observer's inventory lists a port that refuses connections.
        self.closed_sockets = {name: socket.socket() for name in self.node_names}
        self.observer_directory = self.cluster.root / "observer"
        self.observer_directory.mkdir()
        for path in filter(os.path.isfile, (self.cluster.root / "cluster").iterdir()):
            shutil.copy(path, self.observer_directory)
        inventory = self.observer_directory / "cluster.toml"
        for name, closed_socket in self.closed_sockets.items():
            closed_socket.bind(("127.0.0.1", 0))
            inventory.write_text(inventory.read_text().replace(fleet.nodes[name]["address"],
                                                               f"127.0.0.1:{closed_socket.getsockname()[1]}"))

    def count_copy_bytes(self, node_names: list[str]) -> int:
        return sum(entry["allocated_bytes"] for entry in self.entries.values() for role in COPY_ROLES
                   if entry[role] in node_names)

    def compute_roofline(self, byte_count: int, excluded_nodes: list[str]) -> float | None:
        """Returns the seconds in which the links of the other nodes receive `byte_count`, if they are throttled."""
        link_count = len({link for name, link in self.links.items() if name not in excluded_nodes})
        link_rate = self.fleet.options.link_rate
        return round(8 * byte_count / link_rate / link_count, 2) if link_rate else None

    def compute_largest_volume_limit(self) -> float | None:
        """Returns the seconds in which one link carries the host's largest copy. No volume here has shards."""
        byte_count = max(entry["allocated_bytes"] for entry in self.entries.values() for role in COPY_ROLES
                         if entry[role] in self.node_names)
        link_rate = self.fleet.options.link_rate
        return round(8 * byte_count / link_rate, 2) if link_rate else None

    def compute_link_limit(self, is_sender: bool) -> float | None:
        """Returns the seconds in which the busiest host sends its surviving copies, or receives them as a witness."""
        link_bytes = dict.fromkeys(self.links.values(), 0)
        for entry in self.entries.values():
            for role, other_role in (COPY_ROLES, COPY_ROLES[::-1]):
                if entry[role] in self.node_names:
                    link_bytes[self.links[entry[other_role if is_sender else "witness"]]] += entry["allocated_bytes"]
        link_rate = self.fleet.options.link_rate
        return round(8 * max(link_bytes.values()) / link_rate, 2) if link_rate else None

    def start_outage(self) -> RepairTimeline:
        log_progress(f"Stopping {', '.join(self.node_names)}")
        for name in self.node_names:
            os.kill(self.fleet.nodes[name]["pid"], signal.SIGKILL if self.fleet.options.crash else signal.SIGSTOP)
        return RepairTimeline(self.fleet, self.node_names)

    def scan_volumes(self) -> list[Document]:
        return list(self.cluster.run_command("scan", "--cluster", self.observer_directory)["volumes"])

    def count_exposed_volumes(self, timeline: RepairTimeline) -> int:
        """Counts those without complete copies in two racks outside this host."""
        timeline.record_scan(entries := self.scan_volumes())
        return sum(len({self.fleet.nodes[name]["rack"] for name in entry["complete_copies"]}) < 2 for entry in entries)

    def wait_for_repair(self, timeline: RepairTimeline) -> float:
        if not wait_until(lambda: self.count_exposed_volumes(timeline) == 0, self.fleet.options.timeout, SCAN_INTERVAL):
            self.fleet.violations.append(f"{self.count_exposed_volumes(timeline)} volumes lack copies in two racks")
        return round(time.monotonic() - timeline.start_time, 1)

    def compare_copies(self) -> None:
        """The final read-back reaches only the owners, and the rebuilt copies are mirrors."""
        self.fleet.stop_load()
        self.fleet.remove_link_limits()
        if names := sorted(select_names(self.entries, COPY_ROLES, self.node_names)):
            self.cluster.run_command("verify", *names)


def run_host_loss(fleet: LoadedFleet) -> Document:
    host = FailingHost(fleet)
    before, _ = fleet.measure_baseline()
    host.entries = fleet.cluster.scan_volumes()
    repair_seconds = host.wait_for_repair(timeline := host.start_outage())
    during = before[1], time.monotonic_ns()
    phases = timeline.summarize_phases()
    fleet.cluster.erase_nodes(host.node_names)
    host.compare_copies()
    lost_bytes = host.count_copy_bytes(host.node_names)
    unrelated_names = fleet.names - select_names(host.entries, ROLES, host.node_names)
    return {"repair_seconds": repair_seconds, "lost_bytes": lost_bytes,
            "roofline_seconds": host.compute_roofline(lost_bytes, host.node_names),
            "largest_volume_seconds": host.compute_largest_volume_limit(),
            "sender_limit_seconds": host.compute_link_limit(is_sender=True),
            "receiver_limit_seconds": host.compute_link_limit(is_sender=False),
            "unrelated_latency_ms": {"before": fleet.summarize_latencies(unrelated_names, before),
                                     "during": fleet.summarize_latencies(unrelated_names, during)},
            "balance": fleet.balance, **phases}


def run_drain_host_loss(fleet: LoadedFleet) -> Document:
    cluster, host, drained_nodes = fleet.cluster, FailingHost(fleet), fleet.list_rack_nodes(DRAINED_RACK)
    rack_bytes, absent_nodes = host.count_copy_bytes(drained_nodes), drained_nodes + host.node_names
    (_, start_time), link_use = fleet.measure_baseline()
    drain = cluster.spawn_command("drain", "drain", "--rack", DRAINED_RACK)
    drain_end = concurrent.futures.ThreadPoolExecutor(1).submit(record_exit_time, drain)
    time.sleep(DRAIN_FRACTION_AT_FAULT * (host.compute_roofline(rack_bytes, drained_nodes) or 0))
    repair_seconds = host.wait_for_repair(timeline := host.start_outage())
    deadline = time.monotonic() + fleet.options.timeout
    while concurrent.futures.wait([drain_end], SCAN_INTERVAL).not_done and time.monotonic() < deadline:
        timeline.record_scan(host.scan_volumes())
    if drain.poll() != 0:
        fleet.violations.append(f"the drain has the status {drain.poll()}: {cluster.read_log_tail('drain')}")
    elif exposed_count := host.count_exposed_volumes(timeline):
        fleet.violations.append(f"the drain left {exposed_count} volumes without copies in two racks")
    phases = timeline.summarize_phases()
    cluster.erase_nodes(absent_nodes if drain.poll() == 0 else host.node_names)
    host.compare_copies()
    return {"drain_seconds": round((drain_end.result() - start_time) / 1e9, 1) if drain_end.done() else None,
            "roofline_seconds": host.compute_roofline(rack_bytes, absent_nodes),
            "roofline_with_repair_seconds": host.compute_roofline(host.count_copy_bytes(absent_nodes), absent_nodes),
            "link_use": link_use, "repair_seconds": repair_seconds, **phases}


def run_reboot(fleet: LoadedFleet) -> Document:
    cluster, host = fleet.cluster, FailingHost(fleet)
    copy_names = select_names(host.entries, COPY_ROLES, host.node_names)

    def count_received_bytes(is_rebooted: bool) -> int:
        return sum(node["transfer_bytes_received"] for name, node in cluster.list_nodes().items()
                   if (name in host.node_names) == is_rebooted)

    def has_settled() -> bool:
        return all(len(entry["complete_copies"]) == 2 and not entry["move"]
                   for entry in cluster.scan_volumes().values())

    fleet.set_load(1)
    time.sleep(fleet.options.window)
    host.start_outage()
    time.sleep(fleet.options.duration)
    cluster.kill_processes(host.node_names)
    unreplaced_names = {entry["name"] for entry in host.scan_volumes() if len(entry["complete_copies"]) < 2}
    backfill_bytes = count_received_bytes(is_rebooted=False)
    cluster.run_commands([["cluster", "start", name] for name in host.node_names])
    return_time = time.monotonic()
    if not wait_until(has_settled, fleet.options.timeout, SCAN_INTERVAL):
        fleet.violations.append("some volumes lack two complete copies after the reboot")
    report = {"seconds_after_return": round(time.monotonic() - return_time, 1),
              "host_bytes": (host_bytes := host.count_copy_bytes(host.node_names)),
              "repair_roofline_seconds": host.compute_roofline(host_bytes, host.node_names),
              "bytes_after_return": {"host": count_received_bytes(is_rebooted=True),
                                     "others": count_received_bytes(is_rebooted=False) - backfill_bytes},
              "copy_counts": {"before": len(copy_names), "unreplaced": len(unreplaced_names),
                              "after": len(select_names(cluster.scan_volumes(), COPY_ROLES, host.node_names))}}
    host.compare_copies()
    return report
