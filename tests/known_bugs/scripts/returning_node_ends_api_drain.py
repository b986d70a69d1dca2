"""A rack's API drain disappears if one of its nodes was rebooting at the request, and the orchestrator is replaced.

With --control, the first orchestrator keeps running.
"""

import http.client
import json
import os
import time

from fleet_harness import MIB, log_message, require_condition, run_main, wait_until, write_disk


def call_api(token, method, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", 7380, timeout=60)
    connection.request(method, "/api/v1/drains/rack/r0", body and json.dumps(body),
                       {"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    document = json.loads(response.read())
    require_condition(response.status < 300, f"{method} replied {response.status}: {document}")
    return document


def run_scenario(cluster, is_control):
    cluster.start_nodes(8, rack_count=4)
    cluster.create_disk_on("first", ["n0", "n1", "n2"], size="16M")
    cluster.create_disk_on("second", ["n4", "n5", "n6"], size="16M")
    token = cluster.run_command("orchestrator", "token").stdout.strip()
    cluster.start_orchestrator()
    cluster.start_nbd_gateway()
    for name in ("first", "second"):
        write_disk(name, os.urandom(16 * MIB))
    cluster.stop_process("n4")
    log_message("PUT:", call_api(token, "PUT", {"rate_limit": MIB}))
    time.sleep(2)
    if not is_control:
        cluster.stop_process("orchestrator")
        cluster.start_orchestrator()
    time.sleep(2)
    document = call_api(token, "GET")
    log_message("before n4 returns:", document)
    cluster.start_node("n4")
    is_drained = wait_until(lambda: call_api(token, "GET")["state"] == "drained", 35, 1)
    log_message("after n4 has returned:", call_api(token, "GET"))
    names = [f"new-{index}" for index in range(6)]
    cluster.run_command("volume", "create", *names, "--kind", "block", "--size", "1M")
    log_message("volumes on n4:", [name for name in ["second", *names] if "n4" in cluster.get_members(name)])
    return not is_drained


run_main(run_scenario)
