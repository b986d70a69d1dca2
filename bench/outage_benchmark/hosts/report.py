"""The result of a run, from the output directories of all its machines."""

import argparse
import json
from collections.abc import Collection

from drain_benchmark.cluster import Document
from drain_benchmark.report import summarize_values
from outage_benchmark.fleet import COPY_ROLES, DRAINED_RACK, FAILED_RACK, ROLES, select_names
from outage_benchmark.hosts.plan import Plan, read_plan
from outage_benchmark.hosts.results import read_results
from outage_benchmark.run import MAX_VIOLATION_COUNT

SCAN_PHASES = ("before", "after", "erased")


def list_unrelated_names(plan: Plan, entries: dict[str, Document]) -> set[str]:
    node_names = plan.list_rack_nodes(DRAINED_RACK) | plan.list_rack_nodes(FAILED_RACK)
    return entries.keys() - select_names(entries, ROLES, node_names)


def print_report(arguments: argparse.Namespace) -> int:
    """Prints the result as JSON. --output-directory must contain those of all machines, at any depth."""
    plan, directory = read_plan(arguments.cluster), arguments.output_directory
    scans = {phase: read_results(directory, f"scan-{phase}", 1)[0] for phase in SCAN_PHASES}
    drain = read_results(directory, f"drain-{DRAINED_RACK}", 1)[0]
    tenants = read_results(directory, "tenants-*", len(plan.list_tenant_hosts()))
    requests = {name: samples for tenant in tenants for name, samples in tenant["requests"].items()}
    drained_nodes, failed_nodes = plan.list_rack_nodes(DRAINED_RACK), plan.list_rack_nodes(FAILED_RACK)
    before, after = scans["before"]["volumes"], scans["after"]["volumes"]
    # The balancer can have moved a volume into either rack.
    unrelated_names = list_unrelated_names(plan, before) - set(scans["after"]["balanced_names"])
    moved_names, failed_names = (select_names(before, COPY_ROLES, nodes) for nodes in (drained_nodes, failed_nodes))
    violations = [message for tenant in tenants for message in tenant["violations"]]
    if drain["status"] != 0 or select_names(after, ROLES, drained_nodes):
        violations.append(f"the drain did not empty the rack; its exit status is {drain['status']}")
    intervals = {"before": (drain["start_time"] - arguments.window, drain["start_time"]),
                 "drain": (drain["start_time"], arguments.fault_time),
                 "outage": (arguments.fault_time, arguments.return_time),
                 "after": (arguments.return_time, arguments.return_time + arguments.window)}

    def summarize_latencies(names: Collection[str]) -> Document:
        return {phase: summarize_values([latency / 1000 for name in names for start, latency in requests.get(name, [])
                                         if start_time <= start / 1000 < end_time])
                for phase, (start_time, end_time) in intervals.items()}

    print(json.dumps({
        "violations": violations[:MAX_VIOLATION_COUNT],
        "drain_seconds": round(drain["end_time"] - drain["start_time"], 1),
        "drained_role_count": len(select_names(before, ROLES, drained_nodes)),
        "drained_bytes": sum(volume.data_bytes for volume in plan.list_volumes() if volume.name in moved_names),
        "scans": {phase: {name: scan[name] for name in ("seconds", "silent_node_count")}
                  for phase, scan in scans.items()},
        "failed_rack_latency_ms": summarize_latencies(failed_names),
        "unrelated_latency_ms": summarize_latencies(unrelated_names),
        "balanced_volume_count": len(scans["after"]["balanced_names"]),
        "unrelated_volume_count": len(unrelated_names),
        "unrelated_generation_changes": sum(after.get(name, {}).get("generation") != before[name]["generation"]
                                            for name in unrelated_names),
        **{name: sum(tenant[name] for tenant in tenants)
           for name in ("gateway_count", "error_count", "wrong_block_count", "verified_bytes")}}))
    return int(bool(violations))
