"""Without an orchestrator, an owner that was cut off during the drain of a cut-off node makes that node a mirror.

--control keeps the owner connected.
"""

import subprocess
import time

from membership_harness import log_message, require_condition, run_main, write_marker

DISK_NAMES = [f"disk{index}" for index in range(24)]


def run_scenario(cluster, is_control):
    cluster.start_nodes(8, rack_count=8, capacity="300M")
    cluster.start_nbd_gateway()
    cluster.create_disk("first", "--owner", "n1", "--mirror", "n2", size="1M")  # Builds the name index.
    rules = "\n".join(f"th dport {cluster.ports[name]} drop" for name in (["n5"] if is_control else ["n5", "n0"]))
    subprocess.run(["nft", "-f", "-"], check=True, text=True,
                   input=f"table inet fault {{\nchain input {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n")
    cluster.run_command("drain", "--node", "n5", verbose=True)
    subprocess.run("nft delete table inet fault".split(), check=True)
    time.sleep(5)
    for name in DISK_NAMES:
        cluster.create_disk(name, "--owner", "n0", "--mirror", "n1", size="1M")
        require_condition(write_marker(name, "data"), f"the write to {name} failed")
    cluster.run_command("node", "cordon", "n2", "n3", "n6", "n7")  # A cordoned witness yields to a spare.
    cluster.run_command("node", "maintenance", "n1")
    role_count = sum("n5" in cluster.get_members(name) for name in DISK_NAMES)
    log_message(f"the drained node n5 has {role_count} roles")
    return role_count > 0


if __name__ == "__main__":
    run_main(run_scenario)
