"""Two of four registrars return with disk images from before a creation, and the name is created again.

The registrar n3 misses the creation, and n2, the only other node with a record of the volume, is down during the second
one. --control restores only n0.
"""

from membership_harness import require_condition, run_main, wait_until


def run_scenario(cluster, is_control):
    cluster.start_nodes(4, rack_count=1)
    cluster.create_disk("first")  # Builds the name index.
    for name in ("n0", "n1"):
        cluster.save_disk_image(name)
    cluster.stop_process("n3")
    cluster.create_disk("disk", "--owner", "n2", "--mirror", "n0")
    cluster.stop_process("n2")
    for name in ("n0",) if is_control else ("n0", "n1"):
        cluster.restore_disk_image(name)
        cluster.start_node(name)
    cluster.start_node("n3")

    result = cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "32M", check=False,
                                 verbose=True)
    if result.returncode != 0:
        return False
    cluster.start_node("n2")

    def count_volumes():
        return [volume["name"] for volume in cluster.query_json("scan", check=False)["volumes"]].count("disk")

    require_condition(wait_until(lambda: count_volumes() == 2, 20), "the scan does not list both volumes")
    return True


run_main(run_scenario)
