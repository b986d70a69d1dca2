"""After a restart of all members, one of which missed generations, two unrelated dead hosts keep a volume stopped.

--control leaves one of those hosts running.
"""

from membership_harness import read_marker, require_condition, run_main, write_marker


def run_scenario(cluster, is_control):
    cluster.start_nodes(7, rack_count=7)
    cluster.create_disk("disk", "--owner", "n0", "--mirror", "n1")
    cluster.start_nbd_gateway(retry_timeout="10s")
    require_condition(write_marker("disk", "latest"), "the write failed")
    members = cluster.get_members("disk")
    cluster.stop_process(members[2])
    for size in ("1G", "2G"):
        cluster.run_command("volume", "resize", "disk", "--size", size)
    other_names = [name for name in cluster.ports if name not in members]
    for name in [*other_names[:1 if is_control else 2], *members[:2]]:
        cluster.stop_process(name)
    for name in members:
        cluster.start_node(name)
    return read_marker("disk") != "latest"


if __name__ == "__main__":
    run_main(run_scenario)
