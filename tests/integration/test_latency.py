"""`fhv top` and the latency histograms."""

import re
import subprocess
import urllib.request

from harness import reserve_port, wait_until
from harness.block_writer import BlockWriter, connect_nbd
from harness.environment import accepts_connections


def read_metrics(port):
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
        text = response.read().decode()
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    return dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))


def test_top_finds_the_busy_and_the_slow_volume(cluster):
    cluster.create_volume("idle")
    cluster.create_volume("slow")
    cluster.run("volume", "create", "busy", "--kind", "block", "--size", "4M", "--shard-size", "1M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    connect_nbd(gateway, "idle").pwrite(b"x" * 4096, 0)
    slow_writer = BlockWriter(gateway, "slow")
    cluster.run("volume", "limit", "slow", "--iops", "4")
    with slow_writer, BlockWriter(gateway, "busy"):
        busy, slow = cluster.run_json("top", "--interval", "3s")["volumes"]
        assert (busy["name"], slow["name"]) == ("busy", "slow")
        assert set(busy["nodes"]) == {shard["owner"] for shard in cluster.get_volume("busy")["shards"]}
        for direction in ("read", "write"):
            assert round(busy[direction]["bytes_per_second"] / busy[direction]["requests_per_second"]) == 4096
            assert 1 <= slow[direction]["requests_per_second"] <= 3
        assert max(slow["read"]["p99_us"], slow["write"]["p99_us"]) > 100_000
        assert [volume["name"] for volume in cluster.run_json("top", "slow", "idle")["volumes"]] == ["slow"]
        header, row = cluster.run("top", "--rows", "1").stdout.splitlines()
        assert header.startswith("VOLUME") and re.match(r"busy +- +\d+ +[\d.]+ [KM]iB/s +[\d.]+ ms", row)
        cluster.run("volume", "limit", "slow", "--iops", "0")
    cluster.kill("n3")
    assert cluster.run_json("top", "--interval", "10ms")["missing_nodes"] == ["n3"]
    assert "120000 ms" in cluster.run("top", "--interval", "2m", expected_status=2).stderr


def test_histograms_count_every_request_in_a_bounded_number_of_series(cluster):
    names = [f"disk{index}" for index in range(40)]
    node_port, gateway_port = reserve_port(), reserve_port()
    data_directory = cluster.get_process("n0")["data_directory"]
    cluster.run("cluster", "stop", "n0")
    cluster.spawn("node", "run", "--name", "n0", "--data-directory", data_directory,
                  "--metrics-listen", f"127.0.0.1:{node_port}")
    wait_until(lambda: accepts_connections("127.0.0.1", node_port) and not cluster.scan()["unreachable"])
    specifications = cluster.root / "volumes.jsonl"
    specifications.write_text("".join(f'{{"name": "{name}", "tenant": "t{name}"}}\n' for name in names))
    cluster.run("volume", "create", "--from", specifications, "--kind", "block", "--size", "1M", "--owner", "n0")
    gateway = cluster.start_gateway("nbd", "--metrics-listen", f"127.0.0.1:{gateway_port}")
    handles = [connect_nbd(gateway, name) for name in names]
    for handle in handles:
        handle.pwrite(b"x" * 4096, 0)  # The first write of a connection also registers it with the owner.
    earlier = read_metrics(node_port)
    for handle in handles + [handles[-1]] * 9:
        handle.pwrite(b"x" * 4096, 0)

    metrics = read_metrics(node_port)
    tenant_keys = [key for key in metrics if re.match(r"fhv_io_duration_seconds_count.*write", key)]
    assert len(tenant_keys) == 33
    assert sum(int(metrics[key]) - int(earlier[key]) for key in tenant_keys) == 49
    assert len(set(re.findall(r'volume="(\w+)"', "".join(metrics)))) == 16
    labels = 'volume="disk39",tenant="tdisk39",operation="write"'
    assert int(metrics[f"fhv_volume_io_duration_seconds_count{{{labels}}}"]) >= 11
    assert metrics[f"fhv_volume_io_bytes_total{{{labels}}}"] == str(11 * 4096)
    assert float(metrics[f"fhv_volume_io_duration_seconds_sum{{{labels}}}"]) > 0
    assert read_metrics(gateway_port)['fhv_nbd_request_duration_seconds_count{command="write"}'] == "89"
