"""API-3: the state of a drain changes from `drained` to `none` when its node, down at the request, is switched off.

With --control, the node is running at the request.
"""

import http.client
import json
import time

from fleet_harness import log_message, require_condition, run_main, wait_until

DRAIN_PATH = "/api/v1/drains/node/n5"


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
    cluster.start_nodes(6, rack_count=6)
    cluster.create_disk_on("disk", ["n5", "n1", "n2"])
    if not is_control:
        cluster.stop_process("n5")
    cluster.start_orchestrator()
    call_api(cluster, "PUT")
    require_condition(wait_until(lambda: get_drain_state(cluster) == "drained", 60, 1), "n5 was not drained")
    if not is_control:
        cluster.start_node("n5")
    time.sleep(8)
    require_condition(get_drain_state(cluster) == "drained", "the running node n5 is not drained")
    cluster.stop_process("n5")
    time.sleep(2)
    state = get_drain_state(cluster)
    log_message("after n5 is switched off:", state)
    return state == "none"


run_main(run_scenario)
