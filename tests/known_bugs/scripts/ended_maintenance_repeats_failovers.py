"""A waiting `node maintenance` ignores `--end`: it keeps waiting, and forces a failover every 15 s.

With --control `--end` is not run.
"""

import contextlib
import subprocess

from gateway_harness import MIB, log_message, run_program, run_script, wait_until


def get_node_state(cluster, name):
    return next(node["state"] for node in cluster.run_json("node", "list")["nodes"] if node["name"] == name)


def run_scenario(cluster, is_control):
    cluster.start_nodes(4)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M", "--owner", "n2",
                        "--mirror", "n3")
    cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809")
    run_program("qemu-io", "-f", "raw", "-c", "write -P 3 0 16M", "nbd://127.0.0.1/disk")
    cluster.run_command("snapshot", "create", "disk@base")
    stream = subprocess.run([cluster.binary, "snapshot", "export", "disk@base"], env=cluster.environment,
                            capture_output=True, check=True).stdout
    importer = subprocess.Popen([cluster.binary, "snapshot", "import", "copy", "--owner", "n0", "--mirror", "n1"],
                                env=cluster.environment, stdin=subprocess.PIPE)
    importer.stdin.write(stream[:12 * MIB])
    importer.stdin.flush()
    maintenance = subprocess.Popen([cluster.binary, "node", "maintenance", "n0"], env=cluster.environment,
                                   stderr=subprocess.DEVNULL)
    wait_until(lambda: get_node_state(cluster, "n0") == "maintenance", "the maintenance of n0")
    if not is_control:
        cluster.run_command("node", "maintenance", "n0", "--end")
    importer.communicate(stream[12 * MIB:])
    with contextlib.suppress(subprocess.TimeoutExpired):
        maintenance.wait(45)
    causes = [entry["cause"] for entry in cluster.run_json("volume", "history", "copy")["history"]]
    state = get_node_state(cluster, "n0")
    log_message(f"exit status {maintenance.returncode}, n0 is {state}, owner {cluster.get_volume('copy')['owner']}, "
                f"causes {causes}")
    return state != "maintenance" and (maintenance.returncode in (0, None) or "maintenance" in causes)


run_script(run_scenario)
