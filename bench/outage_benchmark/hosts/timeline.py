"""The steps that show where the time of a drain goes."""

import argparse
import dataclasses
import json
import statistics
import time

from drain_benchmark.cluster import Document
from drain_benchmark.phases import RoleChange, read_role_changes, summarize_phases
from drain_benchmark.report import summarize_values
from outage_benchmark.hosts.machine_meter import SAMPLE_INTERVAL_SECONDS, MachineMeter, Sample, compute_rates
from outage_benchmark.hosts.plan import read_plan
from outage_benchmark.hosts.results import list_results, read_results, write_result
from outage_benchmark.hosts.steps import MAX_LOAD_SECONDS, open_machine

SAMPLE_FILE_NAME = "samples.jsonl"


def record_samples(arguments: argparse.Namespace) -> int:
    """Records this machine's use of its CPUs, link and disks, until it is killed or the load's time limit ends."""
    meter = MachineMeter(arguments.interface, arguments.fhv, arguments.load_generator)
    with (arguments.output_directory / SAMPLE_FILE_NAME).open("a") as file:
        for _ in range(int(MAX_LOAD_SECONDS / SAMPLE_INTERVAL_SECONDS)):
            print(json.dumps(meter.read_sample()), file=file, flush=True)
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    return 0


def collect_machine(arguments: argparse.Namespace) -> int:
    """Stores this machine's samples so far, and the role changes in its nodes' logs, as one result."""
    log_directory = open_machine(arguments).log_directory
    changes = [dataclasses.astuple(change) for node in read_plan(arguments.cluster).list_nodes()
               if node.host == arguments.host for change in read_role_changes(log_directory / f"{node.name}.log")]
    lines = (arguments.output_directory / SAMPLE_FILE_NAME).read_text().split("\n")[:-1]
    write_result(arguments, f"machine-{arguments.host}",
                 {"host": arguments.host, "changes": changes, "samples": [json.loads(line) for line in lines]})
    return 0


def summarize_rates(rates: list[Sample]) -> Document:
    """Returns the mean and the maximum of each rate over the machines."""
    columns = {name: [row[name] for row in rates] for name in (rates[0] if rates else ())}
    return {name: [round(statistics.mean(values), 2), round(max(values), 2)]
            for name, values in columns.items() if any(values)}


def print_timeline(arguments: argparse.Namespace) -> int:
    """Prints a drain's limit, phases and use of the machines as JSON, from the results of 'collect'."""
    plan, directory = read_plan(arguments.cluster), arguments.output_directory
    drain = read_results(directory, f"drain-{arguments.rack}", 1)[0]
    start_time, end_time = drain["start_time"], drain["end_time"]
    machines = {machine["host"]: machine for machine in list_results(directory, "machine-*")}
    changes = {host: [RoleChange(*fields) for fields in machine["changes"]] for host, machine in machines.items()}
    phases = summarize_phases(changes, start_time, end_time)
    receivers = [host for host in changes if any(start_time <= change.end_time <= end_time for change in changes[host])]
    groups = {"receivers": receivers,
              "drained": sorted({node.host for node in plan.list_nodes() if node.rack == arguments.rack}),
              "controller": sorted(machines.keys() - set(plan.hosts))}

    def list_rates(hosts: list[str], start: float, end: float) -> list[Sample]:
        return [compute_rates(machines[host]["samples"], start, end) for host in hosts if host in machines]

    before = list_rates(receivers, start_time - drain["window"], start_time)
    # The balancer's transfers end with the start of a drain, so only the tenants' traffic reduces the rate.
    free_rate = sum(arguments.link_rate / 8 - rates["received_bytes"] + drain["transfer_rates"].get(host, 0)
                    for host, rates in zip(receivers, before))
    limit_seconds = drain["rack_bytes"] / free_rate
    tail_time = start_time + phases["phase_end_seconds"]["finished"]["p90"]
    for entry in phases["last_hosts"]:
        rates = list_rates([entry["host"]], start_time, start_time + entry["seconds"])[0]
        entry |= {name: round(rates[name], 2) for name in ("cpu_busy", "cpu_stolen", "received_bytes", "disk_busy")}
    requests = [request for tenant in list_results(directory, "tenants-*")
                for samples in tenant["requests"].values() for request in samples]
    print(json.dumps({
        "drain_seconds": round(end_time - start_time, 2), "roofline_seconds": round(limit_seconds, 2),
        "drain_ratio": round((end_time - start_time) / limit_seconds, 2), "rack_bytes": drain["rack_bytes"],
        **phases,
        "rates_before": summarize_rates(before),
        "rates_until_p90": {name: summarize_rates(list_rates(hosts, start_time, tail_time))
                            for name, hosts in groups.items()},
        "request_ms": {name: summarize_values([latency / 1000 for time, latency in requests
                                               if start <= time / 1000 < end])
                       for name, (start, end) in {"before": (start_time - drain["window"], start_time),
                                                  "during": (start_time, end_time)}.items()}}))
    return 0
