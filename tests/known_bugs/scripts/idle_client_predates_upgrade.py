"""A client of an imported, never-written disk is idle throughout an upgrade, and later writes to restored content.

The cluster starts with FHV_PREVIOUS_BINARY. With --control the gateway renews its lease at the upgraded owner.
"""

import time

from gateway_harness import QemuClient, get_previous_binary, run_program, run_script


def run_scenario(cluster, is_control):
    previous_binary = get_previous_binary()
    cluster.start_nodes(3, binary=previous_binary)
    cluster.run_command("volume", "create", "source", "--kind", "block", "--size", "16M", binary=previous_binary)
    gateway = cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809", "--retry-timeout", "60s",
                                   binary=previous_binary)
    for value, options in (1, ""), (2, "--since s1"):
        run_program("qemu-io", "-f", "raw", "-c", f"write -P {value} 0 4k", "nbd://127.0.0.1/source")
        cluster.run_command("snapshot", "create", f"source@s{value}", binary=previous_binary)
        run_program("sh", "-c", f'"$0" snapshot export source@s{value} {options} | "$0" snapshot import disk',
                    previous_binary, env=cluster.environment)
    client = QemuClient(("127.0.0.1", 10809), "disk")
    client.run_command("read -P 2 0 4k")
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up")
    if is_control:
        client.run_command("read 0 4k")
        time.sleep(5)
    gateway.restart_process(cluster.binary)
    if not cluster.try_command("snapshot", "restore", "disk@s1"):
        return False
    return client.try_command("read -P 1 0 4k") and client.try_command("write -P 3 0 4k")


run_script(run_scenario)
