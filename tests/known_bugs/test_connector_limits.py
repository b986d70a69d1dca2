"""A limit of `fhv map` that comes from Linux."""

import json

import pytest

from harness.client_host import ClientHost
from harness.guest import fetch_recent_kernel
from known_bugs.expectations import expect_equal, parametrize_trigger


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
