"""After a mirror's crash, every overwrite fails with ENOSPC if the other two nodes of the fleet are at their limit.

With --control, the mirror keeps running.
"""

import errno
import os
import time
from contextlib import closing

from fleet_harness import MIB, NbdConnection, log_message, require_condition, run_main, write_disk


def fill_nodes(connection, offset, write_size):
    """Returns the offset of the first refused write."""
    try:
        while True:
            connection.write_range(offset, os.urandom(write_size))
            offset += write_size
    except OSError as error:
        require_condition(error.errno == errno.ENOSPC, f"the write at {offset} failed: {error}")
        return offset


def run_scenario(cluster, is_control):
    cluster.start_nodes(4, rack_count=5, capacity="128M")
    cluster.create_disk_on("disk", ["n0", "n1", "n2"], size="16M")
    cluster.create_disk_on("filler", ["n2", "n3", "n0"], size="200M")
    cluster.start_nbd_gateway()
    write_disk("disk", os.urandom(16 * MIB))
    with closing(NbdConnection("filler")) as connection:
        fill_nodes(connection, fill_nodes(connection, 0, MIB), 4096)
    time.sleep(3)
    if not is_control:
        cluster.stop_process("n1")
    errors = []
    with closing(NbdConnection("disk")) as connection:
        for index in range(100):
            try:
                connection.write_range(index * 32768, os.urandom(4096))
            except OSError as error:
                errors.append(error)
            time.sleep(0.05)
    log_message(f"{len(errors)} of 100 overwrites failed", *errors[:1], cluster.get_members("disk"))
    return bool(errors)


run_main(run_scenario)
