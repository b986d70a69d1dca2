"""Small runs of bench/outage, which exits with status 1 after a tenant error, a wrong block or a failed drain."""

import json
import subprocess

import pytest

from harness import BINARY, BUILD_DIRECTORY, REPOSITORY

SMALL_FLEET = "--nodes 12 --racks 6 --volumes 120 --data-size 16M --tenant-iops 40 --generators 2 --window 3s"


def run_scenario(tmp_path, arguments):
    result = subprocess.run(
        [REPOSITORY / "bench/outage", *SMALL_FLEET.split(), *arguments.split(), "--fhv", BINARY, "--load-generator",
         BUILD_DIRECTORY / "fhv-load", "--directory", tmp_path], stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0, result.stdout
    return json.loads(result.stdout)


@pytest.mark.parametrize("option", ["--rack-returns", "--no-rack-returns"])
def test_rack_loss_during_a_drain_leaves_other_volumes_alone(tmp_path, option):
    report = run_scenario(tmp_path, f"rack-loss --link-rate none --duration 6s {option}")
    assert report["failed_rack_latency_ms"]["count"] > 0 and report["unrelated_volume_count"] > 0
    assert report["unrelated_generation_changes"] == 0


def test_no_request_fails_through_a_restart_of_every_node(tmp_path):
    report = run_scenario(tmp_path, "restart --link-rate none --duration 3s")
    assert report["recovery_seconds"]["count"] > 0 and report["error_count"] == 0
    assert report["skip"]["volume_count"] > 0


@pytest.mark.parametrize("scenario", ["host-loss", "drain-host-loss --crash"])
def test_every_volume_regains_copies_in_two_racks_after_a_host_fails(tmp_path, scenario):
    report = run_scenario(tmp_path, f"{scenario} --link-rate none")
    assert report["violations"] == [] and report["verified_bytes"] > 16 << 20


def test_no_data_differs_after_a_reboot(tmp_path):
    report = run_scenario(tmp_path, "reboot --link-rate none --crash --duration 2s")
    assert report["violations"] == [] and report["copy_counts"]["before"] > 0


@pytest.mark.root
def test_twice_the_capacity_causes_no_failover(tmp_path):
    report = run_scenario(tmp_path, "overload --link-rate 20mbit --nodes-per-link 2 --tenant-iops 100 --duration 6s")
    assert report["requests_per_second"]["offered"] > report["requests_per_second"]["completed"]
    assert report["generation_changes"] == 0


def test_idle_fleet_is_measured_and_read_back(tmp_path):
    report = run_scenario(tmp_path, "idle --link-rate none --window 0 --duration 2s")
    assert report["busy_cores"].keys() == {"orchestrator", "nodes", "gateways"} and report["verified_bytes"] > 16 << 20


SLOW_FLEET = "--nodes 6 --link-rate 50mbit --nodes-per-link 1 --volumes 24 --tenant-iops 60 --generators 1"


@pytest.mark.root
@pytest.mark.parametrize("arguments, cause", [("link", "link"), ("disk --severity 400", "disk"),
                                              ("loss --severity 5 --link-rate 1gbit", "packet_loss"), ("cpu", "cpu")])
def test_slow_host_is_named_and_loses_its_copies(tmp_path, arguments, cause):
    report = run_scenario(tmp_path, f"slow-host {SLOW_FLEET} --fault {arguments}")
    assert report["causes"] == [cause] and not report["wrongly_marked_nodes"]
    assert report["copies_on_host"]["before"] > 0 and report["copies_on_host"]["after"] == 0


@pytest.mark.root
@pytest.mark.large
@pytest.mark.parametrize("arguments", ["tenant", "disk --slows-fleet"])
def test_healthy_host_is_not_marked(tmp_path, arguments):
    report = run_scenario(tmp_path, f"slow-host {SLOW_FLEET} --link-rate 20mbit --fault {arguments}")
    assert not report["wrongly_marked_nodes"]


@pytest.mark.root
def test_drain_avoids_a_destination_with_a_slow_disk(tmp_path):
    report = run_scenario(tmp_path, f"slow-destination {SLOW_FLEET} --volumes 60 --severity 400")
    copy_counts = report["copies_on_host"]
    assert copy_counts["seeded"] > 0 and copy_counts["after"] == 0 and not report["wrongly_marked_nodes"]
    # A mark needs 4 s of evidence. Without one, the drain must have redirected every move before its handoff.
    assert report["causes"] == ["disk"] or (report["causes"] == [] and copy_counts["handed_off"] == 0)
