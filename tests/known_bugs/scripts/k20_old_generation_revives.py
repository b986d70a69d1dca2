"""K20: two members return with old disk images while the third has missed the end of their generation.

In a fleet of three, the witness n2 is down while the volume is deleted. n0 and n1 then boot from earlier images, and
n2 returns with its own disk. --control restores only n0.
"""

import time

from membership_harness import log_message, read_marker, require_condition, run_main, write_marker


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.create_disk("disk", "--owner", "n0", "--mirror", "n1")
    cluster.start_nbd_gateway(retry_timeout="5s")
    require_condition(write_marker("disk", "initial"), "the first write failed")
    for name in ("n0", "n1"):
        cluster.save_disk_image(name)
    cluster.stop_process("n2")
    cluster.run_command("volume", "delete", "disk", "--force")
    for name in ("nbd", "n0", "n1"):
        cluster.stop_process(name)
    for name in ("n0",) if is_control else ("n0", "n1"):
        cluster.restore_disk_image(name)
    for name in ("n0", "n1", "n2"):
        cluster.start_node(name)
    time.sleep(3)

    owners = [name for volume in cluster.query_json("scan")["volumes"] for name in volume["authoritative"]]
    log_message("a full scan finds these authoritative copies:", owners)
    cluster.start_nbd_gateway(retry_timeout="5s")
    return read_marker("disk") == "initial" or len(owners) > 1


run_main(run_scenario)
