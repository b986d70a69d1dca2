"""The data of a deleted object stays allocated until a gateway uses the bucket again.

The gateway is restarted right after the delete, whose data is due after 4 s. With --control, it keeps running.
"""

import os
import time

from connector_harness import MIB, Client, log_message, run_script

SIZE = 16 * MIB
OBSERVATION_SECONDS = 25


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    gateway = cluster.start_gateway("--threads", 1, "--retry-timeout", "30s")
    client = Client(gateway, cluster.create_bucket("data"))
    client.send_request("PUT", "/data/object", body=os.urandom(SIZE), expected_status=200)
    client.send_request("DELETE", "/data/object", expected_status=204)
    if not is_control:
        gateway.kill_process()
        gateway.start_process()
    time.sleep(OBSERVATION_SECONDS)
    allocated_bytes = cluster.get_volume("data")["allocated_bytes"]
    log_message(f"{OBSERVATION_SECONDS} s after the delete, the empty bucket has {allocated_bytes} bytes allocated")
    return allocated_bytes >= SIZE


run_script(run_scenario)
