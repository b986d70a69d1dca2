"""Small runs of bench/drain and the demo. They check correctness, never speed."""

import importlib
import itertools
import json
import random
import subprocess
import tempfile

import pytest

from harness import BINARY, BUILD_DIRECTORY, REPOSITORY

SMALL_RUN = ["--fhv", BINARY, "--load-generator", BUILD_DIRECTORY / "fhv-load", "--nodes=8", "--racks=4",
             "--copies=12", "--data-size=48M", "--before=1s", "--generators=1", "--probe-count=2",
             "--probe-interval=10ms", "--timeout=5m", "--nodes-per-link=1", "--directory", tempfile.gettempdir()]


def run_script(script_name, *arguments, expected_status=0):
    command = [REPOSITORY / "bench" / script_name, *SMALL_RUN, *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


def compute_fleet_limit(report, link_count):
    return report["population"]["bytes_in_rack"] / (link_count * 12.5e6 * (1 - report["tenant_link_share"]))


def test_demo_reads_everything_back_and_cleans_up(tmp_path):
    output = run_script("demo", "--directory", tmp_path).stdout
    assert "Drain time:" in output and "0 wrong blocks" in output
    assert not list(tmp_path.iterdir())


@pytest.mark.root
@pytest.mark.parametrize("faults", [
    ["slow-host", "replace-orchestrator", "duplicate-drain"],
    ["kill-node", "replace-orchestrator", "duplicate-drain"],
])
def test_throttled_drain_breaks_no_promise(faults):
    report = json.loads(run_script("drain", "--link-rate=100mbit", *(f"--fault={fault}" for fault in faults)).stdout)
    population = report["population"]
    assert population["copies_in_rack"] >= 12 and report["verified_bytes"] >= 47 << 20
    assert report["roofline_seconds"] == pytest.approx(compute_fleet_limit(report, link_count=6), rel=0.01)
    assert round(population["bytes_in_rack"] / (8 * 12.5e6), 3) <= report["holder_limit_seconds"]
    assert report["interruption_ms"]["count"] >= 2
    assert report["detach_to_attach_ms"]["count"] >= 6 and report["detach_to_attach_ms"]["p50"] > 0
    assert (report["tenant_errors"], report["wrong_blocks"], report["violations"]) == (0, 0, [])


@pytest.mark.root
def test_nodes_that_share_a_link_count_as_one_in_the_roofline():
    report = json.loads(run_script("drain", "--link-rate=100mbit", "--nodes-per-link=2").stdout)
    population = report["population"]
    assert (population["nodes"], population["links"], report["violations"]) == (8, 4, [])
    assert report["roofline_seconds"] == pytest.approx(compute_fleet_limit(report, link_count=3), rel=0.01)
    assert report["detach_to_attach_ms"]["count"] == population["copies_in_rack"]


@pytest.mark.root
@pytest.mark.parametrize("shape, shard_count", [("huge-disk", 5), ("huge-bucket", 5), ("huge-disk", 1)])
def test_roofline_counts_the_largest_volume_up_to_its_shard_size(shape, shard_count):
    arguments = ("--link-rate=100mbit", f"--shape={shape}", f"--shards={shard_count}")
    report = json.loads(run_script("drain", *arguments).stdout)
    population = report["population"]
    assert population["huge_volume_bytes_in_rack"] == pytest.approx(0.6 * (48 << 20), rel=0.05)
    assert (population["largest_shard_bytes"] < 10 << 20) == (shard_count > 1)
    shard_size = 0.6 * (48 << 20) * (4 if shape == "huge-disk" else 1) / shard_count
    expected_bytes = min(population["huge_volume_bytes_in_rack"], shard_size)
    assert report["shard_limit_seconds"] == pytest.approx(expected_bytes / 12.5e6, rel=0.01)
    assert report["roofline_seconds"] == max(report["shard_limit_seconds"], report["fleet_limit_seconds"])
    assert report["verified_bytes"] >= 47 << 20 and report["violations"] == []


@pytest.mark.root
def test_skewed_rack_is_bound_by_the_fleet_without_tenants():
    report = json.loads(run_script("drain", "--link-rate=100mbit", "--shape=skewed", "--load=none").stdout)
    assert report["population"]["huge_volume_bytes_in_rack"] == pytest.approx(0.7 * (48 << 20), rel=0.1)
    assert report["roofline_seconds"] == pytest.approx(compute_fleet_limit(report, link_count=6), rel=0.01)
    assert report["tenant_latency_ms"]["moved"]["during"]["count"] == report["interruption_ms"]["count"] == 0
    assert report["verified_bytes"] >= 47 << 20 and report["violations"] == []


@pytest.mark.root
@pytest.mark.large
def test_peak_load_halves_the_link_rate_of_the_roofline():
    report = json.loads(run_script("drain", "--link-rate=100mbit", "--load=peak", "--before=10s", "--copies=40").stdout)
    assert report["tenant_link_share"] == pytest.approx(0.5, abs=0.1)
    assert report["fleet_limit_seconds"] == pytest.approx(compute_fleet_limit(report, link_count=6), rel=0.01)
    assert report["violations"] == []


@pytest.mark.root
def test_rack_uplinks_limit_the_drain():
    report = json.loads(run_script("drain", "--link-rate=100mbit", "--oversubscription=3", "--no-aged").stdout)
    expected_seconds = 3 * report["population"]["bytes_in_rack"] / (6 * 12.5e6)
    assert report["uplink_limit_seconds"] == pytest.approx(expected_seconds, rel=0.01)
    assert report["drain_seconds"] > report["uplink_limit_seconds"] and report["violations"] == []
    assert 0 < report["link_utilization"]["median"] < 0.4


@pytest.mark.root
def test_existing_cluster_is_drained_through_the_hook(create_cluster, tmp_path):
    cluster = create_cluster(8, racks=4, link_rate="100mbit")
    hook = tmp_path / "hook"
    hook.write_text(f"""#!/bin/bash
echo "$1" >>'{tmp_path}/steps'
[[ $1 == throttle ]] || for name in "${{@:2}}"; do '{BINARY}' cluster stop "$name" --cluster '{cluster.directory}'; done
""")
    hook.chmod(0o755)
    arguments = ["--cluster", cluster.directory, "--hook", hook, "--link-rate=100mbit"]
    report = json.loads(run_script("drain", *arguments).stdout)
    assert report["population"]["links"] == 8 and report["verified_bytes"] >= 47 << 20
    assert (tmp_path / "steps").read_text().split() == ["throttle", "throttle", "throttle", "erase"]
    assert "expected none" in run_script("drain", *arguments, expected_status=1).stderr


def test_holder_limit_equals_the_worst_subset_of_links(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "bench")
    limits = importlib.import_module("drain_benchmark.limits")
    generator = random.Random(1)
    for _ in range(20):
        rates = {link: generator.choice([1, 10]) for link in "abcdefgh"}
        transfers = [limits.Transfer(tuple(generator.sample(list(rates), 2)), generator.randrange(1, 1000))
                     for _ in range(12)]
        subsets = [set(links) for count in range(2, 9) for links in itertools.combinations(rates, count)]
        expected = max(sum(transfer.byte_count for transfer in transfers if set(transfer.holder_links) <= links)
                       / sum(rates[link] for link in links) for links in subsets)
        assert limits.compute_holder_limit(transfers, rates) == pytest.approx(expected)


def test_benchmark_reports_a_lost_write(tmp_path):
    """A wrapper of fhv zeroes one disk when the drain starts, unknown to the tenants."""
    wrapper = tmp_path / "fhv"
    image = tmp_path / "empty.raw"
    with image.open("wb") as output:
        output.truncate(40 << 30)
    wrapper.write_text(f"""#!/bin/bash
if [[ $1 == drain ]]; then
  coproc '{BINARY}' gateway nbd --listen 'unix:{tmp_path}/socket'
  read -r -u "${{COPROC[0]}}"
  nbdcopy '{image}' 'nbd+unix:///volume-000000?socket={tmp_path}/socket'
  kill "$COPROC_PID"
fi
exec '{BINARY}' "$@"
""")
    wrapper.chmod(0o755)
    result = run_script("drain", "--link-rate=none", "--kinds=block", "--fhv", wrapper, expected_status=1)
    report = json.loads(result.stdout)
    assert report["wrong_blocks"] > 0 and "volume-000000" in report["violations"][0]
