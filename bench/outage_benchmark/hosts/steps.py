"""The steps that act on the fleet. Each returns the exit status."""

import argparse
import collections
import dataclasses
import json
import signal
import socket
import threading
import time

from drain_benchmark.cluster import BenchmarkError, Document, LocalCluster, raise_descriptor_limit, wait_until
from drain_benchmark.options import LoadOptions
from drain_benchmark.population import DISK_SIZE, create_access_keys
from drain_benchmark.tenants import Tenants
from outage_benchmark.fleet import ROLES, is_balancer_move
from outage_benchmark.hosts.plan import Plan, read_plan, write_plan
from outage_benchmark.hosts.report import list_unrelated_names
from outage_benchmark.hosts.results import read_results, write_result

MAX_LOAD_SECONDS = 3600


def open_machine(arguments: argparse.Namespace, generator_count: int = 1) -> LocalCluster[LoadOptions]:
    raise_descriptor_limit()
    options = LoadOptions(fhv=arguments.fhv, directory=arguments.output_directory, log_directory=None, nodes=0, racks=0,
                          timeout=arguments.timeout, cluster_arguments=[], load_generator=arguments.load_generator,
                          generators=generator_count)
    cluster = LocalCluster(options, arguments.output_directory)
    cluster.environment["FHV_CLUSTER"] = str(arguments.cluster)
    return cluster


def initialize_cluster(arguments: argparse.Namespace) -> int:
    """Creates the cluster directory, with the inventory and the plan of the run."""
    plan = Plan(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(Plan)})
    open_machine(arguments).run_command("cluster", "init", "--orchestrator-address", "127.0.0.1:7380")
    with (arguments.cluster / "cluster.toml").open("a") as inventory:
        for node in plan.list_nodes():
            inventory.write(f'\n[[node]]\nname = "{node.name}"\naddress = "{node.host}:{node.port}"\n'
                            f'rack = "{node.rack}"\nhost = "{node.host}"\n')
    write_plan(plan, arguments.cluster)
    return 0


def start_nodes(arguments: argparse.Namespace) -> int:
    """Starts a host's nodes, and returns once they listen."""
    cluster = open_machine(arguments)
    nodes = read_plan(arguments.cluster).list_host_nodes(arguments.host)
    processes = [cluster.spawn_command(node.name, "node", "run", "--name", node.name, "--capacity", arguments.capacity,
                                       "--data-directory", str(arguments.data_directory / node.name),
                                       "--position-directory", str(arguments.data_directory / "positions"))
                 for node in nodes]
    for node, process in zip(nodes, processes):
        def has_started() -> bool:
            with socket.socket() as probe:
                return process.poll() is not None or probe.connect_ex((node.host, node.port)) == 0

        if not wait_until(has_started, arguments.timeout, 0.05) or process.poll() is not None:
            raise BenchmarkError(f"node {node.name} did not start: {cluster.read_log_tail(node.name)}")
    (arguments.output_directory / f"{arguments.host}.pids").write_text(" ".join(str(item.pid) for item in processes))
    return 0


def create_volumes(arguments: argparse.Namespace) -> int:
    """Creates the volumes, or one part of them."""
    cluster = open_machine(arguments)
    volumes = read_plan(arguments.cluster).list_volumes()[arguments.part::arguments.parts]
    cluster.create_volumes([{"name": volume.name, "kind": volume.kind, "size": DISK_SIZE * (volume.kind == "block")}
                            for volume in volumes])
    (cluster.root / "volumes.jsonl").unlink()
    return 0


def start_orchestrator(arguments: argparse.Namespace) -> int:
    """Starts an orchestrator on this machine."""
    open_machine(arguments).spawn_command("orchestrator", "orchestrator", "run")
    return 0


def run_tenants(arguments: argparse.Namespace) -> int:
    """Fills a host's share of the volumes, prints 'ready', sends requests until SIGUSR1, and reads everything back."""
    plan = read_plan(arguments.cluster)
    volumes = plan.list_host_volumes(arguments.host)
    if not volumes:
        print("ready", flush=True)
        return 0
    stop_event = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: stop_event.set())
    cluster = open_machine(arguments, plan.generators)
    try:
        create_access_keys(cluster, volumes)
        tenants = Tenants(cluster, arguments.load_generator, volumes)
        tenants.fill_volumes()
        tenants.broadcast_command("start")
        print("ready", flush=True)
        stop_event.wait(MAX_LOAD_SECONDS)
        clock_offset = time.time_ns() - time.monotonic_ns()
        # Each request is its intended start in Unix milliseconds, and its latency in microseconds.
        requests = {name: [((start + clock_offset) // 1_000_000, latency // 1000) for start, _, latency in samples]
                    for name, samples in tenants.stop_load().items()}
        violations = tenants.verify_volumes()
        write_result(arguments, f"tenants-{arguments.host}", {
            "requests": requests, "violations": violations, "gateway_count": len(tenants.list_pids()["gateways"]),
            **{name: tenants.get_total(name) for name in ("error_count", "wrong_block_count", "verified_bytes")}})
    finally:
        for process in cluster.processes:
            process.kill()
    return int(bool(violations))


def list_balanced_names(arguments: argparse.Namespace, entries: dict[str, Document]) -> list[str]:
    """Returns the volumes outside both racks whose first change since the scan 'before' was a move of the balancer."""
    before = read_results(arguments.output_directory, "scan-before", 1)[0]["volumes"]
    names = [name for name in list_unrelated_names(read_plan(arguments.cluster), before) & entries.keys()
             if entries[name]["generation"] != before[name]["generation"]]
    replies = open_machine(arguments).run_commands([["volume", "history", name] for name in names])
    return [name for name, reply in zip(names, replies) for entry in reply["history"]
            if entry["generation"] == before[name]["generation"] + 1 and is_balancer_move(entry)]


def scan_fleet(arguments: argparse.Namespace) -> int:
    """Records every volume's generation and members, and the duration of the scan."""
    start_time = time.monotonic()
    output = open_machine(arguments).capture_output("scan")
    seconds = round(time.monotonic() - start_time, 1)
    scan = json.loads(output)
    result = {"seconds": seconds, "silent_node_count": len(scan["unreachable"])}
    print(json.dumps(result))
    entries = {volume["name"]: {field: volume[field] for field in ("generation", *ROLES)} for volume in scan["volumes"]}
    balanced_names = list_balanced_names(arguments, entries) if arguments.phase == "after" else []
    write_result(arguments, f"scan-{arguments.phase}", {**result, "volumes": entries, "balanced_names": balanced_names})
    return 0


def drain_rack(arguments: argparse.Namespace) -> int:
    """Drains a rack after --window. Records its bytes, the other transfers before, and the start and the end."""
    cluster = open_machine(arguments)
    earlier_time, earlier_nodes = time.time(), cluster.list_nodes()
    time.sleep(arguments.window)
    later_time, nodes = time.time(), cluster.list_nodes()
    rack_bytes = sum(node.get("allocated_bytes") or 0 for node in nodes.values() if node["rack"] == arguments.rack)
    transfer_rates: dict[str, float] = collections.defaultdict(float)
    for name, node in nodes.items():
        if node["reachable"] and earlier_nodes[name]["reachable"]:
            byte_count = max(0, node["transfer_bytes_received"] - earlier_nodes[name]["transfer_bytes_received"])
            transfer_rates[node["host"]] += byte_count / (later_time - earlier_time)
    start_time = time.time()
    name = f"drain-{arguments.rack}"
    status = cluster.spawn_command(name, "drain", "--rack", arguments.rack).wait(arguments.timeout)
    write_result(arguments, name, {"start_time": start_time, "end_time": time.time(), "status": status,
                                   "rack_bytes": rack_bytes, "window": arguments.window,
                                   "transfer_rates": transfer_rates})
    return status
