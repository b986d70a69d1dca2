"""What a suite of jobs implements, and the measurements that all suites share."""

import dataclasses
import os
import socket
from collections.abc import Callable, Iterator
from pathlib import Path

from drain_benchmark.cluster import LocalCluster
from drain_benchmark.footprint import read_counter
from drain_benchmark.options import ClusterOptions

Figures = dict[str, float]


@dataclasses.dataclass(frozen=True)
class Context:
    """A fresh cluster for one run of one suite."""

    cluster: LocalCluster[ClusterOptions]
    job_names: list[str]  # The suite's selected jobs, in its own order.
    duration: float  # Seconds per job.
    data_size: int  # Bytes of the working set.
    uses_tcp: bool  # For a gateway that can also listen on a Unix socket.


@dataclasses.dataclass(frozen=True)
class Suite:
    job_names: list[str]
    # Yields each selected job's name and figures. Raises BenchmarkError if an answer is wrong.
    run_jobs: Callable[[Context], Iterator[tuple[str, Figures]]]


@dataclasses.dataclass(frozen=True)
class Load:
    """What a load generator reports. `figures` holds its rates and latencies."""

    operation_count: int
    written_bytes: int
    figures: Figures


def start_gateway(cluster: LocalCluster[ClusterOptions], protocol: str) -> int:
    """Returns the gateway's port."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port: int = probe.getsockname()[1]
    cluster.start_gateway(protocol, port)
    return port


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_servers(cluster: LocalCluster[ClusterOptions], run_load: Callable[[], Load]) -> Figures:
    """Adds what the nodes and the gateways consume during `run_load` to its figures."""
    pids = [process["pid"] for process in cluster.list_processes().values() if process["pid"] is not None]
    pids += [process.pid for process in cluster.processes if process.poll() is None]

    def read_totals() -> tuple[float, int]:
        return sum(map(read_cpu_seconds, pids)), sum(read_counter(pid, "io", "write_bytes") for pid in pids)

    start_cpu_seconds, start_disk_bytes = read_totals()
    load = run_load()
    cpu_seconds, disk_bytes = read_totals()
    figures = {**load.figures,
               "cpu_seconds_per_million": (cpu_seconds - start_cpu_seconds) * 1e6 / max(load.operation_count, 1),
               "largest_rss_mib": max(read_counter(pid, "status", "VmRSS") for pid in pids) / 1024}
    if load.written_bytes > 0:
        figures["disk_bytes_per_client_byte"] = (disk_bytes - start_disk_bytes) / load.written_bytes
    return figures
