"""OBJ-14: after a move, the put of a dead gateway holds its quota for longer than a minute.

With --control, the bucket does not move.
"""

import time

from connector_harness import Client, log_message, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    key = cluster.create_bucket("data")
    gateway = cluster.start_gateway()
    observer = Client(cluster.start_gateway("--retry-timeout", "30s"), key)

    def get_used_bytes():
        return int(observer.send_request("HEAD", "/data", expected_status=200).headers["x-fhv-used-bytes"])

    connection = Client(gateway, key).start_request("PUT", "/data/key", headers={"content-length": 8 << 20})
    wait_until(lambda: get_used_bytes() > 0, "the staging of the put")
    gateway.kill_process()
    connection.close()
    if not is_control:
        cluster.run_command("move", "data", "--to", cluster.get_volume("data")["mirror"])
    time.sleep(70)
    used_bytes = get_used_bytes()
    log_message(f"after 70 s, the empty bucket uses {used_bytes} bytes")
    return used_bytes > 0


run_script(run_scenario)
