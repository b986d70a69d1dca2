"""A TCP handshake that races with a deletion succeeds unrecorded, and its client writes to the next disk of that name.

With --control each deletion starts after the handshake has ended.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_harness import QemuClient, log_message, run_program, run_script

ATTEMPT_COUNT = 300
MAX_DELAY_SECONDS = 0.02


def delete_disk(cluster, name):
    time.sleep(random.uniform(0, MAX_DELAY_SECONDS))
    return cluster.run_command("volume", "delete", name, check=False).returncode == 0


def try_open_disk(name):
    time.sleep(random.uniform(0, MAX_DELAY_SECONDS))
    try:
        return QemuClient(("127.0.0.1", 10809), name)
    except RuntimeError:
        return None


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    gateway = cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809", "--retry-timeout", "60s")
    for index in range(20 if is_control else ATTEMPT_COUNT):
        name = f"disk{index}"
        creation = ("volume", "create", name, "--kind", "block", "--size", "1M")
        cluster.run_command(*creation)
        client = try_open_disk(name) if is_control else None
        with ThreadPoolExecutor() as executor:
            deletion = executor.submit(delete_disk, cluster, name)
            client = client or try_open_disk(name)
        if client is None:
            continue
        if deletion.result() and cluster.try_command(*creation):
            log_message(f"attempt {index}: the handshake, the deletion and the creation all succeeded")
            uri = f"nbd://127.0.0.1/{name}"
            run_program("qemu-io", "-f", "raw", "-c", "write -P 2 0 4k", uri)
            gateway.restart_process()
            client.try_command("write -P 1 0 4k")
            return run_program("qemu-io", "-f", "raw", "-c", "read -P 1 0 4k", uri, check=False).returncode == 0
        client.close_disk()
    return False


run_script(run_scenario)
