"""A write hangs if only the path from its gateway to the owner drops packets above 1,500 bytes.

--control drops every packet on that path, and the gateway then uses a relay.
"""

import os
import subprocess

from fleet_harness import NbdConnection, log_message, run_main


def run_scenario(cluster, is_control):
    cluster.start_nodes(4)
    cluster.create_disk_on("disk", ["n0", "n1", "n2"])
    cluster.start_orchestrator()
    cluster.start_nbd_gateway(retry_timeout="60s")
    connection = NbdConnection("disk", timeout=150)
    connection.write_range(0, os.urandom(65536))
    script = ("table inet mtu {\nchain output {\ntype filter hook output priority 0;\n"
              f"meta skgid {cluster.get_group_id('nbd')} tcp dport {cluster.ports['n0']} "
              f"meta length >= {1 if is_control else 1501} drop\n}}\n}}\n")
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    try:
        connection.write_range(0, os.urandom(65536))
    except OSError as error:
        log_message(f"the write failed: {error}")
        cluster.run_command("status", verbose=True)
        return True
    return False


if __name__ == "__main__":
    run_main(run_scenario)
