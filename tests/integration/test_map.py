"""`fhv map` with Linux's NBD driver, in a guest."""

import contextlib
import json
import shutil

import pytest

from harness import wait_until
from harness.client_host import ClientHost
from harness.guest import fetch_kernel, fetch_recent_kernel
from harness.nbd_client import connect_export

pytestmark = pytest.mark.root

# Writes and syncs files until /tmp/stop exists, and keeps their checksums outside the disk.
WRITER = """
(
  round=0
  while [ ! -e /tmp/stop ]; do
    file=file-$((round % 40))
    busybox head -c $((4096 + round * 7919 % 300000)) /dev/urandom > /tmp/data
    busybox dd if=/tmp/data of=/mnt/$file bs=64k conv=fsync status=none
    echo "$(busybox md5sum < /tmp/data | busybox cut -c 1-32)  /mnt/$file" > /tmp/$file.md5
    round=$((round + 1))
    echo $round > /tmp/round.new
    busybox mv /tmp/round.new /tmp/round
  done
  touch /tmp/stopped
) >/tmp/writer.log 2>&1 &
echo 0 > /tmp/round
"""
WRITE_BLOCK = "dd if=/dev/urandom of={} bs=4k count=1 oflag=direct status=none"
READ_BLOCK = "dd if={} of=/dev/null bs=4k count=1 iflag=direct status=none"


def wait_for_writes(host):
    first_round = int(host.run("cat /tmp/round"))
    wait_until(lambda: int(host.run("cat /tmp/writer.log /tmp/round")) >= first_round + 2, "further writes", 120)


def get_server_pid(host, path):
    [device] = [item for item in json.loads(host.run("fhv device list --json"))["devices"] if item["device"] == path]
    return device["server_pid"]


@pytest.mark.parametrize("fetch, cpu_count", [(fetch_kernel, 1), (fetch_recent_kernel, 2)], ids=["6.1", "6.12"])
def test_ext4_stays_intact_through_a_drain_a_failover_restarts_and_growth(create_cluster, fetch, cpu_count):
    cluster = create_cluster(5)
    cluster.create_volume("root", size="128M")
    with ClientHost(cluster, kernel_directory=fetch(), cpu_count=cpu_count) as host:
        device = host.run("fhv map root --retry-timeout 120s")
        assert host.run("fhv map root --retry-timeout 120s") == device == "/dev/nbd0"
        host.run(f"mkfs.ext4 -q {device}; mount -o errors=panic {device} /mnt")
        host.run(WRITER)
        wait_for_writes(host)

        cluster.run("drain", "--node", cluster.get_volume("root")["owner"])
        wait_for_writes(host)
        cluster.kill(cluster.wait_until_healthy("root")["owner"])
        wait_for_writes(host)
        for signal_name in ("KILL", "TERM"):
            host.run(f"kill -{signal_name} {get_server_pid(host, device)}")
            wait_for_writes(host)

        # Without its supervisor, the device waits for the next `fhv map`.
        server_pid = get_server_pid(host, device)
        host.run(f"kill -KILL $(cut -d ' ' -f 4 /proc/{server_pid}/stat) {server_pid}")
        wait_until(lambda: not get_server_pid(host, device), "the server to exit")
        assert "no process serves" in host.run(f"fhv unmap {device}", expected_status=3)
        assert host.run("fhv map root --retry-timeout 120s") == device
        wait_for_writes(host)

        cluster.run("volume", "resize", "root", "--size", "256M")
        wait_until(lambda: int(host.run(f"blockdev --getsize64 {device}")) == 256 << 20, "the device to grow", 120)
        host.run(f"resize2fs {device}")
        wait_for_writes(host)

        assert "is mounted" in host.run(f"fhv unmap {device}", expected_status=3)
        cluster.run("volume", "delete", "root", expected_status=3)
        host.run("touch /tmp/stop; until [ -e /tmp/stopped ]; do sleep 0.1; done; fstrim /mnt; umount /mnt")
        host.run(f"fhv unmap {device}")
        device = host.run("fhv map root --read-only")
        host.run(WRITE_BLOCK.format(device), expected_status=1)
        host.run(f"e2fsck -f -n {device}; mount -o ro {device} /mnt; cat /tmp/*.md5 | md5sum -c --quiet; umount /mnt")
        assert host.run("dmesg | grep -E 'I/O error|EXT4-fs error'", expected_status=1) == ""
        host.run("fhv unmap root")
        wait_until(lambda: host.run("pidof fhv", expected_status=None) == "", "the supervisors to exit")
    # The restarts of the server have left no writer record.
    cluster.run("volume", "delete", "root")


def test_growth_lets_no_write_run_twice(cluster):
    cluster.create_volume("data", size="16M")
    with ClientHost(cluster) as host:
        device = host.run("fhv map data --retry-timeout 120s --metrics-listen 127.0.0.1:9100")

        def count_completed_writes():
            return int(host.run("cat /sys/block/nbd0/stat").split()[4])

        host.run(f"""for index in $(seq 8); do
          (until [ -e /tmp/stop ]; do
             dd if=/dev/zero of={device} bs=4k count=200 seek=$((index * 256)) oflag=direct status=none
           done; touch /tmp/stopped-$index) >/dev/null 2>&1 &
        done""")
        wait_until(lambda: count_completed_writes() > 100, "the first writes", 120)
        cluster.run("volume", "resize", "data", "--size", "32M")
        wait_until(lambda: int(host.run(f"blockdev --getsize64 {device}")) == 32 << 20, "the device to grow", 120)
        host.run("touch /tmp/stop; until [ $(ls /tmp | grep -c stopped-) = 8 ]; do sleep 0.1; done")
        sample = host.run("busybox wget -qO- http://127.0.0.1:9100/metrics | grep '^fhv_nbd_requests_total.*write\"'")
        assert int(sample.split()[1]) == count_completed_writes()


@pytest.mark.parametrize("signal_name", ["KILL", "TERM"])
def test_device_outlasts_the_end_of_its_server_during_a_resize(cluster, signal_name):
    cluster.create_volume("data", size="16M")
    other = connect_export(cluster.start_gateway("nbd"), "data")
    with ClientHost(cluster, kernel_directory=fetch_recent_kernel(), cpu_count=2) as host:
        device = host.run("fhv map data --retry-timeout 10m")
        server_pid = get_server_pid(host, device)
        host.run(f"""for index in $(seq 8); do
          (until [ -e /tmp/stop ]; do
             busybox head -c 8192 /dev/urandom >/tmp/data-$index
             busybox dd if=/tmp/data-$index of={device} bs=8k seek=$index oflag=direct status=none || touch /tmp/failed
             busybox dd if={device} bs=8k skip=$index count=1 iflag=direct status=none |
               busybox cmp - /tmp/data-$index || touch /tmp/failed
           done; touch /tmp/stopped-$index) >/dev/null 2>&1 &
        done""")
        wait_until(lambda: any(other.pread(8192, 8192)), "the first write", 120)
        # The kernel waits for up to 8 requests, of which one ends per second.
        cluster.run("volume", "limit", "data", "--iops", "1")
        host.run("until [ $(awk '{print $1 + $2}' /sys/block/nbd0/inflight) -ge 4 ]; do sleep 0.1; done")
        cluster.run("volume", "resize", "data", "--size", "32M")
        host.run(f"""until [ $(cat /sys/block/nbd0/size) = 65536 ]; do
          children=$(cat /proc/{server_pid}/task/*/children)
          for pid in {server_pid} $children; do ! grep -qs freeze /proc/$pid/task/*/stack || break 2; done
        done; kill -{signal_name} {server_pid}; kill -{signal_name} $children || true""")
        cluster.run("volume", "limit", "data", "--iops", "0")
        wait_until(lambda: host.run("cat /sys/block/nbd0/size") == "65536", "the device to grow", 120)
        host.run("touch /tmp/stop; until [ $(ls /tmp | grep -c stopped-) = 8 ]; do sleep 0.1; done")
        host.run("[ ! -e /tmp/failed ]")
        assert host.run("dmesg | grep 'I/O error'", expected_status=1) == ""
        host.run(f"fhv unmap {device}")


@contextlib.contextmanager
def drop_incoming_packets(host):
    host.run("echo 0 >/proc/sys/net/ipv4/ip_early_demux; ip rule add pref 1 lookup local; ip rule delete pref 0;"
             "ip rule add pref 0 iif eth0 blackhole")
    yield
    host.run("ip rule add pref 0 lookup local; ip rule delete pref 0 iif eth0; ip rule delete pref 1")


@pytest.mark.parametrize("interruption, fetch, expected_statuses", [
    ("crash", fetch_kernel, ["0"]), ("crash", fetch_recent_kernel, ["0"]), ("scheduler", fetch_kernel, ["1"]),
    ("outage", fetch_kernel, ["0", "1"])], ids=["crash-6.1", "crash-6.12", "crash-with-scheduler", "outage"])
def test_write_that_another_machine_has_replaced_does_not_take_effect_again(cluster, interruption, fetch,
                                                                            expected_statuses):
    cluster.create_volume("data", size="16M")
    other = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "data")
    other.pwrite(bytes(512), 0)
    with ClientHost(cluster, kernel_directory=fetch(), cpu_count=2) as host:
        device = host.run(f"fhv map data --retry-timeout {10 if interruption == 'outage' else 120}s")
        if interruption == "scheduler":
            host.run("echo mq-deadline >/sys/block/nbd0/queue/scheduler")
        write_command = f"dd if=/tmp/block of={device} bs=512 count=1 oflag=direct status=none"
        host.run(f"head -c 512 /dev/zero | tr '\\0' A >/tmp/block; {write_command} seek=100")
        server_pid = get_server_pid(host, device)
        with drop_incoming_packets(host):
            host.run(f"(set +e; {write_command}; echo $? >/tmp/status) >/dev/null 2>&1 &")
            wait_until(lambda: other.pread(512, 0) == b"A" * 512, "the effect of the write")
            other.pwrite(b"B" * 512, 0)
            host.run("sleep 14" if interruption == "outage" else f"kill -KILL {server_pid}")
        status = host.run("until [ -s /tmp/status ]; do sleep 0.1; done; cat /tmp/status")
        assert other.pread(512, 0) == b"B" * 512
        assert status in expected_statuses

        # The same write is a new one once the first has ended.
        wait_until(lambda: host.run(write_command, expected_status=None) == "", "writes to resume", 120)
        assert other.pread(512, 0) == b"A" * 512


@pytest.mark.large
@pytest.mark.parametrize("crash_count", [1, 2])
def test_write_after_a_rollback_and_an_upgrade_is_executed_or_fails(cluster, previous_binary, crash_count):
    cluster.create_volume("data", size="16M")
    other = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "data")
    other.pwrite(bytes(512), 0)
    with ClientHost(cluster, programs=[shutil.copy(previous_binary, cluster.root / "fhv-previous")]) as host:
        device = host.run("fhv map data --retry-timeout 10m")

        def format_write(letter):
            return f"printf %512s | tr ' ' {letter} | dd of={device} bs=512 iflag=fullblock oflag=direct status=none"

        def kill_server():
            server_pid = get_server_pid(host, device)
            host.run(f"kill -KILL $(cut -d ' ' -f 4 /proc/{server_pid}/stat) {server_pid}")
            wait_until(lambda: not get_server_pid(host, device), "the server to exit")

        host.run(format_write("0"))
        if crash_count == 2:
            host.run("echo 60000 >/sys/block/nbd0/queue/io_timeout")  # The second server ends before the resend.
        with drop_incoming_packets(host):
            host.run(f"({format_write('A')}; touch /tmp/done) >/dev/null 2>&1 &")
            wait_until(lambda: other.pread(512, 0) == b"A" * 512, "the effect of the write")
            kill_server()
        if crash_count == 2:
            host.run("fhv map data --retry-timeout 10m")
            kill_server()
        host.run("fhv-previous map data --retry-timeout 10m; until [ -e /tmp/done ]; do sleep 0.1; done")
        kill_server()
        host.run("fhv map data --retry-timeout 10m")
        # One of these gets the tag of the record that 0.5 has left, since the kernel has 128 tags.
        failure_count = 0
        for letter in "BC" * 65:
            if host.run(format_write(letter), expected_status=None) == "":
                assert other.pread(512, 0) == letter.encode() * 512
            else:
                failure_count += 1
        assert failure_count <= 1


@pytest.mark.parametrize("first_command", [WRITE_BLOCK, pytest.param(READ_BLOCK, marks=pytest.mark.large)],
                         ids=["write", "read"])
def test_outage_has_one_timeout_for_all_requests(cluster, first_command):
    volume = cluster.create_volume("data", size="16M")
    with ClientHost(cluster) as host:
        device = host.run("fhv map data --retry-timeout 10s")
        host.run(WRITE_BLOCK.format(device))
        for role in ("owner", "mirror"):
            cluster.kill(volume[role])
        host.run(first_command.format(device), expected_status=1)
        # With a timeout for each, these would take 400 s.
        commands = f"! {WRITE_BLOCK.format(device)} 2>/dev/null && ! {READ_BLOCK.format(device)} 2>/dev/null"
        host.run(f"for index in $(seq 20); do {commands} || exit 1; done", timeout=100)
        for role in ("owner", "mirror"):
            cluster.start(volume[role])
        for command in (READ_BLOCK, WRITE_BLOCK):
            wait_until(lambda: host.run(command.format(device), expected_status=None) == "", "requests to resume", 120)


def test_repeated_map_prints_the_device_of_an_unavailable_disk(cluster):
    volume = cluster.create_volume("data", size="16M")
    with ClientHost(cluster) as host:
        command = "fhv map data --retry-timeout 10m"
        device = host.run(command)
        assert json.loads(host.run(f"{command} --json"))["is_verified"]
        for role in ("owner", "mirror"):
            cluster.kill(volume[role])
        assert json.loads(host.run(f"{command} --json")) == {"name": "data", "device": device, "is_verified": False}


def test_interrupted_unmap_leaves_the_device_mapped(cluster):
    cluster.create_volume("data", size="16M")
    with ClientHost(cluster) as host:
        device = host.run("fhv map data --retry-timeout 60s")
        host.run(f"mkfs.ext4 -q {device}")
        for signal_name in ("INT", "KILL"):
            for acquisition, release in [(f"mount {device} /mnt", "umount /mnt"), (f"exec 3<{device}", "exec 3<&-")]:
                host.run(f"""{acquisition}
                  env --default-signal=INT fhv unmap data 3<&- &
                  until grep -qs nanosleep /proc/$!/wchan || ! grep -qs '^State:.[RSD]' /proc/$!/status; do :; done
                  kill -{signal_name} $! || true; wait $! || true; {release}""")
                host.run(WRITE_BLOCK.format(device) + " seek=4000")


def test_unmap_that_is_killed_while_the_flag_is_set_leaves_the_device_mapped(cluster):
    cluster.create_volume("data", size="16M")
    with ClientHost(cluster) as host:
        device = host.run("fhv map data --retry-timeout 60s")
        # The flag is set before the close of the exclusive descriptor, and strace delays that close.
        host.run(f"""exec 3<{device}
          strace -f -o /tmp/trace -P {device} -e trace=openat,close -e inject=close:delay_enter=2s \\
            sh -c 'echo $$ >/tmp/pid; exec fhv unmap data' 3<&- &
          until grep -s -A 1 O_EXCL /tmp/trace | grep -q close; do sleep 0.05; done
          kill -KILL $(cat /tmp/pid); wait $! || true""")
        host.run(WRITE_BLOCK.format(device) + " seek=4000")


def test_device_outlasts_a_server_that_is_killed_while_it_configures_the_queue(cluster):
    cluster.create_volume("data", size="16M")
    with ClientHost(cluster) as host:
        device = host.run("fhv map data --retry-timeout 10m")
        # A device of 0.5 has a scheduler. The long timer delays the resend of the read.
        host.run(f"{READ_BLOCK.format(device)}; cd /sys/block/nbd0/queue; echo 30000 >io_timeout;"
                 "echo mq-deadline >scheduler")
        server_pid = get_server_pid(host, device)
        host.run(f"""kill -STOP {server_pid}
          ({READ_BLOCK.format(device)}; touch /tmp/done) >/dev/null 2>&1 &
          until [ $(awk '{{print $1}}' /sys/block/nbd0/inflight) = 1 ]; do sleep 0.1; done
          kill -KILL {server_pid}
          until grep -qs freeze_queue /proc/[0-9]*/task/*/stack || [ -e /tmp/done ]; do sleep 0.1; done""")
        host.run(f"kill -KILL {get_server_pid(host, device)}")
        host.run("until [ -e /tmp/done ]; do sleep 0.1; done", timeout=100)
        host.run("until grep -qF [none] /sys/block/nbd0/queue/scheduler; do sleep 0.1; done", timeout=100)
        host.run(WRITE_BLOCK.format(device))


def test_unavailable_disk_fails_requests_and_is_unmapped_by_force(cluster):
    for name in ("short", "long"):
        cluster.create_volume(name, size="256M")
    with ClientHost(cluster, kernel_directory=fetch_recent_kernel(), cpu_count=3) as host:
        devices = [host.run("fhv map long --retry-timeout 10m"), host.run("fhv map short")]
        host.run(READ_BLOCK.format(devices[0]))  # The first opening reads the partition table.
        for name in ("short", "long"):
            volume = cluster.get_volume(name)
            cluster.run("verb", "detach", name, "--node", volume["owner"], "--generation", volume["generation"])
        host.run(f"dd if=/dev/zero of={devices[0]} bs=128M count=1 oflag=direct >/dev/null 2>&1 &")
        # This exceeds what a gateway buffers.
        wait_until(lambda: int(host.run("cat /sys/block/nbd0/inflight").split()[1]) >= 100, "100 pending writes", 120)
        host.run("fhv unmap --force long", timeout=60)
        assert "Input/output error" in host.run(WRITE_BLOCK.format(devices[1]), expected_status=1, timeout=60)


def test_device_fails_requests_that_are_refused_fenced_or_for_other_content(cluster):
    cluster.create_volume("data", size="16M")
    cluster.create_volume("tree", kind="file")
    with ClientHost(cluster) as host:
        assert "absent" in host.run("fhv map absent", expected_status=3)
        host.run("fhv map tree", expected_status=2)
        host.run("fhv unmap /dev/nbd0", expected_status=3)
        device = json.loads(host.run("fhv map data --exclusive first --json"))["device"]
        assert "unmap it first" in host.run("fhv map data --exclusive second", expected_status=3)
        host.run(WRITE_BLOCK.format(device))
        assert "or open" in host.run(f"fhv unmap data 3<{device}", expected_status=3)
        host.run(WRITE_BLOCK.format(device))

        volume = cluster.get_volume("data")
        cluster.run("verb", "detach", "data", "--node", volume["owner"], "--generation", volume["generation"])
        assert "Input/output error" in host.run(WRITE_BLOCK.format(device), expected_status=1)
        volume = cluster.get_volume("data")
        cluster.run("verb", "attach", "data", "--node", volume["owner"], "--generation", volume["generation"])
        wait_until(lambda: host.run(WRITE_BLOCK.format(device), expected_status=None) == "", "writes to resume")

        cluster.run("snapshot", "create", "data@first")
        snapshot_device = host.run("fhv map data@first")
        cluster.run("attachment", "take", "data", "--holder", "second")
        host.run(WRITE_BLOCK.format(device), expected_status=1)
        # Its page cache is stale, so the device stays fenced when its holder has the disk again.
        cluster.run("attachment", "take", "data", "--holder", "first")
        host.run(f"kill -KILL {get_server_pid(host, device)}")
        wait_until(lambda: host.run(READ_BLOCK.format(device), expected_status=None) == "", "a reconnection")
        host.run(WRITE_BLOCK.format(device), expected_status=1)
        host.run(f"dd if={device} bs=1M iflag=direct status=none | cmp - {snapshot_device}; fhv unmap data@first")

        cluster.run("volume", "delete", "data", "--force")
        cluster.create_volume("data", size="16M")
        host.run(f"kill -KILL {get_server_pid(host, device)}")
        host.run(WRITE_BLOCK.format(device), expected_status=1)
        wait_until(lambda: host.run("pidof fhv", expected_status=None) == "", "the supervisor to exit")
        device = host.run("env --ignore-signal=CHLD fhv map data")
        host.run(f"cmp -n 16M {device} /dev/zero; fhv unmap data")
        wait_until(lambda: host.run("pidof fhv", expected_status=None) == "", "the supervisor to exit")
