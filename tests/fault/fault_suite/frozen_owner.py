"""S1: a node freezes mid-move, and wakes believing that it still owns its volumes."""

import time

from fault_suite.machines import open_machines
from fault_suite.sharded_disks import list_sharded_specs
from fault_suite.workload import FLEET_KINDS, Workload, list_volume_specs, log_progress
from harness import wait_until


def add_options(parser):
    parser.add_argument("--nodes", type=int, default=10, help="the number of local nodes")
    parser.add_argument("--racks", type=int, default=5, help="the number of local racks")
    parser.add_argument("--node", default="n0", help="the node to freeze")
    parser.add_argument("--volumes", type=int, default=200, help="the volumes that it owns")
    parser.add_argument("--freeze-seconds", type=float, default=30, help="the minimum duration of the freeze")


def send_move_verb(cluster, verb, volume, node_name):
    return cluster.spawn("verb", verb, volume["name"], "--node", node_name, "--generation", volume["generation"],
                         "--move-id", f"s1-{volume['id']}")


def seed_moves(workload, names):
    cluster = workload.cluster
    nodes = [node["name"] for node in cluster.run_json("node", "list")["nodes"] if node["state"] == "active"]
    for index, name in enumerate(names):
        volume = workload.volumes[name]
        candidates = [node for node in nodes if node not in (volume["owner"], volume["mirror"], volume["witness"])]
        seed = send_move_verb(cluster, "seed", volume, candidates[index % len(candidates)])
        assert seed.wait() == 0, seed.stderr.read()
    workload.wait_for_volumes(
        lambda: [name for name in names if (workload.volumes[name]["move"] or {}).get("phase") != "ready"], "the seeds")


def resolve_moves(workload, names):
    """Hands off the seeds that outlived the freeze, as their caller would."""
    def list_moving():
        volumes = [volume for volume in workload.scan_volumes().values() if volume["name"] in names and volume["move"]]
        for volume in volumes:
            if volume["owner"] and volume["move"]["phase"] == "ready":
                send_move_verb(workload.cluster, "handoff", volume, volume["owner"]).wait()
        return [volume["name"] for volume in volumes]

    workload.wait_for_volumes(list_moving, "the end of the moves")


def run(cluster, options, history):
    machines = open_machines(cluster, options)
    specs = list_volume_specs(options.volumes, FLEET_KINDS, f"s1-{options.seed}", owner=options.node)
    key_count = 32 if options.sharded_disks or options.sharded_buckets else 8
    specs += list_sharded_specs(options, key_count, owner_names=[options.node, options.node, ""])
    workload = Workload(cluster, specs, options.seed, key_count, interval=0.002 * options.volumes,
                        retry_timeouts=("120s", "121s"), history=history)
    moved_names = list(workload.clients)[:max(3, options.volumes // 10)]
    with workload:
        workload.wait_until_healthy()
        seed_moves(workload, moved_names)
        owned_count = sum(workload.volumes[name]["owner"] == options.node for name in workload.clients)
        if options.cluster:
            machines.freeze(options.node)
        else:
            cluster.set_breakpoint(options.node, "release")
            send_move_verb(cluster, "handoff", workload.volumes[moved_names[0]], options.node)
            cluster.wait_for_breakpoint(options.node)
        start = time.monotonic()
        log_progress(f"{options.node} is frozen with {owned_count} volumes")
        try:
            # The tenants' next writes wait in the frozen node's sockets, and are overwritten at the new owners.
            workload.wait_for_progress()
            wait_until(lambda: time.monotonic() >= start + options.freeze_seconds, timeout=options.freeze_seconds + 1)
        finally:
            machines.resume(options.node)
        history.add_event("fault", start, time.monotonic(), name="freeze")
        workload.wait_for_progress()
        resolve_moves(workload, moved_names)
        workload.wait_until_healthy()
    return {"owned_volume_count": owned_count, **workload.check(allows_errors=False)}
