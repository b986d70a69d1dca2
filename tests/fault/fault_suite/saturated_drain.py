"""S2: a rack's moves saturate slow links, while callers time out and retry. Needs root, unless --cluster is given."""

import collections
import random
import subprocess
import time

from fault_suite.busy_disks import BusyDisks
from fault_suite.machines import FULL_LINK_RATE, open_machines, start_orchestrator
from fault_suite.rack_drain import Rack, add_rack_options
from fault_suite.workload import log_progress

CALLER_TIMEOUT_SECONDS = 3


def add_options(parser):
    add_rack_options(parser, node_count=100, rack_count=10, move_count=800)
    parser.add_argument("--link-rate", default="2mbit", help="each link's rate during the drain")
    parser.add_argument("--nodes-per-link", type=int, default=1,
                        help="how many local nodes of a rack share a link, as if they ran on one machine")
    parser.add_argument("--busy-disks-per-node", type=int, default=0,
                        help="further disks that each node owns, and whose writes of 256 KiB keep the links full")


def group_nodes(nodes, group_size):
    """Returns lists of at most `group_size` node names, each from one rack."""
    names_by_rack = collections.defaultdict(list)
    for node in nodes:
        names_by_rack[node["rack"]].append(node["name"])
    return [names[start:start + group_size] for names in names_by_rack.values()
            for start in range(0, len(names), group_size)]


def send_colliding_moves(cluster, moves, destinations, generator):
    """Repeats some moves in progress, and sends others to a second destination. Returns the processes."""
    return [cluster.spawn("move", move["volume"], "--from", move["from"], "--to",
                          generator.choice([move["to"], generator.choice(destinations)]),
                          *(["--shard", move["shard"]] if "shard" in move else []))
            for move in generator.sample(moves, min(len(moves), 8))]


def run_drain(cluster, rack, options):
    """Kills and repeats the drain command and one of two orchestrators until the rack is empty."""
    generator = random.Random(options.seed)
    destinations = [node["name"] for node in rack.list_nodes() if node["rack"] != rack.name]
    orchestrators = collections.deque([start_orchestrator(cluster), start_orchestrator(cluster)])
    counts = collections.Counter()
    deadline = time.monotonic() + options.timeout
    while True:
        drain = cluster.spawn("drain", "--rack", rack.name, "--allow-shared-rack", stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL)
        time.sleep(CALLER_TIMEOUT_SECONDS / 2)
        moves = rack.list_moves()
        counts["most_concurrent_moves"] = max(counts["most_concurrent_moves"], len(moves))
        colliders = send_colliding_moves(cluster, moves, destinations, generator)
        time.sleep(CALLER_TIMEOUT_SECONDS / 2)
        for process in [drain, *colliders, orchestrators.popleft()]:
            process.kill()
            process.wait()
        orchestrators.append(start_orchestrator(cluster))
        counts["colliding_moves"] += len(colliders)
        counts["refused_colliding_moves"] += sum(process.returncode == 3 for process in colliders)
        if rack.count_roles() == 0:
            return counts
        counts["caller_timeouts"] += 1
        log_progress(f"{len(moves)} moves in progress")
        assert time.monotonic() < deadline, f"the drain of {rack.name} did not end in {options.timeout} s"


def run(cluster, options, history):
    shares_links = options.nodes_per_link > 1
    assert not (shares_links and options.cluster), f"--nodes-per-link {options.nodes_per_link} needs a local cluster"
    machines = open_machines(cluster, options, FULL_LINK_RATE)
    rack = Rack(cluster, options.rack)
    node_names = [node["name"] for node in rack.list_nodes()]
    workload = rack.create_workload(options, history)
    rack_bytes = rack.sum_allocated_bytes(workload.scan_volumes())
    busy_disks = BusyDisks(cluster, workload.get_endpoint("block", workload.retry_timeouts[-1]),
                           node_names * options.busy_disks_per_node, f"busy-{options.seed}")
    machines.throttle(node_names, options.link_rate)
    if shares_links:
        machines.share_links(group_nodes(rack.list_nodes(), options.nodes_per_link), options.link_rate)
    with workload, busy_disks:
        sent_bytes, failover_count = rack.sum_field("transfer_bytes_sent"), rack.sum_field("failover_count")
        start = time.monotonic()
        report = {**run_drain(cluster, rack, options), "drain_seconds": round(time.monotonic() - start, 1)}
        sent_bytes = rack.sum_field("transfer_bytes_sent") - sent_bytes
        report["sent_bytes_per_moved_byte"] = round(sent_bytes / rack_bytes, 3)
        report["false_failovers"] = rack.sum_field("failover_count") - failover_count
    if shares_links:
        machines.remove_shared_links()
    machines.throttle(node_names, FULL_LINK_RATE)
    cluster.run("drain", "--rack", rack.name, "--allow-shared-rack")
    rack.uncordon()
    return {"rack_bytes": rack_bytes, **report, **busy_disks.check(), **workload.check(allows_errors=False)}
