"""K7: both copies return with disk images from just before a write, and the volume serves without that write.

The witness is down during the write. The gateway is on one of the two hosts, and crashes with them. --control keeps
the witness running.
"""

from membership_harness import read_marker, require_condition, run_main, write_marker


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.start_nbd_gateway(retry_timeout="5s")
    cluster.create_disk("disk", "--owner", "n0", "--mirror", "n1")
    require_condition(write_marker("disk", "initial"), "the first write failed")
    for name in ("n0", "n1"):
        cluster.save_disk_image(name)
    if not is_control:
        cluster.stop_process("n2")
    require_condition(write_marker("disk", "latest"), "the second write failed")
    for name in ("nbd", "n0", "n1"):
        cluster.stop_process(name)
    for name in ("n0", "n1"):
        cluster.restore_disk_image(name)
        cluster.start_node(name)
    if not is_control:
        cluster.start_node("n2")
    cluster.start_nbd_gateway(retry_timeout="5s")
    text = read_marker("disk")
    cluster.run_command("volume", "list", verbose=True)
    return text == "initial"


run_main(run_scenario)
