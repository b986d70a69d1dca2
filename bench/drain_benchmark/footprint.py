"""What each local node process occupies."""

import os
from pathlib import Path

from drain_benchmark.cluster import Document, LocalCluster, OptionsType
from drain_benchmark.report import summarize_values


def read_counter(pid: int, file_name: str, key: str) -> int:
    lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(key + ":"))


def count_sockets(pid: int) -> int:
    """Counts the listening socket too."""
    with os.scandir(f"/proc/{pid}/fd") as entries:
        return sum("socket:" in os.path.realpath(entry) for entry in entries)


def list_running_nodes(cluster: LocalCluster[OptionsType]) -> list[Document]:
    return [process for process in cluster.list_processes().values() if "rack" in process and process["pid"]]


def measure_footprint(cluster: LocalCluster[OptionsType]) -> Document:
    """Resident memory includes the pages of the binary, which the nodes of one machine share."""
    pids = [node["pid"] for node in list_running_nodes(cluster)]
    return {"resident_mib": summarize_values([read_counter(pid, "status", "VmRSS") / 1024 for pid in pids]),
            "peak_resident_mib": summarize_values([read_counter(pid, "status", "VmHWM") / 1024 for pid in pids]),
            "sockets": summarize_values([count_sockets(pid) for pid in pids])}
