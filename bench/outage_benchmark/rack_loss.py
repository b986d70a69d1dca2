"""One rack stops answering while another is drained."""

import concurrent.futures
import os
import signal

from drain_benchmark.cluster import Document, log_progress, record_exit_time
from outage_benchmark.fleet import (COPY_ROLES, DRAINED_RACK, FAILED_RACK, ROLES, LoadedFleet, measure_interval,
                                    select_names)

FAULT_DELAY_FRACTION = 0.25  # Of --window, from the start of the drain.


def count_roles(fleet: LoadedFleet, node_names: list[str]) -> int | None:
    """Returns None if one of the nodes does not answer."""
    nodes = fleet.cluster.list_nodes()
    counts = [nodes[name].get(f"{role}_count") for name in node_names for role in ROLES]
    return None if None in counts else sum(count or 0 for count in counts)


def run_rack_loss(fleet: LoadedFleet) -> Document:
    cluster, options = fleet.cluster, fleet.options
    drained_nodes, failed_nodes = fleet.list_rack_nodes(DRAINED_RACK), fleet.list_rack_nodes(FAILED_RACK)

    def signal_failed_rack(signal_number: int) -> None:
        for name in failed_nodes:
            os.kill(fleet.nodes[name]["pid"], signal_number)

    entries = cluster.scan_volumes()
    failed_names = select_names(entries, COPY_ROLES, failed_nodes)
    unrelated_names = fleet.names - select_names(entries, ROLES, drained_nodes + failed_nodes)
    fleet.set_load(1)
    before = measure_interval(options.window)
    log_progress(f"Draining rack {DRAINED_RACK}")
    drain = cluster.spawn_command("drain", "drain", "--rack", DRAINED_RACK)
    drain_end = concurrent.futures.ThreadPoolExecutor(1).submit(record_exit_time, drain)
    drain_alone = measure_interval(FAULT_DELAY_FRACTION * options.window)
    role_counts = {"at_fault": count_roles(fleet, drained_nodes)}
    log_progress(f"Stopping rack {FAILED_RACK}")
    signal_failed_rack(signal.SIGSTOP)
    try:
        outage = measure_interval(options.duration)
        role_counts["after_outage"] = count_roles(fleet, drained_nodes)
        if options.rack_returns:
            signal_failed_rack(signal.SIGCONT)
        after = measure_interval(options.window)
        concurrent.futures.wait([drain_end], options.timeout)
        if drain.poll() != 0:
            fleet.violations.append(f"the drain has the status {drain.poll()}: {cluster.read_log_tail('drain')}")
        fleet.stop_load()
        changed_count = fleet.count_generation_changes(entries, unrelated_names)
    finally:
        signal_failed_rack(signal.SIGCONT if options.rack_returns else signal.SIGKILL)
    if drain.poll() == 0:
        if remaining_names := select_names(cluster.scan_volumes(), ROLES, drained_nodes):
            fleet.violations.append(f"the drain ended while {min(remaining_names)} had a member in the rack")
        cluster.erase_nodes(drained_nodes)
    return {
        "drain_seconds": round((drain_end.result() - before[1]) / 1e9, 1) if drain_end.done() else None,
        "drained_rack_roles": role_counts,
        "failed_rack_latency_ms": fleet.summarize_latencies(failed_names, (before[1], outage[1])),
        "unrelated_latency_ms": {
            name: fleet.summarize_latencies(unrelated_names, interval)
            for name, interval in {"before": before, "drain": drain_alone, "outage": outage, "after": after}.items()},
        "unrelated_volume_count": len(unrelated_names),
        "unrelated_generation_changes": changed_count,
    }
