"""After the upgrade, the next incremental import into a replica is refused, although no NBD client ever opened it.

With --control every step runs with FHV_BINARY.
"""

import subprocess

from gateway_harness import get_previous_binary, log_message, run_program, run_script


def copy_snapshot(cluster, binary, *arguments):
    stream = subprocess.check_output([binary, "snapshot", "export", *arguments], env=cluster.environment)
    result = subprocess.run([binary, "snapshot", "import", "replica"], env=cluster.environment, input=stream,
                            capture_output=True)
    log_message(f"the import of {arguments[0]} exited with {result.returncode}: {result.stderr.decode().strip()}")
    return result.returncode == 0


def run_scenario(cluster, is_control):
    first_binary = cluster.binary if is_control else get_previous_binary()
    cluster.start_nodes(3, first_binary)
    gateway = cluster.start_unix_gateway(binary=first_binary)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M", binary=first_binary)
    for value, name in enumerate(("first", "second", "third"), 1):
        run_program("qemu-io", "-f", "raw", "-c", f"write -P {value} 0 4k",
                    f"nbd+unix:///disk?socket={cluster.socket_path}")
        cluster.run_command("snapshot", "create", f"disk@{name}", binary=first_binary)
    if not copy_snapshot(cluster, first_binary, "disk@first"):
        raise RuntimeError("the full import failed")
    if not copy_snapshot(cluster, first_binary, "disk@second", "--since", "first"):
        raise RuntimeError("the first incremental import failed")
    cluster.run_command("cluster", "down", binary=first_binary)
    cluster.run_command("cluster", "up")
    gateway.restart_process(cluster.binary)
    return not copy_snapshot(cluster, cluster.binary, "disk@third", "--since", "second")


run_script(run_scenario)
