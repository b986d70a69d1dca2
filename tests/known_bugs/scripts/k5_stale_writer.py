"""K5: a stale NBD writer overwrites a later acknowledged write.

The client's close does not reach its paused gateway; --control delivers the close.
"""

import signal
import subprocess
import time

import nbd
from membership_harness import open_disk, read_marker, require_condition, run_main, write_marker

STALE_DATA = b"stale".ljust(4096)


def run_lost_close(cluster, is_control):
    cluster.start_nbd_gateway()
    cluster.start_nbd_gateway("new-gateway", 7391)
    handle = open_disk("disk")
    handle.pwrite(b"initial".ljust(4096), 0)
    cluster.processes["nbd"].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(STALE_DATA)), 0)
    handle.poll(200)
    if not is_control:
        subprocess.run(
            [
                "nft",
                "add table inet link; add chain inet link input { type filter hook input priority 0; }; "
                "add rule inet link input tcp dport 7390 drop",
            ],
            check=True,
        )
    del handle
    require_condition(write_marker("disk", "latest", 7391), "the later write failed")
    cluster.processes["nbd"].send_signal(signal.SIGCONT)
    time.sleep(2)


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.create_disk("disk")
    run_lost_close(cluster, is_control)
    return read_marker("disk", 7391) == "stale"


run_main(run_scenario)
