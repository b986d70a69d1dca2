"""On a Unix socket, a reader of a deleted snapshot silently continues in the next snapshot of that name.

With --disk, a client of a --read-only gateway reads another tenant's new disk of the deleted disk's name.
With --control the gateway is not restarted, and the deletion is refused.
"""

import sys

from gateway_harness import QemuClient, run_program, run_script

READ_ONLY_PREFIX = ("sh", "-c", 'exec "$@" -r', "sh")


def write_pattern(value):
    run_program("qemu-io", "-f", "raw", "-c", f"write -P {value} 0 8k", "nbd://127.0.0.1/disk")


def run_scenario(cluster, is_control):
    is_disk = "--disk" in sys.argv
    cluster.start_nodes(3)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M", "--tenant", "first")
    cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809")
    write_pattern(1)
    if not is_disk:
        cluster.run_command("snapshot", "create", "disk@base")
    gateway = cluster.start_unix_gateway(*(["--read-only"] if is_disk else []))
    client = QemuClient(cluster.socket_path, "disk" if is_disk else "disk@base", READ_ONLY_PREFIX)
    client.run_command("read -P 1 0 4k")
    if not is_control:
        gateway.restart_process()
    if not cluster.try_command(*(["volume", "delete", "disk"] if is_disk else ["snapshot", "delete", "disk@base"])):
        return False
    if is_disk:
        cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M", "--tenant", "second")
    write_pattern(2)
    if not is_disk:
        cluster.run_command("snapshot", "create", "disk@base")
    return client.try_command("read -P 2 0 4k")


run_script(run_scenario)
