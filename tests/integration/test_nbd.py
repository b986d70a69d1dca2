"""The NBD gateway under stock clients."""

import json
import random
import re
import socket
import struct
import subprocess
import urllib.request

import nbd
import pytest

from harness import reserve_port, wait_until
from harness.environment import read_metric_sum
from harness.nbd_client import (connect_export, connect_raw_export, encode_read_request, get_export_uri,
                                list_allocated_ranges)

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(4)


@pytest.fixture(scope="module")
def gateway(cluster):
    return cluster.start_gateway("nbd", "--retry-timeout", "30s")


@pytest.fixture
def name(request):
    """A volume name that is unique to the test."""
    return re.sub(r"\W", "-", request.node.name)


def run_tool(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_nbdinfo_lists_block_volumes_with_their_features(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("disk-a", size="5T")
    cluster.create_volume("disk-b", size="512")
    cluster.create_volume("objects", kind="bucket")
    gateway = cluster.start_gateway("nbd")

    document = json.loads(run_tool("nbdinfo", "--list", "--json", get_export_uri(gateway, "")))

    assert (document["protocol"], document["structured"]) == ("newstyle-fixed", True)
    assert {export["export-name"]: export["export-size"] for export in document["exports"]} == {
        "disk-a": 5 << 40, "disk-b": 512}
    export = document["exports"][0]
    assert export["contexts"] == ["base:allocation"]
    for feature in ("can_flush", "can_fua", "can_trim", "can_zero", "can_fast_zero", "can_multi_conn", "can_df"):
        assert export[feature], feature
    for export_name in ("objects", "missing", "", "no%20such%2Fname"):
        with pytest.raises(nbd.Error) as failure:
            connect_export(gateway, export_name)
        assert failure.value.errno == "ENOENT"


@pytest.mark.parametrize("is_structured", [True, False])
def test_random_unaligned_operations_match_a_byte_array(cluster, gateway, name, is_structured):
    expected = bytearray(MIB)
    cluster.create_volume(name, size=len(expected))
    handle = connect_export(gateway, name, is_structured)
    generator = random.Random(1)
    for _ in range(400):
        length = generator.choice([1, 512, 4096, generator.randrange(1, 100_000)])
        offset = generator.randrange(len(expected) - length + 1)
        operation = generator.choice(["write", "write", "write_with_zeros", "trim", "zero", "read"])
        data = bytes(length)
        if operation == "read":
            assert handle.pread(length, offset) == expected[offset:offset + length]
            continue
        if operation.startswith("write"):
            zero_count = length // 2 if operation == "write_with_zeros" else 0
            data = generator.randbytes(length // 4) + bytes(zero_count)
            data += generator.randbytes(length - len(data))
            handle.pwrite(data, offset, nbd.CMD_FLAG_FUA)
        else:
            getattr(handle, operation)(length, offset)
        expected[offset:offset + length] = data
    handle.flush()
    assert connect_export(gateway, name).pread(len(expected), 0) == expected


def test_largest_request_works_and_invalid_requests_change_nothing(cluster, gateway, name):
    size = 64 * MIB
    cluster.create_volume(name, size=size)
    handle = connect_export(gateway, name)
    data = random.Random(2).randbytes(handle.get_block_size(nbd.SIZE_MAXIMUM))
    handle.pwrite(data, size - len(data))
    for send_request, expected_errno in [
        (lambda: handle.pwrite(b"xx", size - 1), "ENOSPC"),
        (lambda: handle.zero(2, size - 1), "ENOSPC"),
        (lambda: handle.trim(2, size - 1), "EINVAL"),
        (lambda: handle.trim(2, 2**64 - 1), "EINVAL"),
        (lambda: handle.pread(2, size - 1), "EINVAL"),
        (lambda: handle.pread(len(data) + 1, 0), "EINVAL"),
        (lambda: handle.pwrite(b"x", size - 1, nbd.CMD_FLAG_NO_HOLE), "EINVAL"),
        (lambda: handle.cache(512, 0), "EINVAL"),
    ]:
        with pytest.raises(nbd.Error) as failure:
            send_request()
        assert failure.value.errno == expected_errno
    assert handle.pread(len(data), size - len(data)) == data


@pytest.mark.parametrize("tool", ["qemu-img", "nbdcopy", "nbdcopy-dense"])
def test_sparse_image_stays_sparse_through_import_and_moves(cluster, gateway, name, tool):
    size = 96 * MIB if tool == "nbdcopy-dense" else 8 * GIB
    ranges = [(0, 64 * KIB), (5 * MIB, 3 * MIB), (size - MIB, MIB)]
    image = cluster.root / f"{name}.raw"
    with image.open("wb") as output:
        for offset, length in ranges:
            output.seek(offset)
            output.write(random.Random(offset).randbytes(length))
    cluster.create_volume(name, size=size, owner="n0", mirror="n1")
    uri = get_export_uri(gateway, name)
    run_tool(*{"qemu-img": ["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw"],
               "nbdcopy": ["nbdcopy", "--connections=4"],
               "nbdcopy-dense": ["nbdcopy", "--no-extents", "--sparse=0"]}[tool], image, uri)

    cluster.run("move", name, "--from", "n1", "--to", "n2")
    cluster.run("move", name, "--to", "n3")

    assert list_allocated_ranges(connect_export(gateway, name)) == ranges
    assert 0 <= cluster.wait_until_healthy(name)["allocated_bytes"] - sum(length for _, length in ranges) < 64 * KIB
    run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
    extents = json.loads(run_tool("qemu-img", "map", "--output=json", "-f", "raw", uri))
    assert [(extent["start"], extent["length"]) for extent in extents if extent["data"]] == ranges


def test_block_status_continues_a_long_allocated_range(cluster, gateway, name):
    cluster.create_volume(name)
    handle = connect_export(gateway, name)
    for offset in (3 * MIB, 28 * MIB):
        handle.pwrite(b"x" * (25 * MIB), offset)
    extents = json.loads(run_tool("qemu-img", "map", "--output=json", "-f", "raw", handle.get_uri()))
    assert [(extent["start"], extent["length"]) for extent in extents if extent["data"]] == [(3 * MIB, 50 * MIB)]


def test_block_status_pages_through_a_fragmented_disk(cluster, gateway, name):
    cluster.create_volume(name)
    handle = connect_export(gateway, name)
    handle.pwrite((b"x" * 4096 + bytes(4096)) * 3000, 0)
    handle.pwrite(b"x", 60 * MIB + 700)
    assert list_allocated_ranges(handle) == [(index * 8192, 4096) for index in range(3000)] + [(60 * MIB + 512, 512)]
    handle.trim(handle.get_size(), 0)
    assert list_allocated_ranges(handle) == []


def test_trim_of_several_gigabytes_removes_exactly_its_range(cluster, gateway, name):
    cluster.create_volume(name, size="4G")
    handle = connect_export(gateway, name)
    for offset in (0, 256 * MIB, GIB, 3 * GIB):
        handle.pwrite(b"x" * 8192, offset)
    handle.trim(3 * GIB, 4096)
    assert list_allocated_ranges(handle) == [(0, 4096), (3 * GIB + 4096, 4096)]


def test_fio_verifies_four_connections_while_the_volume_moves(cluster, gateway, name):
    cluster.create_volume(name, owner="n0", mirror="n1")
    command = ["fio", "--name=verify", "--ioengine=nbd", f"--uri={get_export_uri(gateway, name)}", "--rw=randwrite",
               "--bsrange=512-64k", "--iodepth=16", "--numjobs=4", "--size=8M", "--offset_increment=8M",
               "--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0", "--loops=8"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as fio:
        wait_until(lambda: cluster.get_volume(name)["allocated_bytes"] > 0, "fio's first write")
        while True:
            for destination in ("n2", "n3", "n0"):
                cluster.run("move", name, "--to", destination)
            if fio.poll() is not None:
                break
        assert fio.returncode == 0, fio.stdout.read()
    cluster.run("verify", name)


def test_new_connections_see_online_growth(cluster, gateway, name):
    cluster.create_volume(name, size="1M")
    old_handle = connect_export(gateway, name)
    old_handle.pwrite(b"before", 0)
    cluster.run("volume", "resize", name, "--size", "2M")
    new_handle = connect_export(gateway, name)
    assert new_handle.get_size() == 2 * MIB
    new_handle.pwrite(b"end", 2 * MIB - 3)
    old_handle.pwrite(b"after", 6)
    assert new_handle.pread(11, 0) + new_handle.pread(3, 2 * MIB - 3) == b"beforeafterend"


def test_recreated_name_is_a_new_volume_that_old_connections_cannot_write(cluster, gateway, name):
    cluster.create_volume(name)
    old_handle = connect_export(gateway, name)
    old_handle.pwrite(b"old", 0)
    cluster.run("volume", "delete", name, "--force")
    cluster.run("attachment", "reset", name)  # Frees the name, which is reserved for the open TCP client.
    cluster.create_volume(name, size="1M")
    new_handles = [connect_export(gateway, name) for _ in range(8)]  # Reaches the cache of every thread.
    with pytest.raises(nbd.Error):
        old_handle.pwrite(b"old", 0)
    assert [(handle.get_size(), handle.pread(3, 0)) for handle in new_handles] == [(MIB, bytes(3))] * 8


def test_export_list_and_read_only_restrict_a_gateway_on_a_unix_socket(cluster, gateway, name):
    cluster.run("volume", "create", name, f"{name}-hidden", "--kind", "block", "--size", "1M")
    connect_export(gateway, name).pwrite(b"data", 0)
    path = cluster.root / "nbd.sock"
    process = cluster.spawn("gateway", "nbd", "--listen", f"unix:{path}", "--export", name, "--read-only")
    assert process.stdout.readline() == f"Serving NBD on unix:{path}\n"

    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.set_handshake_flags(0)  # Selects NBD_OPT_EXPORT_NAME, with its padding.
    handle.connect_uri(f"nbd+unix:///{name}?socket={path}")
    assert handle.is_read_only()
    with pytest.raises(nbd.Error, match="not permitted"):
        handle.pwrite(b"more", 0)
    assert handle.pread(4, 0) == b"data"
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(f"nbd+unix:///{name}-hidden?socket={path}")
    process.terminate()
    assert process.wait() == 0


@pytest.mark.parametrize("arguments, expected_text", [
    (["--listen", "0.0.0.0:0"], "--allow is required"),
    (["--listen", "127.0.0.1:0", "--allow", "10.0.0.0/33"], "10.0.0.0/33"),
    (["--listen", "127.0.0.1:0", "--threads", "0"], "--threads 0"),
    (["--listen", "127.0.0.1:0", "--exclusive", "h" * 256], "256 bytes"),
])
def test_bad_options_are_usage_errors(cluster, arguments, expected_text):
    assert expected_text in cluster.run("gateway", "nbd", *arguments, expected_status=2).stderr


def test_clients_that_take_no_replies_use_bounded_memory_and_starve_nobody(cluster, name):
    cluster.create_volume(name)
    metrics_address = f"127.0.0.1:{reserve_port()}"
    gateway = cluster.start_gateway("nbd", "--threads", "1", "--metrics-listen", metrics_address)
    handshake = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode()
    read_request = struct.pack(">IHHQQI", 0x25609513, 0, 0, 1, 0, 8 * MIB)
    stalled_sockets = [socket.create_connection((gateway.host, gateway.port)) for _ in range(8)]
    for stalled_socket in stalled_sockets:
        stalled_socket.sendall(handshake + read_request * 100)

    def get_read_count():
        text = urllib.request.urlopen(f"http://{metrics_address}/metrics").read().decode()
        return int(match[1]) if (match := re.search(r'fhv_nbd_requests_total{command="read"} (\d+)', text)) else 0

    wait_until(lambda: get_read_count() >= 32, "the gateway to use up its budget")
    handle = connect_export(gateway, name)
    handle.pwrite(b"served", 0)
    assert handle.pread(6, 0) == b"served"
    assert get_read_count() < 64, "256 MiB hold 32 of the 800 requests"

    for stalled_socket in stalled_sockets:
        stalled_socket.close()
    assert len(handle.pread(32 * MIB, 0)) == 32 * MIB


@pytest.mark.root
def test_clients_that_take_no_replies_do_not_delay_another_volume(cluster, name):
    names = [f"{name}-{index}" for index in range(3)]
    for volume_name in names:
        cluster.create_volume(volume_name)
    metrics_address = f"127.0.0.1:{reserve_port()}"
    gateway = cluster.start_gateway("nbd", "--threads", "1", "--metrics-listen", metrics_address)
    stalled_sockets = [connect_raw_export(gateway, names[index % 2]) for index in range(10)]
    for stalled_socket in stalled_sockets:
        stalled_socket.sendall(encode_read_request(1, 0, 32 * MIB - KIB) * 2)
    wait_until(lambda: read_metric_sum(metrics_address, "fhv_nbd_requests_total") >= 14, "the budget to be used up")

    handle = connect_export(gateway, names[2])
    handle.pwrite(b"x" * MIB, 0)
    assert handle.pread(32 * MIB, 0)[:MIB] == b"x" * MIB
    assert read_metric_sum(metrics_address, "fhv_nbd_connections") == 11, "the read must not wait for a stall timeout"


def test_allow_lists_admit_only_the_named_hosts(create_cluster):
    """The clients run in the network namespaces of the cluster's nodes."""
    cluster = create_cluster(3, link_rate="1gbit")
    cluster.create_volume("disk")
    nodes = [cluster.get_process(node_name) for node_name in ("n0", "n1")]
    allowed_host, node_port = nodes[0]["address"].split(":")
    with socket.create_connection((allowed_host, node_port)) as connection:
        gateway_host = connection.getsockname()[0]
    metrics_address = f"{gateway_host}:{reserve_port()}"
    process = cluster.spawn("gateway", "nbd", "--listen", f"{gateway_host}:0", "--allow", f"{allowed_host}/32",
                            "--metrics-listen", metrics_address, "--metrics-allow", allowed_host)
    uri = f"nbd://{process.stdout.readline().split()[-1]}/disk"

    for command in (["nbdinfo", "--size", uri],
                    ["busybox", "wget", "-Y", "off", "-O", "-", f"http://{metrics_address}/metrics"]):
        statuses = [subprocess.run(["ip", "netns", "exec", node["network_namespace"], *command]).returncode
                    for node in nodes]
        assert statuses == [0, 1], command


def test_tenant_credential_reaches_only_its_volumes(cluster, name):
    cluster.run("volume", "create", name, f"{name}-other", "--kind", "block", "--size", "1M")
    directory = cluster.root / name
    cluster.run("credential", "create", "hypervisor", "--volume", name, "--output", directory)
    gateway = cluster.start_gateway("nbd", "--cluster", directory, "--retry-timeout", "30s")
    handle = connect_export(gateway, name)
    handle.pwrite(b"mine", 0)
    cluster.run("move", name, "--to", cluster.get_volume(name)["witness"])
    assert handle.pread(4, 0) == b"mine"
    with pytest.raises(nbd.Error, match="policy"):
        connect_export(gateway, f"{name}-other")
