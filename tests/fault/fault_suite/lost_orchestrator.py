"""S3: the orchestrator is lost with moves in flight. A scan must name one owner per volume, and a new one go on."""

import time

from fault_suite.machines import open_machines, start_orchestrator
from fault_suite.rack_drain import Rack, add_rack_options
from fault_suite.workload import (FLEET_KINDS, create_volumes, list_shards, list_volume_specs, log_progress,
                                  map_in_parallel)
from harness import wait_until


def add_options(parser):
    add_rack_options(parser, node_count=600, rack_count=30, move_count=500)
    parser.add_argument("--volumes", type=int, default=50_000, help="the number of further, empty volumes")


def start_slow_drain(cluster, rack, options, move_count):
    """Returns once only the volumes with data are left. The rate limit holds their moves in flight."""
    drain = cluster.spawn("drain", "--rack", rack.name, "--allow-shared-rack", "--rate-limit", "100")
    wait_until(lambda: rack.count_roles() <= move_count, "the moves of the empty volumes", options.timeout, 1)
    return drain


def list_repeated_moves(cluster, moves):
    def list_move_ids(move):
        shard_arguments = ["--shard", move["shard"]] if move["shard"] else []
        history = cluster.run_json("volume", "history", move["volume"], *shard_arguments)["history"]
        # Before the drain, the orchestrator may have evened out the senders of the rack.
        return [entry["move_id"] for entry in history if entry["move_id"]
                and not (entry["initiator"] == "sender balance" and entry["generation"] <= move["generation"])]

    return [f"S3: {move} was completed as {move_ids}"
            for move, move_ids in zip(moves, map_in_parallel(list_move_ids, moves, 4)) if move_ids != [move["id"]]]


def run(cluster, options, history):
    open_machines(cluster, options)
    rack = Rack(cluster, options.rack)
    empty_specs = list_volume_specs(options.volumes, FLEET_KINDS, f"s3-{options.seed}-empty")
    create_volumes(cluster, empty_specs)
    workload = rack.create_workload(options, history)
    workload.scan_interval += options.volumes / 5000
    orchestrator = start_orchestrator(cluster)
    with workload:
        rack_bytes = rack.sum_allocated_bytes(workload.scan_volumes())
        sent_bytes = rack.sum_field("transfer_bytes_sent")
        move_count = sum(len(list_shards(workload.volumes[name])) for name in workload.clients)
        for process in (start_slow_drain(cluster, rack, options, move_count), orchestrator):
            process.kill()
        start = time.monotonic()
        volumes = workload.scan_volumes()
        scan_seconds = time.monotonic() - start
        moves = [{"volume": name, "shard": index, "generation": shard["generation"], **shard["move"]}
                 for name in workload.clients for index, shard in enumerate(list_shards(volumes[name]))
                 if shard["move"]]
        log_progress(f"the orchestrator is lost with {len(moves)} moves in flight; scan: {scan_seconds:.1f} s")
        names = [*workload.clients, *(spec["name"] for spec in empty_specs)]
        violations = [f"S3: the scan names no owner of {volumes.get(name, name)}" for name in names
                      if name not in volumes or not all(shard["owner"] for shard in list_shards(volumes[name]))]
        start_orchestrator(cluster)
        cluster.run("drain", "--rack", rack.name, "--resume", "--rate-limit", "0")
        wait_until(lambda: rack.count_roles() == 0, "the end of the drain", options.timeout, 1)
        finish_seconds = time.monotonic() - start
        sent_ratio = (rack.sum_field("transfer_bytes_sent") - sent_bytes) / rack_bytes
    violations += list_repeated_moves(cluster, moves)
    rack.uncordon()
    report = workload.check(allows_errors=False)
    return {"volume_count": len(volumes), "moves_in_flight": len(moves), "scan_seconds": round(scan_seconds, 2),
            "seconds_until_drained": round(finish_seconds, 1), "sent_bytes_per_moved_byte": round(sent_ratio, 3),
            **report, "violations": violations + report["violations"]}
