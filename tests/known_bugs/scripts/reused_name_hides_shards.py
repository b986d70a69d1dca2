"""The deletion of a volume whose root's nodes are retired frees its name, so a new volume hides the remaining shards.

--control deletes the volume before the nodes fail.
"""

import json
import tempfile

from membership_harness import require_condition, run_main


def run_scenario(cluster, is_control):
    cluster.start_nodes(7, rack_count=7)
    shard_nodes = [{"owner": f"n{index}", "mirror": f"n{index + 1}"} for index in (0, 2, 4)]
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump({"name": "disk", "kind": "block", "size": "3M", "shard_size": "1M", "shard_nodes": shard_nodes}, file)
        file.flush()
        cluster.run_command("volume", "create", "--from", file.name)
    members = cluster.get_members("disk")
    if is_control:
        cluster.run_command("volume", "delete", "disk")
    for name in reversed(members):
        cluster.stop_process(name)
    cluster.run_command("node", "retire", *members, "--powered-off", "--not-deleted", "--current-inventory")
    cluster.run_command("volume", "delete", "disk", check=False)
    if cluster.run_command("volume", "create", "disk", "--kind", "file", check=False).returncode != 0:
        return False
    kinds = [volume["kind"] for volume in json.loads(cluster.run_command("scan", "--json").stdout)["volumes"]]
    require_condition("file" in kinds, "the scan lacks the new volume")
    return "block" in kinds


if __name__ == "__main__":
    run_main(run_scenario)
