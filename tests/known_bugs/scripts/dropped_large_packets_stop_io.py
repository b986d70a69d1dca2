#!/usr/bin/python3
"""An owner that receives only small packets, as behind a switch port with a wrong MTU, is never failed over.

--mirror applies the fault to the mirror, which is replaced after about 80 s.
--control drops all packets to that node instead.
"""

import contextlib
import subprocess
import sys
import threading
import time

import nbd
from membership_harness import log_message, open_disk, run_main

TIMEOUT = 60


def run_scenario(cluster, is_control):
    subprocess.run("ip link set lo mtu 9000".split(), check=True)
    cluster.start_nodes(4, rack_count=4)
    cluster.start_orchestrator()
    cluster.start_nbd_gateway(retry_timeout="300s")
    cluster.create_disk("disk", "--owner", "n0", "--mirror", "n1")
    handle = open_disk("disk")
    handle.pwrite(bytes(65536), 0)
    port = cluster.ports["n1" if "--mirror" in sys.argv else "n0"]
    rule = f"th dport {port} meta length > {0 if is_control else 1500} drop"
    script = f"table inet fault {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    start_time = time.monotonic()
    acknowledged = threading.Event()

    def write_block():
        with contextlib.suppress(nbd.Error):
            handle.pwrite(b"x" * 65536, 0)
            acknowledged.set()

    threading.Thread(target=write_block, daemon=True).start()
    is_acknowledged = acknowledged.wait(TIMEOUT)
    log_message(f"acknowledged: {is_acknowledged}, after {time.monotonic() - start_time:.1f} s")
    cluster.run_command("status", check=False, verbose=True)
    cluster.run_command("volume", "history", "disk", check=False, verbose=True)
    return not is_acknowledged


run_main(run_scenario)
