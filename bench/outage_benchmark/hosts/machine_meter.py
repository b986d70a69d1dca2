"""Samples of one machine's counters, and their rates over an interval."""

import bisect
import contextlib
import os
import time
from pathlib import Path

from drain_benchmark.cpu_meter import PROCESS_TIME_FIELDS, TICKS_PER_SECOND
from drain_benchmark.cluster import read_process_fields

Sample = dict[str, float]
SAMPLE_INTERVAL_SECONDS = 0.5
SECTOR_BYTES = 512
# By a word of the command line, in order.
PROCESS_GROUPS = {"node": "nodes", "gateway": "gateways", "drain": "drain", "orchestrator": "orchestrator"}


class MachineMeter:
    """`interface` is the network interface of the fleet's traffic. Every counter of a sample only grows."""

    def __init__(self, interface: str, fhv: Path, load_generator: Path) -> None:
        self.interface, self.fhv, self.load_generator = interface, fhv, load_generator
        self.processes: dict[int, tuple[str, float]] = {}  # The group and the CPU seconds, kept after the exit.

    def find_group(self, pid: int) -> str | None:
        program, *words = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
        if Path(program).name == self.load_generator.name:
            return "tenants"
        return PROCESS_GROUPS.get(words[0]) if Path(program).name == self.fhv.name else None

    def read_process_seconds(self) -> Sample:
        for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (group := self.find_group(pid)) and (fields := read_process_fields(pid)):
                    self.processes[pid] = group, sum(map(int, fields[PROCESS_TIME_FIELDS])) / TICKS_PER_SECOND
        return {f"cpu_{name}": round(sum(seconds for group, seconds in self.processes.values() if group == name), 2)
                for name in ("tenants", *PROCESS_GROUPS.values())}

    def read_sample(self) -> Sample:
        user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = (
            int(word) / TICKS_PER_SECOND for word in Path("/proc/stat").read_text().split()[1:9])
        statistics = Path("/sys/class/net") / self.interface / "statistics"
        disks = [[int(word) for word in (device / "stat").read_text().split()]
                 for device in Path("/sys/block").iterdir() if (device / "device").exists()]
        names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                         if line.startswith("Tcp:"))
        tcp = dict(zip(names, values))
        return {"time": round(time.time(), 3),
                "cpu_busy": round(user + nice + system + interrupt + soft_interrupt, 2),
                "cpu_idle": round(idle + io_wait, 2), "cpu_stolen": steal, **self.read_process_seconds(),
                "received_bytes": int((statistics / "rx_bytes").read_text()),
                "sent_bytes": int((statistics / "tx_bytes").read_text()),
                "retransmissions": int(tcp["RetransSegs"]), "connections": int(tcp["ActiveOpens"]),
                "disk_read_bytes": SECTOR_BYTES * sum(disk[2] for disk in disks),
                "disk_written_bytes": SECTOR_BYTES * sum(disk[6] for disk in disks),
                "disk_busy": sum(disk[9] for disk in disks) / 1000}


def interpolate_sample(samples: list[Sample], time: float) -> Sample:
    index = min(max(bisect.bisect(samples, time, key=lambda sample: sample["time"]), 1), len(samples) - 1)
    earlier, later = samples[index - 1:index + 1]
    weight = (time - earlier["time"]) / (later["time"] - earlier["time"])
    return {name: value + weight * (later[name] - value) for name, value in earlier.items()}


def compute_rates(samples: list[Sample], start_time: float, end_time: float) -> Sample:
    """Returns each counter's growth per second. For CPU seconds, that is a number of cores."""
    first, last = interpolate_sample(samples, start_time), interpolate_sample(samples, end_time)
    return {name: (last[name] - value) / (end_time - start_time) for name, value in first.items() if name != "time"}
