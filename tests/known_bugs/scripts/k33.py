"""A write that needs index blocks that are damaged beyond their parity ends the node's process.

20 consecutive blocks of one table are overwritten. With --control, one is, which the parity restores.
"""

import os
import time
from pathlib import Path

from connector_harness import KIB, Client, log_message, run_script

BLOCK_SIZE = 4 * KIB


def damage_index(directory, content, block_count):
    for path in Path(directory, "index").glob("*.sst"):
        if (offset := path.read_bytes().find(content)) >= 0:
            with path.open("r+b") as table:
                return os.pwrite(table.fileno(), b"x" * (block_count * BLOCK_SIZE), offset - offset % BLOCK_SIZE)
    raise RuntimeError(f"no table in {directory} holds the object")


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    key = cluster.create_bucket("data", "--owner", "n0", "--mirror", "n1")
    client = Client(cluster.start_gateway("--threads", 1, "--retry-timeout", "30s"), key)
    objects = [os.urandom(1000) for _ in range(400)]  # Objects of up to 1 KiB are stored in the index.
    for index, body in enumerate(objects):
        client.send_request("PUT", f"/data/{index:03}", body=body, expected_status=200)
    directory = cluster.get_data_directory("n1")
    for command in ("down", "up", "down"):  # A start moves the replayed log into the index.
        cluster.run_command("cluster", command)
    damage_index(directory, objects[100][:32], 1 if is_control else 20)
    cluster.run_command("cluster", "up")
    for index in range(100, 110):
        client.send_request("PUT", f"/data/{index:03}", body=objects[index])
    time.sleep(5)
    has_exited = cluster.get_node_pid("n1") is None
    log_message(f"n1 has exited: {has_exited}")
    log_message(Path(cluster.directory, "logs/n1.log").read_text().splitlines()[-1])
    return has_exited


run_script(run_scenario)
