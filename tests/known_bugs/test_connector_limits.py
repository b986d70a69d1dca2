"""Limits of `fhv map` and of the vhost gateway that come from Linux and from QEMU."""

import json

import pytest

from harness import vhost, wait_until
from harness.client_host import ClientHost
from harness.guest import fetch_recent_kernel
from harness.nbd_client import connect_export
from known_bugs.expectations import expect_equal, parametrize_trigger


@parametrize_trigger("the id of a write is recorded on its host, since the guest's memory has no room for it")
def test_write_is_not_repeated_on_another_host(cluster, has_trigger):
    cluster.create_volume("disk", size="1M")
    gateway = vhost.VhostGateway(cluster, "--retry-timeout", "60s").start()
    guest = vhost.FrontEnd(gateway.add_export("disk"))
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    vhost.execute_write_without_reply(cluster, guest, b"a" * 512)
    wait_until(lambda: other.pread(512, 0) == b"a" * 512, "the effect of the write")
    other.pwrite(b"b" * 512, 0)
    gateway.kill()
    successor = vhost.VhostGateway(cluster, "--retry-timeout", "60s", name="other") if has_trigger else gateway
    guest.path = successor.start().add_export("disk")
    guest.connect()
    guest.wait_for_completions()
    expect_equal(bytes(other.pread(1, 0)), b"b")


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
