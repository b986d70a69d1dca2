"""SHD-5, DSK-6: `accept-loss` cannot resume a shard whose two disks are lost, so its bucket or disk never recovers.

With --control, the two disks return from old images instead.
"""

import os
import time

from connector_harness import MIB, Client, log_message, open_disk, run_script

COPY_NAMES = ["n2", "n3"]


def run_scenario(cluster, is_control):
    cluster.start_nodes(7)
    client = Client(cluster.start_gateway("--threads", 1), cluster.create_bucket("logs", "--shard-size", "16M"))
    client.send_request("PUT", "/logs/filler", body=os.urandom(16 * MIB), expected_status=200)
    client.send_request("PUT", "/logs/early", body=os.urandom(2 * MIB), expected_status=200)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "48M", "--shard-size", "16M")
    for name, shard_count in (("logs", 2), ("disk", 3)):
        for index in range(shard_count):
            cluster.place_copies(name, index, COPY_NAMES if index == 1 else ["n0", "n1"])
    if is_control:
        cluster.save_disk_images(COPY_NAMES)
        time.sleep(3)  # A put avoids a shard that is still recovering.
    client.send_request("PUT", "/logs/lost", body=os.urandom(2 * MIB), expected_status=200)
    open_disk(cluster.start_nbd_gateway("host17")[1], "disk").pwrite(b"lost", 16 * MIB)
    time.sleep(6)  # The witnesses learn the committed sequences.

    cluster.restore_disk_images(COPY_NAMES)
    time.sleep(8)
    if not is_control:
        cluster.run_command("node", "retire", *COPY_NAMES, "--powered-off")
        time.sleep(8)
    has_failure = False
    for command in ("volume accept-loss logs", "volume accept-loss disk", "attachment take disk --holder host18"):
        result = cluster.run_command(*command.split(), check=False)
        log_message(f"{command} exits {result.returncode}: {result.stderr.strip()}")
        has_failure |= result.returncode != 0
    for method, body in (("GET", None), ("PUT", os.urandom(MIB))):
        start_time = time.monotonic()
        status = client.send_request(method, "/logs/lost", body=body).status
        log_message(f"{method} of the lost object: {status} after {time.monotonic() - start_time:.1f} s")
    return has_failure


run_script(run_scenario)
