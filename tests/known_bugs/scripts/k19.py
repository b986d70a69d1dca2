"""A get ends early if its gateway stalls in the get's first second, and the object is deleted meanwhile.

With --control, the stall begins after 3 s.
"""

import http.client
import signal
import time

from connector_harness import Client, log_message, run_script

OBJECT_SIZE = 64 << 20


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    key = cluster.create_bucket("data")
    gateway = cluster.start_gateway()
    reader, writer = Client(gateway, key), Client(cluster.start_gateway(), key)
    writer.send_request("PUT", "/data/key", body=bytes(OBJECT_SIZE), expected_status=200)
    response = reader.start_request("GET", "/data/key").getresponse()
    time.sleep(3 if is_control else 0)
    gateway.process.send_signal(signal.SIGSTOP)
    writer.send_request("DELETE", "/data/key", expected_status=204)
    time.sleep(6)
    gateway.process.send_signal(signal.SIGCONT)
    try:
        size = len(response.read())
    except http.client.IncompleteRead as error:
        size = len(error.partial)
    log_message(f"the get returned {size} of {OBJECT_SIZE} bytes")
    return size != OBJECT_SIZE


run_script(run_scenario)
