"""Every volume is open, and no tenant sends a request."""

import os
import time
from pathlib import Path

from drain_benchmark.cluster import Document
from drain_benchmark.cpu_meter import read_cpu_nanoseconds
from outage_benchmark.fleet import LoadedFleet


def count_sent_packets(pids: list[int]) -> int:
    """Returns the IP packets sent in the network namespaces of the processes, also by other programs there."""
    total = 0
    for pid in {os.readlink(f"/proc/{pid}/ns/net"): pid for pid in pids}.values():
        names, values = (line.split() for line in Path(f"/proc/{pid}/net/snmp").read_text().splitlines()[:2])
        total += int(values[names.index("OutRequests")])
    return total


def run_idle(fleet: LoadedFleet) -> Document:
    processes = fleet.cluster.list_processes()
    groups = {"orchestrator": [processes.pop("orchestrator")["pid"]],
              "nodes": [node["pid"] for node in processes.values()], "gateways": fleet.tenants.list_pids()["gateways"]}
    pids = [pid for group in groups.values() for pid in group]
    time.sleep(fleet.options.window)
    start_times, start_packets = {pid: read_cpu_nanoseconds(pid) for pid in pids}, count_sent_packets(pids)
    time.sleep(duration := fleet.options.duration)
    # A thread that exits takes its time out of the sum.
    cores = {pid: max(0, read_cpu_nanoseconds(pid) - start_times[pid]) / 1e9 / duration for pid in pids}
    return {"busy_cores": {name: round(sum(cores[pid] for pid in group), 4) for name, group in groups.items()},
            "packets_per_second": round((count_sent_packets(pids) - start_packets) / duration)}
