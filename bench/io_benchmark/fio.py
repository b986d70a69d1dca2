"""Runs fio."""

import json
import subprocess

from drain_benchmark.cluster import BenchmarkError
from io_benchmark.suite import Load

COMMON_ARGUMENTS = ["--thread", "--randrepeat=0", "--norandommap", "--group_reporting", "--lat_percentiles=1",
                    "--output-format=json", "--verify_state_save=0"]


def format_duration_arguments(seconds: float) -> list[str]:
    return ["--time_based", f"--runtime={round(seconds * 1000)}ms"]


def run_fio(arguments: list[str]) -> Load:
    """`arguments` end with one or more --name sections, which all read or all write."""
    result = subprocess.run(["fio", *COMMON_ARGUMENTS, *arguments], text=True, capture_output=True)
    if result.returncode != 0:
        raise BenchmarkError(f"fio {' '.join(arguments)} exited with {result.returncode}: {result.stderr[-2000:]}")
    job, *other_groups = json.loads(result.stdout[result.stdout.index("{"):])["jobs"]  # The nbd engine prints first.
    totals = job["write"] if job["write"]["total_ios"] > 0 else job["read"]
    percentiles = totals["lat_ns"]["percentile"]
    return Load(totals["total_ios"], job["write"]["io_bytes"], {
        "iops": totals["iops"],
        "mib_per_second": totals["bw_bytes"] / 2**20,
        "mean_us": totals["lat_ns"]["mean"] / 1e3,
        "p50_us": percentiles["50.000000"] / 1e3,
        "p99_us": percentiles["99.000000"] / 1e3,
        "p999_us": percentiles["99.900000"] / 1e3,
        "max_us": totals["lat_ns"]["max"] / 1e3,
        "generator_cpu_percent": job["usr_cpu"] + job["sys_cpu"],
        **{"second_group_iops": group["write"]["iops"] for group in other_groups[:1]},
    })
