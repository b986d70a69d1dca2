"""API-3, OPS-4: the drain of a rack with a dead node is lost once the three holders of that node's drain are drained.

With --control, the second drained rack is r1, which has no holder.
"""

import http.client
import json
import time

from fleet_harness import log_message, require_condition, run_main, wait_until

DRAIN_PATH = "/api/v1/drains/rack/r4"
RACKS = {"r0": ["n0", "n1", "n2"], "r1": ["n3"], "r2": ["n4"], "r3": ["n5"], "r4": ["n6", "n7"]}


def call_api(cluster, method, body=None):
    token = cluster.run_command("orchestrator", "token").stdout.strip()
    connection = http.client.HTTPConnection("127.0.0.1", 7380, timeout=60)
    connection.request(method, DRAIN_PATH, body and json.dumps(body), {"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    document = json.loads(response.read())
    require_condition(response.status < 300, f"{method} replied {response.status}: {document}")
    return document


def get_drain_state(cluster):
    return call_api(cluster, "GET")["state"]


def run_scenario(cluster, is_control):
    for rack, names in RACKS.items():
        for name in names:
            cluster.add_node(name, rack)
    cluster.start_nodes(0)
    cluster.create_disk_on("disk", ["n7", "n4", "n5"])
    cluster.stop_process("n7")
    cluster.start_orchestrator()
    call_api(cluster, "PUT")
    require_condition(wait_until(lambda: get_drain_state(cluster) == "drained", 60, 1), "r4 was not drained")
    rack = "r1" if is_control else "r0"
    cluster.run_command("drain", "--rack", rack, verbose=True)
    time.sleep(35)  # Exceeds the orchestrator's longest scan interval.
    for name in RACKS[rack]:
        cluster.erase_node(name)
        cluster.run_command("cluster", "remove-node", name)
        cluster.distribute_files()
    log_message("before n7 returns:", get_drain_state(cluster))
    cluster.start_node("n7")
    time.sleep(2)
    wait_until(lambda: get_drain_state(cluster) == "drained", 35, 1)
    state = get_drain_state(cluster)
    names = [f"new-{index}" for index in range(8)]
    cluster.run_command("volume", "create", *names, "--kind", "block", "--size", "1M")
    placed_names = [name for name in names if "n7" in cluster.get_members(name)]
    log_message(f"after n7 has returned: {state}; volumes on n7: {placed_names}")
    return state != "drained" or bool(placed_names)


run_main(run_scenario)
