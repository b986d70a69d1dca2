"""Over TCP, a reader of a deleted snapshot silently continues in the next snapshot of that name.

With --control the gateway is not restarted, and the deletion is refused.
"""

from gateway_harness import QemuClient, run_program, run_script

READ_ONLY_PREFIX = ("sh", "-c", 'exec "$@" -r', "sh")


def create_snapshot(cluster, value):
    run_program("qemu-io", "-f", "raw", "-c", f"write -P {value} 0 8k", "nbd://127.0.0.1/disk")
    cluster.run_command("snapshot", "create", "disk@base")


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M")
    gateway = cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809")
    create_snapshot(cluster, 1)
    client = QemuClient(("127.0.0.1", 10809), "disk@base", READ_ONLY_PREFIX)
    client.run_command("read -P 1 0 4k")
    if not is_control:
        gateway.restart_process()
    if not cluster.try_command("snapshot", "delete", "disk@base"):
        return False
    create_snapshot(cluster, 2)
    return client.try_command("read -P 2 0 4k")


run_script(run_scenario)
