"""A limit of the vhost gateway that comes from QEMU."""

import os
import select
import signal
import struct
import subprocess

from harness import vhost
from known_bugs.expectations import expect_equal, parametrize_trigger


@parametrize_trigger("QEMU discards the dirty log when the socket closes, and no process is left to hold it")
def test_socket_stays_open_while_the_dirty_log_has_marks(cluster, has_trigger):
    cluster.create_volume("disk", size="1M")
    gateway = vhost.VhostGateway(cluster).start()
    guest = vhost.FrontEnd(gateway.add_export("disk"))
    with open(os.memfd_create("log"), "wb") as log:
        log.truncate(4096)
        guest.exchange_message(vhost.SET_LOG_BASE, struct.pack("QQ", 4096, 0), [log.fileno()])
    guest.send_message(vhost.SET_FEATURES, struct.pack("Q", vhost.LOG_ALL))
    guest.exchange_message(vhost.GET_FEATURES)
    guest.read_sectors(0, 512)
    pids = set(map(int, subprocess.check_output(["pgrep", "--full", f"unix:{gateway.directory}"]).split()))
    [holder_pid] = pids - {gateway.process.pid}
    if has_trigger:
        os.kill(holder_pid, signal.SIGKILL)
    gateway.kill()
    with guest.socket:
        expect_equal(select.select([guest.socket], [], [], 60 if has_trigger else 0.2)[0], [])
