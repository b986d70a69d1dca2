"""After a gateway restart, a detached tree still blocks a Linux client's mount of another, attached tree.

The client has mounted with wsize=65536, and writes back 32 MiB to the detached tree, which is more than 256 calls.
--control: the gateway does not restart.
"""

import time

from client_harness import NFS_OPTIONS, Guest, log_message, run_script

READ_TIMEOUT_SECONDS = 80
MAX_EXPECTED_SECONDS = 15


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.run_command("volume", "create", "moving", "healthy", "--kind", "file")
    gateway = cluster.start_server("gateway", "nfs", "--listen", "127.0.0.1:2049", "--retry-timeout", "60s")
    guest = Guest(cluster, memory_mib=1024, modules=["nfsv3"])
    for name in "moving", "healthy":
        guest.run_command(f"mkdir /{name} && mount -t nfs -o {NFS_OPTIONS},wsize=65536 10.0.2.2:/{name} /{name}")
    guest.run_command("echo content > /healthy/file; mkfifo /tmp/input; dd if=/tmp/input of=/moving/file bs=64k & "
                      "exec 5> /tmp/input; sleep 2")
    if not is_control:
        gateway.restart_process()
    volume = cluster.get_volume("moving")
    cluster.run_command("verb", "detach", "moving", "--node", volume["owner"], "--generation", volume["generation"])
    guest.run_command("dd if=/dev/zero bs=1M count=32 >&5 2> /dev/null & exec 5>&-; sleep 10")
    start_time = time.monotonic()
    try:
        guest.run_command("cat /healthy/file", READ_TIMEOUT_SECONDS)
        outcome = "returned"
    except TimeoutError:
        outcome = "had not returned"
    duration = time.monotonic() - start_time
    log_message(f"a read from the attached tree {outcome} after {duration:.1f} s")
    return duration > MAX_EXPECTED_SECONDS


run_script(run_scenario)
