"""A drain aborts its move to a node that is stopped directly after `node maintenance` returns.

--control stops the node 10 s later.
"""

import os
import signal
import time

from fleet_harness import MIB, log_message, require_condition, run_main, wait_until, write_disk


def get_move_id(cluster):
    return (cluster.query_json("volume", "show", "disk").get("move") or {}).get("id")


def run_scenario(cluster, is_control):
    cluster.start_nodes(4, rack_count=4)
    cluster.start_nbd_gateway()
    cluster.create_disk_on("disk", ["n0", "n1", "n2"], "64M")
    write_disk("disk", os.urandom(64 * MIB))
    cluster.start_orchestrator()
    cluster.start_process("drain", "drain", "--node", "n0", "--rate-limit", "1M")
    time.sleep(8)
    move = cluster.query_json("volume", "show", "disk")["move"]
    require_condition(move, "the drain has started no move")
    destination = next(name for name in ("n2", "n3") if name in move.values())
    cluster.run_command("node", "maintenance", destination, verbose=True)
    time.sleep(10 if is_control else 0)
    cluster.stop_process(destination, signal.SIGTERM)
    is_aborted = wait_until(lambda: get_move_id(cluster) != move["id"], 22, 0.5)
    log_message("the move was aborted" if is_aborted else "the move still exists")
    return is_aborted


if __name__ == "__main__":
    run_main(run_scenario)
