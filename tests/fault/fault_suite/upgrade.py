"""Upgrades a loaded local cluster of the previous release node by node, and then shards its buckets. Needs root."""

import time
from pathlib import Path

from fault_suite.campaign import GRACE, Campaign
from fault_suite.heavy_load import add_load_options, create_workload, start_load, start_snapshots
from fault_suite.machines import FULL_LINK_RATE, Machines
from fault_suite.workload import list_volume_specs, log_progress, repeat_until_success, restart_server

# Each of these ends with a start of the node, which then runs the new binary.
RESTARTING_FAULTS = ("kill", "power_loss")
MIXED_VERSION_FAULTS = ("freeze", "isolate", "drop_inbound", "cut_link")


def add_options(parser):
    parser.add_argument("--previous-fhv", type=Path, required=True, help="the binary that the cluster starts with")
    parser.add_argument("--nodes", type=int, default=8, help="the number of nodes")
    parser.add_argument("--racks", type=int, default=4, help="the number of racks")
    parser.add_argument("--volumes", type=int, default=6, help="the number of volumes, of all three kinds")
    parser.add_argument("--link-rate", default=FULL_LINK_RATE, help="the rate of each node's link")
    add_load_options(parser)


def upgrade_node(campaign, name, index):
    """Follows the runbook for every third node. The others convert their store after a crash or a power loss."""
    cluster = campaign.machines.cluster
    log_progress(f"upgrading {name}")
    if index % 3:
        with campaign.hold_fault(RESTARTING_FAULTS[index % 3 - 1], [name]):
            return
    start = time.monotonic()
    repeat_until_success(cluster, "node", "maintenance", name)
    cluster.run("cluster", "stop", name)
    campaign.machines.start(name)
    repeat_until_success(cluster, "node", "maintenance", name, "--end")
    campaign.workload.history.add_event("fault", start, time.monotonic(), name="maintenance", nodes=[name])


def upgrade_clients(campaign, servers):
    start = time.monotonic()
    for server in servers:
        server.kill()
        restart_server(server)
    campaign.workload.history.add_event("fault", start, time.monotonic(), name="gateway_restart")
    campaign.run_fault("orchestrator_restart")


def shard_buckets(workload):
    for name, clients in workload.clients.items():
        if clients[-1].kind == "bucket":
            for client in clients:
                client.has_shards = True
            repeat_until_success(workload.cluster, "volume", "resize", name, "--size", "16G", "--shard-size", "2M")


def run(cluster, options, history):
    new_binary, cluster.binary = cluster.binary, options.previous_fhv.resolve()
    machines = Machines(cluster, options.nodes, options.racks, options.link_rate,
                        disk_names=[f"n{index}" for index in range(options.nodes)],
                        arguments=["--backfill-grace", GRACE])
    workload = create_workload(cluster, list_volume_specs(options.volumes), options, history, key_count=64,
                               interval=0.004 * options.volumes)
    campaign = Campaign(machines, workload)
    cluster.mount_binary = cluster.binary  # The mounts are upgraded last.
    cluster.binary = new_binary  # The package replaces the command line before any process restarts.
    with workload:
        start_load(workload, options, operator_count=3, defers_snapshots=True)
        for index, name in enumerate(campaign.generator.sample(machines.names, options.nodes)):
            if index == options.nodes // 2:
                upgrade_clients(campaign, [server for server in workload.servers if server not in cluster.mounts])
            campaign.run_fault(campaign.generator.choice(MIXED_VERSION_FAULTS))
            workload.wait_until_redundant()
            upgrade_node(campaign, name, index)
        cluster.mount_binary = None
        upgrade_clients(campaign, [server for server in workload.servers if server in cluster.mounts])
        shard_buckets(workload)
        if options.snapshots or options.clones or options.standby:
            start_snapshots(workload, options)
            for fault in RESTARTING_FAULTS + MIXED_VERSION_FAULTS:
                campaign.run_fault(fault)
        campaign.run_fault("total_power_loss")
        workload.wait_for_progress()
    versions = {node["version"] for node in cluster.run_json("node", "list")["nodes"]}
    assert len(versions) == 1, f"the nodes run the versions {versions}"
    return {"version": versions.pop(), **workload.check()}
