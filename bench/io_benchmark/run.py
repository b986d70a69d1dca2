"""Runs the selected jobs of every suite, and summarizes the repeats."""

import argparse
import collections
import fnmatch
import importlib
import os
import statistics
import tempfile
from pathlib import Path

from drain_benchmark.cluster import Document, LocalCluster, log_progress, open_cluster
from drain_benchmark.options import DURATION_UNITS, REPOSITORY, ClusterOptions, parse_quantity, parse_size
from io_benchmark.suite import Context, Figures, Suite

COMMAND_TIMEOUT = 600.0
SUSTAINED_JOBS = ["nbd_write_4k_4_volumes_*"]
SUSTAINED_DURATION = 300.0
INITIAL_CPUS = sorted(os.sched_getaffinity(0))


def load_suites() -> list[Suite]:
    paths = sorted(Path(__file__).parent.glob("*_suite.py"))
    return [importlib.import_module(f"io_benchmark.{path.stem}").SUITE for path in paths]


def select_jobs(suite: Suite, patterns: list[str]) -> list[str]:
    return [name for name in suite.job_names if any(fnmatch.fnmatch(name, pattern) for pattern in patterns)]


def parse_options(arguments: list[str]) -> argparse.Namespace:
    job_names = [name for suite in load_suites() for name in suite.job_names]
    parser = argparse.ArgumentParser(prog="bench/io", description="Times tenant I/O on a temporary local cluster.",
                                     epilog="jobs: " + ", ".join(job_names))
    parser.add_argument("jobs", nargs="*", metavar="JOB", help="shell-style patterns (default: all jobs)")
    parser.add_argument("--fhv", type=Path, action="append",
                        help="the binary (default: build/fhv); several are timed alternately")
    parser.add_argument("--nodes", type=int, default=4, help="default: 4")
    parser.add_argument("--node-cpus", type=int, help="confine each node to this many CPUs (default: no limit)")
    parser.add_argument("--repeats", type=int, default=3, help="runs, each on a new cluster (default: 3)")
    parser.add_argument("--duration", type=lambda text: parse_quantity(text, DURATION_UNITS),
                        help="of each job (default: 8s)")
    parser.add_argument("--data-size", type=parse_size, default="4G", help="of the working set (default: 4G)")
    parser.add_argument("--sustained", action="store_true",
                        help="change the defaults to the 4-volume write jobs, for 5m each")
    parser.add_argument("--tcp", action="store_true", help="reach the NBD gateway by TCP instead of a Unix socket")
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()), help="on the disk to measure")
    parser.add_argument("--log-directory", type=Path, help="keep the processes' logs here")
    options = parser.parse_args(arguments)
    options.jobs = options.jobs or (SUSTAINED_JOBS if options.sustained else ["*"])
    options.duration = options.duration or (SUSTAINED_DURATION if options.sustained else 8.0)
    options.fhv = [path.absolute() for path in options.fhv or [REPOSITORY / "build" / "fhv"]]
    for pattern in options.jobs:
        if not fnmatch.filter(job_names, pattern):
            parser.error(f"'{pattern}' matches no job; --help lists them")
    for path in options.fhv:
        if not os.access(path, os.X_OK):
            parser.error(f"--fhv {path} is not an executable file; run make build")
    if options.repeats < 1 or options.nodes < 3 or options.data_size < 32 << 20:
        parser.error("the minimums are --repeats 1, --nodes 3 and --data-size 32M")
    if options.node_cpus is not None and not 0 < options.node_cpus * options.nodes < len(INITIAL_CPUS):
        parser.error(f"--node-cpus {options.node_cpus} times --nodes {options.nodes} must be from 1 to "
                     f"{len(INITIAL_CPUS) - 1}, which leaves a CPU for the gateways and the load")
    return options


def summarize_runs(runs: list[Figures]) -> dict[str, list[float]]:
    columns = {name: [figures[name] for figures in runs] for name in runs[0]}
    return {name: [round(value, 2) for value in (statistics.median(values), min(values), max(values))]
            for name, values in columns.items()}


def confine_nodes(cluster: LocalCluster[ClusterOptions], cpu_count: int) -> None:
    """Gives each node `cpu_count` CPUs of its own, and the rest to the processes that start later."""
    pids = [process["pid"] for process in cluster.list_processes().values() if process["pid"] is not None]
    for index, pid in enumerate(pids):
        for thread_path in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread_path.name), INITIAL_CPUS[index * cpu_count:(index + 1) * cpu_count])
    os.sched_setaffinity(0, INITIAL_CPUS[len(pids) * cpu_count:])


def run_suite(options: argparse.Namespace, binary: Path, suite: Suite, runs: dict[str, list[Figures]]) -> None:
    cluster_options = ClusterOptions(binary, options.directory, options.log_directory, options.nodes, options.nodes,
                                     COMMAND_TIMEOUT, ["--no-orchestrator"])
    with open_cluster(cluster_options, None) as cluster:
        if options.node_cpus is not None:
            confine_nodes(cluster, options.node_cpus)
        context = Context(cluster, select_jobs(suite, options.jobs), options.duration, options.data_size, options.tcp)
        for name, figures in suite.run_jobs(context):
            log_progress(f"{binary.name} {name} " + " ".join(f"{key}={value:.1f}" for key, value in figures.items()))
            runs[name].append(figures)


def run_benchmark(options: argparse.Namespace) -> Document:
    """Each figure is [median, minimum, maximum] of the repeats."""
    initial_load = os.getloadavg()[0]
    suites = [suite for suite in load_suites() if select_jobs(suite, options.jobs)]
    runs: dict[Path, dict[str, list[Figures]]] = {binary: collections.defaultdict(list) for binary in options.fhv}
    for _ in range(options.repeats):
        for suite in suites:
            for binary in options.fhv:
                run_suite(options, binary, suite, runs[binary])
    return {
        "parameters": {name: vars(options)[name]
                       for name in ("nodes", "node_cpus", "repeats", "duration", "data_size", "tcp")},
        "machine": {"cpu_count": len(INITIAL_CPUS), "initial_load_average": round(initial_load, 1)},
        "results": {str(binary): {name: summarize_runs(figures) for name, figures in jobs.items()}
                    for binary, jobs in runs.items()},
    }
