"""OWN-8, P4: an offline move stays detached indefinitely if the owner cannot connect to its running destination.

With --control, the partition drops both directions. With --orchestrator, an orchestrator runs.
"""

import sys

from fleet_harness import read_marker, require_condition, run_main, wait_until, write_marker


def run_scenario(cluster, is_control):
    def get_state():
        return cluster.query_json("scan")["volumes"][0]["state"]

    cluster.start_nodes(4, rack_count=4)
    cluster.create_disk_on("disk", ["n0", "n1", "n2"])
    cluster.start_nbd_gateway()
    require_condition(write_marker("disk", "data"), "the first write failed")
    if "--orchestrator" in sys.argv:
        cluster.start_orchestrator()
    cluster.partition_network(["n0"], ["n3"], is_one_way=True)
    move = cluster.start_process("move", "move", "disk", "--to", "n3", "--offline")
    require_condition(wait_until(lambda: get_state() == "detached", 30), "the move did not detach the volume")
    if is_control:
        cluster.partition_network(["n0"], ["n3"])
    wait_until(lambda: move.poll() is not None and get_state() == "attached", 170, 1)
    cluster.run_command("volume", "show", "disk", verbose=True)
    return read_marker("disk") != "data"


run_main(run_scenario)
