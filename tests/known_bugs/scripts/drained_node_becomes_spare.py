"""A node that was dead during its drain returns, and a failover makes it a member.

With --control the node runs during its drain.
"""

from gateway_harness import run_script


def run_scenario(cluster, is_control):
    cluster.start_nodes(4)
    cluster.run_command("node", "cordon", "n3")
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M", "--owner", "n0",
                        "--mirror", "n1")
    cluster.run_command("node", "uncordon", "n3")
    if not is_control:
        cluster.run_command("cluster", "stop", "n3")
    cluster.run_command("drain", "--node", "n3", "--allow-shared-rack")
    if not is_control:
        cluster.run_command("cluster", "start", "n3")
    cluster.signal_node("n0")
    generation = str(cluster.get_volume("disk")["generation"])
    cluster.run_command("verb", "failover", "disk", "--node", "n1", "--generation", generation)
    volume = cluster.get_volume("disk")
    return "n3" in (volume["mirror"], volume["witness"])


run_script(run_scenario)
