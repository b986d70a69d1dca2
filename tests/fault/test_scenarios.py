"""The small forms of the runs of bench/scenario, and the runs at their stated sizes."""

import json
import subprocess

import pytest

from fault_suite.campaign import FAULTS
from harness import BINARY, REPOSITORY

pytestmark = pytest.mark.root  # Every scenario mounts a file tree.


@pytest.fixture
def run_scenario(tmp_path):
    def run(command_line):
        result = subprocess.run([REPOSITORY / "bench/scenario", *command_line.split(), "--fhv", BINARY,
                                 "--output-directory", tmp_path], text=True, stdout=subprocess.PIPE)
        assert result.returncode == 0, f"the history and the logs are in {tmp_path}\n{result.stdout}"
        return json.loads(result.stdout)

    return run


def choose_sizes(small_arguments, small_count, large_count):
    return pytest.mark.parametrize("arguments, count", [
        pytest.param(small_arguments, small_count, id="small"),
        pytest.param("", large_count, id="large", marks=pytest.mark.large)])


@pytest.mark.parametrize("part", range(4))
def test_campaign(run_scenario, part):
    faults = FAULTS[part::4]
    report = run_scenario(f"campaign --nodes 5 --volumes 3 --rounds 1 --seed {part} --faults {' '.join(faults)}")
    assert {*faults, "move_done"} <= set(report["events"])


@pytest.mark.parametrize("arguments", [
    pytest.param("--volumes 3 --rounds 1 --faults kill power_loss old_disk", id="small"),
    pytest.param("--volumes 6 --rounds 3 --link-rate 300mbit", id="large", marks=pytest.mark.large)])
def test_heavy_campaign_during_drains(run_scenario, arguments):
    report = run_scenario(f"campaign --heavy --nodes 8 --racks 4 --drain-rack r0 --drain-rack r1 {arguments}")
    assert report["events"]["drain"] > 0


@pytest.mark.parametrize("arguments", [
    pytest.param("--all-operations --rounds 1 --faults kill freeze gateway_restart total_power_loss", id="small"),
    pytest.param("--linux-nfs --rounds 3", id="large", marks=pytest.mark.large)])
def test_campaign_with_all_operations(run_scenario, arguments):
    report = run_scenario(f"campaign --nodes 5 --volumes 3 --idle-volumes 2 {arguments}")
    assert report["answered_steps"]["MountTenant"] and report["answered_steps"]["ObjectTenant"]
    assert report["events"]["revoked_key"] > 0


@pytest.mark.parametrize("arguments", [
    pytest.param("--rounds 1 --faults kill freeze power_loss", id="small"),
    pytest.param("--rounds 3 --heavy --all-operations", id="large", marks=pytest.mark.large)])
def test_campaign_with_sharded_buckets(run_scenario, arguments):
    report = run_scenario(f"campaign --nodes 6 --volumes 3 --bucket-shard-size 4M {arguments}")
    assert report["bucket_shards"] > 3


@pytest.mark.parametrize("arguments", [
    pytest.param("--tree-shard-size 256K --snapshots --rounds 1 --faults kill freeze power_loss", id="small"),
    pytest.param("--tree-shard-size 4M --clones --heavy --all-operations --racks 3 --drain-rack r0 --rounds 2",
                 id="large", marks=pytest.mark.large)])
def test_campaign_with_sharded_trees(run_scenario, arguments):
    assert run_scenario(f"campaign --nodes 6 --volumes 2 {arguments}")["tree_shards"] > 3


@pytest.mark.parametrize("arguments", [
    pytest.param("--rounds 1 --faults kill freeze total_power_loss", id="small"),
    pytest.param("--rounds 2 --heavy --all-operations --nodes 8 --racks 4 --drain-rack r0", id="large",
                 marks=pytest.mark.large)])
def test_campaign_with_splitting_buckets(run_scenario, arguments):
    report = run_scenario(f"campaign --nodes 5 --volumes 3 --split-buckets 2 {arguments}")
    assert report["shard_counts"]["bucket"] > 6 and report["emptied_split_buckets"] == 2


@pytest.mark.large
def test_campaign_with_restores_of_a_split_bucket(run_scenario):
    report = run_scenario("campaign --nodes 8 --racks 4 --drain-rack r0 --volumes 3 --split-buckets 1 --snapshots "
                          "--rounds 2")
    assert report["events"]["bucket_restore_done"] > 0


@pytest.mark.parametrize("arguments", [
    pytest.param("--rounds 1 --faults kill freeze gateway_restart total_power_loss", id="small"),
    pytest.param("--rounds 2 --nodes 8 --racks 4 --drain-rack r0", id="large", marks=pytest.mark.large)])
def test_campaign_with_versions(run_scenario, arguments):
    report = run_scenario(f"campaign --nodes 5 --volumes 3 --versioned-buckets 2 {arguments}")
    assert report["events"]["version"] > 100 and report["shard_counts"]["bucket"] > 4


@pytest.mark.parametrize("arguments", [
    pytest.param("--all-operations --rounds 1 --faults kill freeze gateway_restart total_power_loss", id="small"),
    pytest.param("--all-operations --heavy --rounds 2", id="large", marks=pytest.mark.large)])
def test_campaign_with_sharded_disks(run_scenario, arguments):
    report = run_scenario(f"campaign --nodes 5 --volumes 1 --sharded-disks 2 {arguments}")
    assert report["events"]["attachment"] > 0 and report["events"]["move_done"] > 0


@pytest.mark.parametrize("arguments", ["s1 --nodes 5 --volumes 3 --freeze-seconds 3",
                                       "s2 --nodes 8 --racks 4 --moves 6 --tenants 3",
                                       "s3 --nodes 8 --racks 4 --moves 6 --volumes 20 --tenants 3"])
def test_scenario_with_sharded_volumes(run_scenario, arguments):
    report = run_scenario(f"{arguments} --sharded-disks 3 --sharded-buckets 1")
    assert report["generation_changes"] >= 6 and report["shard_counts"]["bucket"] > 2


@pytest.mark.parametrize("arguments", [
    pytest.param("--rounds 1 --faults kill freeze full_disk empty_disk total_power_loss", id="small"),
    pytest.param("--rounds 2 --heavy", id="large", marks=pytest.mark.large)])
def test_campaign_with_snapshots(run_scenario, arguments):
    report = run_scenario(f"campaign --nodes 5 --volumes 2 --sharded-disks 1 --snapshots {arguments}")
    assert len(report["snapshot_reads"]) == 3
    assert {"snapshot_delete_done", "restore", "move_done"} <= set(report["events"])


@pytest.mark.parametrize("arguments", [
    pytest.param("--rounds 1 --faults kill freeze isolate empty_disk total_power_loss", id="small"),
    pytest.param("--rounds 2 --heavy --compound", id="large", marks=pytest.mark.large)])
def test_campaign_with_clones(run_scenario, arguments):
    report = run_scenario(f"campaign --nodes 5 --volumes 2 --sharded-disks 1 --clones {arguments}")
    assert {"clone_create_done", "clone", "full_import_done", "import"} <= set(report["events"])


SETTING_OPTIONS = "--bucket-imports --policies --lifecycle --quotas --rate-limits --audit-log --csi"


def test_campaign_with_settings_imports_and_csi(run_scenario):
    report = run_scenario(f"campaign --nodes 5 --volumes 1 --split-buckets 1 {SETTING_OPTIONS} --rounds 1 "
                          "--faults kill freeze gateway_restart power_loss")
    assert {"policy_probe", "expiring_read", "allocation", "rate_limit", "audit_listing",
            "csi_answer"} <= set(report["events"])


@pytest.mark.parametrize("arguments", [
    pytest.param("--rounds 1 --faults kill freeze gateway_restart power_loss", id="small"),
    pytest.param("--rounds 2 --compound --heavy --all-operations --abandoned-writes --clones --sharded-disks 1 "
                 f"--split-buckets 1 --tree-shard-size 4M --bucket-shard-size 4M --map {SETTING_OPTIONS}",
                 id="large", marks=pytest.mark.large)])
def test_campaign_with_every_feature_and_erasures(run_scenario, arguments):
    report = run_scenario("campaign --nodes 8 --racks 4 --drain-rack r0 --drain-rack r1 --erase-drained --volumes 3 "
                          "--versioned-buckets 1 --object-lock --vhost --tenant --standby --bucket-snapshots "
                          + arguments)
    assert {"rack_erasure", "backup_done", "usage", "version"} <= set(report["events"])


@choose_sizes("--rounds 1", 1, 10)
def test_names_with_six_dead_hosts(run_scenario, arguments, count):
    events = run_scenario(f"names {arguments}")["events"]
    assert events.get("six_hosts_kill", 0) + events.get("six_hosts_freeze", 0) == count


def test_compound_faults_with_abandoned_writes(run_scenario):
    report = run_scenario("campaign --nodes 5 --volumes 1 --sharded-disks 1 --rounds 2 --compound --abandoned-writes "
                          "--faults gateway_freeze power_loss")
    assert report["operations"]["block"]["unknown"] > 0


@pytest.mark.large
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_long_campaign(run_scenario, seed):
    assert set(FAULTS) <= set(run_scenario(f"campaign --seed {seed}")["events"])


@choose_sizes("--nodes 5 --volumes 12 --freeze-seconds 3", 12, 200)
def test_s1_frozen_owner(run_scenario, arguments, count):
    assert run_scenario(f"s1 {arguments}")["generation_changes"] >= count


@choose_sizes("--nodes 8 --racks 4 --moves 24 --tenants 3", 24, 800)
def test_s2_saturated_drain(run_scenario, arguments, count):
    report = run_scenario(f"s2 {arguments}")
    assert report["generation_changes"] >= count
    assert report["caller_timeouts"] > 0
    assert report["sent_bytes_per_moved_byte"] < 1.5


@pytest.mark.parametrize("arguments", [
    pytest.param("--nodes 8 --racks 4 --moves 6 --tenants 2 --link-rate 5mbit --busy-disks-per-node 2", id="small"),
    pytest.param("--busy-disks-per-node 1", id="large", marks=pytest.mark.large)])
def test_s2_on_links_that_tenants_keep_full(run_scenario, arguments):
    assert run_scenario(f"s2 {arguments}")["busy_written_bytes"] > 0


@choose_sizes("--nodes 8 --racks 4 --moves 24 --volumes 50 --tenants 3", 24, 500)
def test_s3_lost_orchestrator(run_scenario, arguments, count):
    assert run_scenario(f"s3 {arguments}")["moves_in_flight"] > count // 2


def test_recorder_uses_an_existing_cluster(run_scenario, create_cluster):
    cluster = create_cluster(6, racks=3, orchestrator=True)
    report = run_scenario(f"record --cluster {cluster.directory} --volumes 3 --keys 16 --seconds 3 --drain-rack r0")
    assert report["events"]["drain"] > 0
    assert len(cluster.scan()["volumes"]) == 3


def test_returning_node_receives_only_what_changed(run_scenario):
    report = run_scenario("recovery --nodes 5 --volumes 4 --large-volumes 1 --large-mib 32 --repeats 1 "
                          "--away-seconds 1 --grace-seconds 30")["resynchronization"]
    assert 0 < report["received_bytes"] <= report["limit_bytes"] < 32 << 20


@pytest.mark.parametrize("arguments", ["s1 --volumes 3 --freeze-seconds 1", "s2 --moves 3", "s3 --moves 3 --volumes 3"])
def test_scenario_uses_an_existing_cluster(run_scenario, create_cluster, tmp_path, arguments):
    cluster = create_cluster(6, racks=3)
    hook = tmp_path / "hook"
    hook.write_text(f'#!/bin/sh\ncase "$*" in "freeze n0") kill -STOP {cluster.get_pid("n0")};;\n'
                    f'"resume n0") kill -CONT {cluster.get_pid("n0")};; esac\n')
    hook.chmod(0o755)
    assert run_scenario(f"{arguments} --cluster {cluster.directory} --hook {hook}")["generation_changes"] >= 3
