"""Both copies return with old disk images, their witness has missed the next generation, and the other nodes are down.

The witness is replaced while it is down, and a write follows. --control keeps the other nodes running.
"""

from membership_harness import read_marker, require_condition, run_main, write_marker


def run_scenario(cluster, is_control):
    cluster.start_nodes(5, rack_count=5)
    cluster.create_disk("disk", "--owner", "n0", "--mirror", "n1")
    members = cluster.get_members("disk")
    cluster.start_nbd_gateway(retry_timeout="5s")
    require_condition(write_marker("disk", "initial"), "the first write failed")
    for name in ("n0", "n1"):
        cluster.save_disk_image(name)
    cluster.stop_process(members[2])
    cluster.run_command("drain", "--node", members[2])
    require_condition(write_marker("disk", "latest"), "the second write failed")
    cluster.wait_until_redundant("disk")
    for name in ("nbd", "n0", "n1") if is_control else list(cluster.processes):
        cluster.stop_process(name)
    for name in ("n0", "n1"):
        cluster.restore_disk_image(name)
    for name in members:
        cluster.start_node(name)
    cluster.start_nbd_gateway(retry_timeout="5s")
    return read_marker("disk") == "initial"


run_main(run_scenario)
