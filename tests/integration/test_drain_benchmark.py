"""Small runs of bench/drain and the demo. They check correctness, never speed."""

import json
import subprocess

import pytest

from harness import BINARY, BUILD_DIRECTORY, REPOSITORY

SMALL_RUN = ["--fhv", BINARY, "--load-generator", BUILD_DIRECTORY / "fhv-load", "--nodes=8", "--racks=4",
             "--copies=12", "--data-size=48M", "--before=1s", "--generators=1", "--probe-count=2",
             "--probe-interval=10ms", "--timeout=5m"]


def run_script(script_name, *arguments, expected_status=0):
    command = [REPOSITORY / "bench" / script_name, *SMALL_RUN, *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


def test_demo_reads_everything_back_and_cleans_up(tmp_path):
    output = run_script("demo", "--directory", tmp_path).stdout
    assert "Drain time:" in output and "0 wrong blocks" in output
    assert not list(tmp_path.iterdir())


@pytest.mark.root
@pytest.mark.parametrize("faults", [
    ["slow-host", "replace-orchestrator", "duplicate-drain"],
    pytest.param(["kill-node", "replace-orchestrator", "duplicate-drain"], marks=pytest.mark.large),  # 60 s of grace.
])
def test_throttled_drain_breaks_no_promise(faults):
    report = json.loads(run_script("drain", "--link-rate=100mbit", *(f"--fault={fault}" for fault in faults)).stdout)
    population = report["population"]
    assert population["copies_in_rack"] >= 12 and report["verified_bytes"] >= 47 << 20
    assert report["roofline_seconds"] == pytest.approx(population["bytes_in_rack"] / (6 * 12.5e6), rel=0.01)
    assert report["interruption_ms"]["count"] >= 2
    assert (report["tenant_errors"], report["wrong_blocks"], report["violations"]) == (0, 0, [])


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
