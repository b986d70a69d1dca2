"""OPS-7: a drain that `node uncordon` ended with exit status 0 during the outage of one rack resumes afterwards.

With --control, the failed rack is r1, which has no holder of the drain.
"""

import http.client
import json

from fleet_harness import log_message, require_condition, run_main, wait_until

DRAIN_PATH = "/api/v1/drains/node/n8"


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


def get_node_state(cluster):
    return cluster.query_json("node", "list")["nodes"][8]["state"]


def run_scenario(cluster, is_control):
    for index in range(9):
        cluster.add_node(f"n{index}", f"r{index // 3}")
    cluster.start_nodes(0)
    cluster.create_disk("disk")
    cluster.stop_process("n8")
    cluster.start_orchestrator()
    call_api(cluster, "PUT")
    require_condition(wait_until(lambda: get_drain_state(cluster) == "drained", 60, 1), "n8 was not drained")
    failed_names = ["n3", "n4", "n5"] if is_control else ["n0", "n1", "n2"]
    for name in failed_names:
        cluster.stop_process(name)
    cluster.start_node("n8")
    wait_until(lambda: get_node_state(cluster) != "active", 10, 1)
    log_message(f"n8 has returned: drain {get_drain_state(cluster)}, node {get_node_state(cluster)}")
    cluster.run_command("node", "uncordon", "n8", verbose=True)
    for name in failed_names:
        cluster.start_node(name)
    has_resumed = wait_until(lambda: get_node_state(cluster) != "active", 20, 1)
    log_message(f"the rack has returned: drain {get_drain_state(cluster)}, node {get_node_state(cluster)}")
    return has_resumed


run_main(run_scenario)
