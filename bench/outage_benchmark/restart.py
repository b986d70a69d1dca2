"""Every node is killed and started again while the gateways wait."""

import time

from drain_benchmark.cluster import Document, log_progress
from drain_benchmark.report import summarize_values
from outage_benchmark.fleet import COPY_ROLES, FAILED_RACK, LoadedFleet, measure_interval, select_names

DOWNTIME_SECONDS = 3


def run_restart(fleet: LoadedFleet) -> Document:
    """After --duration, the operator resumes the volumes of the missing host, which then starts."""
    cluster, options = fleet.cluster, fleet.options
    links = {name: cluster.get_link_name(node) for name, node in fleet.nodes.items()}
    missing_links = [links[name] for name in fleet.list_rack_nodes(FAILED_RACK)[:options.missing_hosts]]
    missing_nodes = [name for name, link in links.items() if link in missing_links]
    complete_names = fleet.names - select_names(cluster.scan_volumes(), COPY_ROLES, missing_nodes)
    fleet.set_load(1)
    before = measure_interval(options.window)
    log_progress("Killing every node")
    cluster.kill_processes(list(fleet.nodes))
    kill_time = time.monotonic_ns()
    fleet.tenants.broadcast_command("request")  # So that even an idle volume shows when it serves.
    time.sleep(DOWNTIME_SECONDS)
    cluster.run_commands([["cluster", "start", name] for name in fleet.nodes if name not in missing_nodes])
    start_time, _ = measure_interval(options.duration)
    skip_time = time.monotonic()
    skipped = cluster.run_command("node", "skip", *missing_nodes, "--not-reverted")["volumes"] if missing_nodes else []
    skip_seconds = round(time.monotonic() - skip_time, 1)
    cluster.run_commands([["cluster", "start", name] for name in missing_nodes])
    after = measure_interval(options.window)
    fleet.stop_load()
    return {
        "latency_ms": {"before": fleet.summarize_latencies(complete_names, before),
                       "after": fleet.summarize_latencies(complete_names, after)},
        "skip": {"volume_count": len(skipped), "seconds": skip_seconds},
        "recovery_seconds": summarize_values([
            max(0, min(end for start, end in fleet.list_requests([name]) if start >= kill_time) - start_time) / 1e9
            for name in complete_names]),
    }
