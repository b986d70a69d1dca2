"""OPS-7: `drain --pause` exits 0 but skips a node that has returned, which the next orchestrator then drains.

With --control, the node returns while the first orchestrator is still running.
"""

import http.client
import json
import os
import time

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
    cluster.create_disk_on("first", ["n0", "n1", "n2"], size="32M")
    cluster.create_disk_on("second", ["n5", "n6", "n7"], size="8M")
    cluster.start_nbd_gateway()
    write_disk("first", os.urandom(32 * MIB))
    write_disk("second", os.urandom(8 * MIB))
    cluster.stop_process("n4")
    cluster.start_orchestrator()
    call_api(cluster, "PUT", {"rate_limit": MIB})
    if is_control:
        cluster.start_node("n4")
        time.sleep(7)
    cluster.stop_process("orchestrator")
    if not is_control:
        cluster.start_node("n4")
    # The returned node accepts roles until an orchestrator cordons it.
    cluster.run_command("move", "second", "--to", "n4", check=not is_control, verbose=True)
    cluster.run_command("drain", "--rack", "r0", "--pause", verbose=True)
    members = cluster.get_members("second")
    cluster.start_orchestrator()
    has_moved = wait_until(lambda: cluster.get_members("second") != members, 40, 1)
    log_message(f"members at the pause: {members}, now: {cluster.get_members('second')}; {get_drain_state(cluster)}")
    require_condition("n0" in cluster.get_members("first"), "the drain of n0 was not paused")
    return has_moved


run_main(run_scenario)
