"""CPU use by group of processes, which shows whether the machine rather than the links limited a run."""

import os
import resource
import time
from pathlib import Path

from drain_benchmark.cluster import Cluster, read_process_fields

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PROCESS_TIME_FIELDS = slice(11, 13)  # utime and stime.


def read_machine_seconds() -> dict[str, list[float]]:
    user, nice, system, _, _, interrupt, soft_interrupt, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {"whole_machine": [(user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND],
            "stolen": [steal / TICKS_PER_SECOND]}


def read_cpu_nanoseconds(pid: int) -> int:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in Path(f"/proc/{pid}/task").iterdir())


class CpuMeter:
    """Measures from its construction. Processes that start or exit meanwhile count only as commands or not at all."""

    def __init__(self, cluster: Cluster, tenant_pids: dict[str, list[int]]) -> None:
        pids = {name: [entry["pid"]] for name, entry in cluster.list_processes().items() if entry["pid"]}
        self.groups = {"orchestrator": pids.pop("orchestrator", []), "nodes": [pid for pid, in pids.values()],
                       **tenant_pids}
        self.start_time = time.monotonic()
        self.start_seconds = self.read_seconds()

    def read_seconds(self) -> dict[str, list[float]]:
        usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
        return {**{name: [sum(map(int, read_process_fields(pid)[PROCESS_TIME_FIELDS])) / TICKS_PER_SECOND
                          for pid in pids] for name, pids in self.groups.items()},
                "commands": [usage.ru_utime + usage.ru_stime for usage in usages],
                **read_machine_seconds()}

    def measure_seconds(self) -> dict[str, float]:
        return {name: sum(max(0.0, end - start) for start, end in zip(self.start_seconds[name], ends))
                for name, ends in self.read_seconds().items()}

    def measure_cores(self) -> dict[str, float]:
        """Returns each group's mean number of busy cores."""
        elapsed = time.monotonic() - self.start_time
        return {name: round(value / elapsed, 2) for name, value in self.measure_seconds().items()}
