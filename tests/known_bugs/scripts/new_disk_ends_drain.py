"""Two stopped nodes are drained, and then start with empty disks. Both gain copies, so their erasure loses a volume.

With --control, the drain is repeated before the erasure.
"""
from fleet_harness import log_message, read_marker, require_condition, run_main, write_marker

DRAINED_NAMES = ("n0", "n1")


def test_erasure(cluster, is_control):
    cluster.start_nodes(6, rack_count=6)
    cluster.start_nbd_gateway(retry_timeout="3s")
    for index in range(12):
        cluster.create_disk(f"other{index}")
    for name in DRAINED_NAMES:
        cluster.erase_node(name)
        cluster.run_command("drain", "--node", name, timeout=30)
    for name in DRAINED_NAMES:
        cluster.start_node(name)
    cluster.create_disk("disk")
    require_condition(write_marker("disk", "data"), "the write before the erasure failed")
    log_message("the members are", cluster.get_members("disk"))
    if is_control:
        cluster.run_command("drain", "--node", "n0", "--node", "n1", timeout=30)
    for name in DRAINED_NAMES:
        cluster.erase_node(name)
    return read_marker("disk") != "data"


run_main(test_erasure)
