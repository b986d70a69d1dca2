"""Sharded disks, as NBD clients and operators see them."""

import json
import os
import random
import re
import socket
import subprocess
import time

import nbd
import pytest

from harness import REPOSITORY, wait_until
from harness.block_writer import BlockWriter
from harness.nbd_client import (DISCONNECT_REQUEST, connect_export, connect_raw_export, encode_write_request,
                                list_allocated_ranges)

MIB = 1 << 20


def create_disk(cluster, size="8M", shard_size="1M"):
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", size, "--shard-size", shard_size)


def start_gateway(cluster, *arguments):
    return cluster.start_gateway("nbd", "--retry-timeout", "60s", *arguments)


def list_shards(cluster):
    return cluster.get_volume("disk")["shards"]


def count_roles(cluster):
    return sum(node[f"{role}_count"] for node in cluster.run_json("node", "list")["nodes"]
               for role in ("owner", "mirror", "witness"))


@pytest.mark.parametrize("arguments, expected_count", [
    ("--size 128G", 1), ("--size 129G", 3), ("--size 5T", 80), ("--size 5T --shard-size 0", 1),
    ("--size 5T --owner n0", 1), ("--size 2M --shard-size 1M", 1), ("--size 2049K --shard-size 1M", 3)])
def test_shard_count_follows_from_the_options(cluster, arguments, expected_count):
    cluster.run("volume", "create", "disk", "--kind", "block", *arguments.split())
    (volume,) = cluster.scan()["volumes"]
    assert [shard["index"] for shard in volume["shards"]] == list(range(expected_count))
    assert all(set(shard) - {"index"} == set(volume) - {"shards"} for shard in volume["shards"])
    handle = connect_export(start_gateway(cluster), "disk")
    handle.pwrite(b"last", volume["size"] - 4)
    assert handle.pread(5, volume["size"] - 5) == b"\0last"
    handle.shutdown()
    cluster.run("volume", "delete", "disk")
    wait_until(lambda: count_roles(cluster) == 0, "the deletion of every shard")


@pytest.mark.parametrize("arguments, expected_message", [
    ("--kind block --size 1G --shard-size 1000", "shard size 1000"),
    ("--kind block --size 1T --shard-size 1M", "1048576 shards"),
    ("--kind file --shard-size 1000", "shard size 1000")])
def test_invalid_shard_size_is_refused(cluster, arguments, expected_message):
    assert expected_message in cluster.run("volume", "create", "disk", *arguments.split(), expected_status=2).stderr
    assert count_roles(cluster) == 0


def test_requests_across_shards_match_a_byte_array(cluster):
    create_disk(cluster, size="1000K", shard_size="64K")
    handle = connect_export(start_gateway(cluster), "disk")
    generator, expected = random.Random(1), bytearray(handle.get_size())
    for _ in range(400):
        offset = generator.randrange(len(expected))
        length = generator.randint(1, min(300_000, len(expected) - offset))
        if generator.random() < 0.6:
            expected[offset:offset + length] = generator.randbytes(length)
            handle.pwrite(bytes(expected[offset:offset + length]), offset)
        else:
            expected[offset:offset + length] = bytes(length)
            generator.choice([handle.trim, handle.zero])(length, offset)
        start = generator.randrange(len(expected))
        assert handle.pread(len(expected) - start, start) == expected[start:]
    handle.trim(len(expected), 0)
    handle.pwrite(b"x" * 8192, 3 * 65536 - 4096)
    assert list_allocated_ranges(handle) == [(3 * 65536 - 4096, 8192)]
    with pytest.raises(nbd.Error, match="No space"):
        handle.pwrite(b"xx", len(expected) - 1)


def test_writes_before_an_orderly_close_reach_every_shard(cluster):
    create_disk(cluster)
    gateway = start_gateway(cluster)
    with connect_raw_export(gateway, "disk") as client:
        client.sendall(b"".join(encode_write_request(index, index * MIB, b"data") for index in range(8))
                       + DISCONNECT_REQUEST)
        client.shutdown(socket.SHUT_WR)
        assert len(client.makefile("rb").read()) == 8 * 16
    handle = connect_export(gateway, "disk")
    assert [handle.pread(4, index * MIB) for index in range(8)] == [b"data"] * 8


def test_whole_disk_gains_shards_while_it_serves(cluster):
    cluster.create_volume("disk", size="4608K")
    gateway = start_gateway(cluster)
    with BlockWriter(gateway, "disk") as writer:
        cluster.run("volume", "resize", "disk", "--size", "6656K", "--shard-size", "1M")
        writer.wait_for_progress()
        cluster.run("volume", "resize", "disk", "--size", "10M")
        assert len(list_shards(cluster)) == 6
        data = os.urandom(6 * MIB)
        connect_export(gateway, "disk").pwrite(data, 4 * MIB)
    assert connect_export(gateway, "disk").pread(6 * MIB, 4 * MIB) == data
    assert "already has shards" in cluster.run("volume", "resize", "disk", "--size", "10M", "--shard-size", "2M",
                                               expected_status=None).stderr


def test_operator_sees_one_volume_in_its_worst_state(create_cluster):
    cluster = create_cluster(6)
    create_disk(cluster)
    connect_export(start_gateway(cluster), "disk").pwrite(os.urandom(8 * MIB), 0)
    volume = cluster.wait_until_healthy("disk")
    assert volume["allocated_bytes"] == sum(shard["allocated_bytes"] for shard in volume["shards"]) >= 8 * MIB
    assert len({shard[role] for shard in volume["shards"] for role in ("owner", "mirror")}) == 6
    assert cluster.run("scan").stdout.count("disk") == 1
    assert "disk#7" in cluster.run("scan", "--shards").stdout
    assert "disk#7" in cluster.run("volume", "show", "disk", "--shards").stdout
    (result,) = cluster.run_json("verify")["volumes"]
    assert result["result"] == "equal" and result["compared_bytes"] >= 8 * MIB

    shard = volume["shards"][5]
    cluster.run("verb", "detach", "disk", "--shard", 5, "--node", shard["owner"], "--generation", shard["generation"])
    assert cluster.run_json("volume", "show", "disk")["state"] == "detached"
    cluster.kill(next(shard[role] for shard in volume["shards"] for role in ("owner", "mirror")
                      if shard[role] not in (volume["owner"], volume["mirror"])))
    status = cluster.run_json("status", expected_status=None)
    assert sum(status["volume_counts"].values()) == status["volume_counts"]["degraded"] == 1
    assert [problem["name"] for problem in status["at_risk"]] == ["disk"]
    assert cluster.run_json("verify", "disk", expected_status=1)["volumes"][0]["result"] == "unverified"


def test_move_takes_one_shard_or_every_copy_on_a_node(create_cluster):
    cluster = create_cluster(5)
    cluster.run("node", "cordon", "n4")
    create_disk(cluster)
    cluster.run("node", "uncordon", "n4")
    with BlockWriter(start_gateway(cluster), "disk", size=8 * MIB):
        cluster.run("move", "disk", "--from", "n1", "--to", "n4")
        copies = [{shard["owner"], shard["mirror"]} for shard in list_shards(cluster)]
        assert not any("n1" in names for names in copies) and sum("n4" in names for names in copies) > 1
        cluster.run("move", "disk", "--shard", 3, "--to", "n1")
    assert [shard["index"] for shard in list_shards(cluster) if "n1" in shard["complete_copies"]] == [3]
    assert cluster.run_json("volume", "history", "disk", "--shard", 3)["history"][-1]["owner"] == "n1"
    assert "no shard 8" in cluster.run("move", "disk", "--shard", 8, "--to", "n1", expected_status=None).stderr


def test_takeover_fences_a_tenant_gateway_in_every_shard(cluster):
    create_disk(cluster)
    directory = cluster.root / "tenant"
    cluster.run("credential", "create", "hypervisor", "--volume", "disk", "--output", directory)
    gateway = start_gateway(cluster, "--cluster", directory, "--exclusive", "first")
    handles = [connect_export(gateway, "disk") for _ in range(8)]
    for handle in handles:
        handle.pwrite(b"a" * 8 * MIB, 0)
    cluster.run("volume", "delete", "disk", expected_status=3)
    cluster.run("attachment", "take", "disk", "--holder", "second", "--cluster", directory)
    for index, handle in enumerate(handles):
        with pytest.raises(nbd.Error, match="not permitted"):
            handle.pwrite(b"b", index * MIB)
    connect_export(start_gateway(cluster, "--exclusive", "second"), "disk").pwrite(b"cc", MIB - 1)
    assert handles[0].pread(4, MIB - 2) == b"acca"


def test_limit_bounds_the_sum_of_all_shards(cluster):
    create_disk(cluster)
    cluster.run("volume", "limit", "disk", "--iops", 200)
    handle = connect_export(start_gateway(cluster), "disk")
    start_time = time.monotonic()
    for count in range(400):
        handle.pread(512, count % 8 * MIB)
    assert time.monotonic() - start_time > 1.5


def test_disk_three_times_the_size_of_a_node_is_written_drained_and_read(create_cluster):
    cluster = create_cluster(16, racks=8, arguments=["--capacity", "256M"])
    node_bytes = max(node["capacity_bytes"] for node in cluster.run_json("node", "list")["nodes"])
    create_disk(cluster, size=3 * node_bytes, shard_size="8M")
    handle = connect_export(start_gateway(cluster), "disk")
    offsets = range(0, 3 * node_bytes, 12 * MIB)
    for offset in offsets:
        handle.pwrite(random.Random(offset).randbytes(12 * MIB), offset)
    assert cluster.run_json("drain", "--rack", "r0", timeout=600)["volume_count"] == 1
    for name in ("n0", "n8"):
        cluster.kill(name)
        cluster.erase(name)
    assert all(handle.pread(12 * MIB, offset) == random.Random(offset).randbytes(12 * MIB) for offset in offsets)
    cluster.run("verify")


class StorageDaemon:
    """QEMU's block layer, with an NBD export of the node "root" in place of a guest."""

    def __init__(self, cluster, gateway_path):
        self.export_path = cluster.root / "guest.socket"
        self.process = subprocess.Popen(
            ["qemu-storage-daemon", "--chardev", "stdio,id=monitor", "--monitor", "chardev=monitor",
             "--blockdev", f"driver=nbd,node-name=root-nbd,server.type=unix,server.path={gateway_path},export=vm1-root",
             "--blockdev", "driver=raw,node-name=root,file=root-nbd",
             "--nbd-server", f"addr.type=unix,addr.path={self.export_path}",
             "--export", "type=nbd,id=guest,node-name=root,name=guest,writable=on"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.processes.append(self.process)
        self.execute_command({"execute": "qmp_capabilities"})

    def execute_command(self, command):
        print(json.dumps(command), file=self.process.stdin, flush=True)
        replies = (reply for reply in map(json.loads, self.process.stdout) if "return" in reply or "error" in reply)
        reply = next(replies)
        assert "error" not in reply, f"{command}: {reply}"
        return reply["return"]


def test_runbook_converts_a_running_disk(cluster):
    runbook = (REPOSITORY / "docs/reference/shards.md").read_text().partition("## Converting a whole disk")[2]
    gateway_path = cluster.root / "nbd.socket"
    add_export, add_target, start_mirror, query_jobs, complete_mirror, close_source, close_export = (
        json.loads(text.replace("/run/fhv-nbd/socket", str(gateway_path)))
        for text in re.findall(r"^qmp '(\{.*?\})'", runbook, re.MULTILINE | re.DOTALL))
    create_target, delete_source = (line.split() for line in re.findall(r"^fhv ([^#\n]*)", runbook, re.MULTILINE))
    cluster.create_volume("vm1-root", size="200G", owner="n0")
    cluster.spawn("gateway", "nbd", "--listen", f"unix:{gateway_path}", "--retry-timeout", "60s")
    wait_until(gateway_path.exists, "the gateway")
    daemon = StorageDaemon(cluster, gateway_path)
    guest = nbd.NBD()
    guest.connect_uri(f"nbd+unix:///guest?socket={daemon.export_path}")
    generator, expected = random.Random(1), {}

    def write_blocks():
        """Returns the block jobs."""
        for _ in range(20):
            offset = generator.randrange(200) << 30
            expected[offset] = generator.randbytes(4096)
            guest.pwrite(expected[offset], offset)
        return daemon.execute_command(query_jobs)

    write_blocks()
    cluster.run(*create_target)
    daemon.execute_command(add_export)
    daemon.execute_command(add_target)
    daemon.execute_command(start_mirror)
    wait_until(lambda: write_blocks()[0]["ready"], "the mirror", timeout=300)
    daemon.execute_command(complete_mirror)
    wait_until(lambda: not write_blocks(), "the switch")
    daemon.execute_command(close_source)
    daemon.execute_command(close_export)
    cluster.run(*delete_source)
    write_blocks()

    (volume,) = cluster.scan()["volumes"]
    assert len(volume["shards"]) == 4 and volume["allocated_bytes"] < 64 * MIB
    handle = connect_export(start_gateway(cluster), volume["name"])
    assert {offset: handle.pread(4096, offset) for offset in expected} == expected
