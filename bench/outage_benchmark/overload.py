"""The tenants offer twice the fleet's capacity."""

import time

from drain_benchmark.cluster import Document, log_progress, wait_until
from drain_benchmark.report import Interval, compute_ratio
from outage_benchmark.fleet import LoadedFleet, measure_interval

RAMP_FACTOR = 1.25
SATURATED_FRACTION = 0.8  # Of the offered rate.
RAMP_STEP_FRACTION = 1 / 3  # Of --window.
OVERLOAD_FACTOR = 2
RECOVERY_FRACTION = 2 / 3  # Of --window, from the end of the backlog to the measurement.


def count_requests(fleet: LoadedFleet) -> tuple[int, int]:
    """Returns how many have arrived, and how many have ended."""
    fleet.tenants.broadcast_command("report")
    return fleet.tenants.get_total("arrived_count"), fleet.tenants.get_total("ended_count")


def measure_rates(fleet: LoadedFleet, seconds: float) -> tuple[Interval, float, float]:
    """Returns the interval, and the offered and the completed requests per second."""
    initial_counts = count_requests(fleet)
    interval = measure_interval(seconds)
    offered, completed = ((end - start) / seconds for start, end in zip(initial_counts, count_requests(fleet)))
    return interval, offered, completed


def wait_for_backlog(fleet: LoadedFleet) -> float:
    """Returns to the normal load, and returns the seconds until less than a tenth of a second of it is in progress."""
    def has_ended() -> bool:
        arrived_count, ended_count = count_requests(fleet)
        return arrived_count - ended_count <= fleet.options.tenant_iops / 10

    fleet.set_load(1)
    start_time = time.monotonic()
    if not wait_until(has_ended, fleet.options.timeout, 0.2):
        fleet.violations.append(f"the backlog did not end within {fleet.options.timeout} s")
    return round(time.monotonic() - start_time, 1)


def measure_capacity(fleet: LoadedFleet) -> float:
    """Raises the load until the fleet falls behind, and returns the highest rate of completed requests."""
    capacity, rate_factor = 0.0, 1.0
    while True:
        rate_factor *= RAMP_FACTOR
        fleet.set_load(rate_factor)
        _, offered, completed = measure_rates(fleet, RAMP_STEP_FRACTION * fleet.options.window)
        capacity = max(capacity, completed)
        if completed < SATURATED_FRACTION * offered:
            wait_for_backlog(fleet)
            return capacity


def run_overload(fleet: LoadedFleet) -> Document:
    options = fleet.options
    entries = fleet.cluster.scan_volumes()
    fleet.set_load(1)
    before = measure_interval(options.window)
    capacity = measure_capacity(fleet)
    log_progress(f"Offering {OVERLOAD_FACTOR} times the capacity of {capacity:.0f} requests per second")
    fleet.set_load(OVERLOAD_FACTOR * capacity / options.tenant_iops)
    during, offered, completed = measure_rates(fleet, options.duration)
    backlog_seconds = wait_for_backlog(fleet)
    time.sleep(RECOVERY_FRACTION * options.window)
    after = measure_interval(options.window)
    fleet.stop_load()
    return {
        "requests_per_second": {"capacity": round(capacity), "offered": round(offered), "completed": round(completed)},
        "capacity_fraction": compute_ratio(completed, capacity),
        "backlog_seconds": backlog_seconds,
        "latency_ms": {name: fleet.summarize_latencies(fleet.names, interval)
                       for name, interval in {"before": before, "during": during, "after": after}.items()},
        "generation_changes": fleet.count_generation_changes(entries, fleet.names),
    }
