"""ORC-1, OPS-8: a new orchestrator never ends a drain that has a node which only its peers reach.

With --control, the first orchestrator keeps running.
"""

import http.client
import json
import os

from fleet_harness import MIB, log_message, require_condition, run_main, wait_until, write_disk

DRAIN_PATH = "/api/v1/drains/rack/r0"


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
    cluster.start_nodes(8, rack_count=4)
    cluster.create_disk_on("disk", ["n0", "n1", "n2"], size="8M")
    cluster.start_nbd_gateway()
    write_disk("disk", os.urandom(8 * MIB))
    cluster.partition_network(["orchestrator"], ["n4"])
    cluster.start_orchestrator()
    call_api(cluster, "PUT", {"rate_limit": MIB})
    if not is_control:
        cluster.stop_process("orchestrator")
        cluster.start_orchestrator()
    is_drained = wait_until(lambda: get_drain_state(cluster) == "drained", 75, 1)
    log_message(call_api(cluster, "GET"))
    names = [f"new-{index}" for index in range(8)]
    cluster.run_command("volume", "create", *names, "--kind", "block", "--size", "1M")
    log_message("volumes on n4:", [name for name in names if "n4" in cluster.get_members(name)])
    return not is_drained


run_main(run_scenario)
