"""Limits of `fhv map` and of the vhost gateway that come from Linux and from QEMU."""

import json
import os
import select
import signal
import struct
import subprocess

import pytest

from harness import vhost
from harness.client_host import ClientHost
from harness.guest import fetch_recent_kernel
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


@pytest.mark.root
@parametrize_trigger("the kernel waits for the requests in progress with the lock that a new socket needs")
def test_device_outlasts_the_end_of_its_server_during_a_resize(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    with ClientHost(cluster, kernel_directory=fetch_recent_kernel()) as host:
        device = host.run("fhv map disk --retry-timeout 10m")
        server_pid = json.loads(host.run("fhv device list --json"))["devices"][0]["server_pid"]
        host.run(f"dd if={device} of=/dev/null count=1 status=none")
        cluster.run("volume", "limit", "disk", "--iops", "1")
        host.run(f"""for index in $(seq 8); do
          dd if=/dev/zero of={device} bs=4k count=256 seek=$((index * 256)) oflag=direct >/dev/null 2>&1 &
        done
        until [ $(awk '{{print $2}}' /sys/block/nbd0/inflight) = 8 ]; do sleep 0.1; done""")
        cluster.run("volume", "resize", "disk", "--size", "32M")
        host.run(f"until grep -q freeze /proc/{server_pid}/task/*/stack; do sleep 0.1; done;"
                 f"kill -{'KILL' if has_trigger else 'TERM'} {server_pid}")
        cluster.run("volume", "limit", "disk", "--iops", "0")
        size = host.run(f"""for index in $(seq {10 if has_trigger else 120}); do
          [ $(cat /sys/block/nbd0/size) = 65536 ] || sleep 1
        done; cat /sys/block/nbd0/size""")
        expect_equal(size, "65536")
