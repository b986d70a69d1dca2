"""Shows where the seconds of a repair go, from the scans that wait for its end."""

import math
import threading
import time
from pathlib import Path

from drain_benchmark.cluster import Document
from outage_benchmark.fleet import COPY_ROLES, DRAINED_RACK, LoadedFleet

LAST_VOLUME_COUNT = 3
MAX_SERIES_LENGTH = 40
SAMPLE_SECONDS = 0.5
RECEIVED_COLUMN, SENT_COLUMN = 0, 8  # Of /proc/PID/net/dev.


def summarize_times(times: dict[str, float]) -> list[float]:
    """Returns when half, 90% and all of the volumes had reached a state."""
    ordered = sorted(times.values())
    return [round(ordered[math.ceil(fraction * len(ordered)) - 1], 1) for fraction in (0.5, 0.9, 1) if ordered]


class RepairTimeline:
    """Times count from its construction."""

    def __init__(self, fleet: LoadedFleet, failed_nodes: list[str]) -> None:
        self.fleet, self.failed_nodes = fleet, failed_nodes
        self.drained_nodes = fleet.list_rack_nodes(DRAINED_RACK) if fleet.options.scenario == "drain-host-loss" else []
        self.start_time = time.monotonic()
        # By phase and volume: the first scan after the last one that showed the phase as unfinished.
        self.end_times: dict[str, dict[str, float]] = {"failover": {}, "two_copies": {}, "two_racks": {}, "drained": {}}
        self.entries: dict[str, Document] = {}
        self.link_nodes = {fleet.cluster.get_link_name(node): name for name, node in fleet.nodes.items()
                           if name not in failed_nodes and fleet.options.link_rate}
        self.link_samples = [self.sample_links()]
        self.is_stopped = threading.Event()
        threading.Thread(target=self.record_link_samples, daemon=True).start()

    def record_link_samples(self) -> None:
        while not self.is_stopped.wait(SAMPLE_SECONDS):
            self.link_samples.append(self.sample_links())

    def sample_links(self) -> tuple[float, dict[str, list[str]]]:
        return time.monotonic(), {
            name: Path(f"/proc/{self.fleet.nodes[name]['pid']}/net/dev").read_text().partition("eth0:")[2].split()
            for name in self.link_nodes.values()}

    def record_scan(self, entries: list[Document]) -> None:
        for entry in entries:
            self.entries[entry["name"]] = entry
            copies = entry["complete_copies"]
            is_unfinished = {"failover": any(entry[role] in (None, *self.failed_nodes) for role in COPY_ROLES),
                             "two_copies": len(copies) < 2,
                             "two_racks": len({self.fleet.nodes[name]["rack"] for name in copies}) < 2,
                             "drained": any(entry[role] in self.drained_nodes for role in COPY_ROLES)}
            for phase, times in self.end_times.items():
                if is_unfinished[phase]:
                    times[entry["name"]] = math.inf
                elif times.get(entry["name"]) == math.inf:
                    times[entry["name"]] = time.monotonic() - self.start_time

    def format_link_use(self, node_name: str, column: int) -> str:
        """Returns one digit per interval: the tenths of the link's rate that were used."""
        samples = self.link_samples[::len(self.link_samples) // MAX_SERIES_LENGTH + 1]
        rates = [8 * (int(end[node_name][column]) - int(start[node_name][column])) / (end_time - start_time)
                 for (start_time, start), (end_time, end) in zip(samples, samples[1:])]
        return "".join(str(min(9, int(10 * rate / (self.fleet.options.link_rate or 1)))) for rate in rates)

    def describe_volume(self, name: str, seconds: float) -> str:
        entry = self.entries[name]
        history = self.fleet.cluster.run_command("volume", "history", name)["history"]
        steps = ", ".join(f"{step['cause']} {step['owner']}+{step['mirror']}" for step in history[-4:])
        return f"{seconds:.1f} s, {entry['allocated_bytes'] >> 20} MiB: {steps}"

    def summarize_phases(self) -> Document:
        self.is_stopped.set()
        last_times = {name: max(times.get(name, 0) for times in self.end_times.values()) for name in self.entries}
        last_names = sorted(last_times, key=last_times.__getitem__)[-LAST_VOLUME_COUNT:]
        return {"phase_seconds": {phase: summarize_times(times) for phase, times in self.end_times.items() if times},
                "last_volumes": [self.describe_volume(name, last_times[name]) for name in last_names],
                "link_tenths": {direction: {name: self.format_link_use(name, column)
                                            for name in self.link_nodes.values()}
                                for direction, column in (("sent", SENT_COLUMN), ("received", RECEIVED_COLUMN))}}
