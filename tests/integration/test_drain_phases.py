"""The division of a drain's time into phases, from the nodes' logs."""

import importlib
import os

import pytest

from harness import REPOSITORY, wait_until
from harness.block_writer import connect_nbd


@pytest.fixture(name="phases")
def import_phases(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "bench")
    return importlib.import_module("drain_benchmark.phases")


def test_late_hosts_are_explained_by_their_bytes_rate_or_wait(phases):
    def make_move(start_time, transfer_seconds, byte_count):
        return [phases.RoleChange(start_time + transfer_seconds, byte_count, [0, 0, transfer_seconds, 0, 0, 0, 0])]

    changes = {f"typical{index}": make_move(100, 10, 1000) for index in range(27)}
    changes |= {"large": make_move(100, 20, 2000), "slow": make_move(100, 30, 1000), "idle": make_move(130, 10, 1000)}
    summary = phases.summarize_phases(changes, 100, 141)
    assert summary["phase_end_seconds"]["finished"] == {"p50": 10, "p90": 10, "last": 40}
    assert summary["confirmation_seconds"] == 1
    assert [(entry["host"], entry["lag_seconds"]) for entry in summary["last_hosts"][:3]] == [
        ("idle", {"planner": 30}), ("slow", {"lower_rate": 20}), ("large", {"more_bytes": 10})]
    assert summary["time_shares_until_p90"]["planner"] == pytest.approx(1 / 30, abs=0.001)


def test_nodes_log_each_role_that_a_drain_gives_them(phases, create_cluster, tmp_path):
    cluster = create_cluster(4)
    cluster.run("node", "cordon", "n3")
    cluster.create_volume("copy", size="64M", owner="n0", mirror="n1")
    cluster.create_volume("witness", size="64M", owner="n1", mirror="n2")
    cluster.run("node", "uncordon", "n3")
    connect_nbd(cluster.start_gateway("nbd"), "copy").pwrite(os.urandom(1 << 20), 0)
    cluster.run("drain", "--node", "n0")

    def read_changes():
        for name in ("n1", "n2", "n3"):
            (tmp_path / f"{name}.log").write_text(cluster.read_log(name))
            yield from phases.read_role_changes(tmp_path / f"{name}.log")

    wait_until(lambda: len(list(read_changes())) == 2)
    witness_change, move = sorted(read_changes(), key=lambda change: change.byte_count)
    assert witness_change.step_seconds == [] and move.byte_count == pytest.approx(1 << 20, rel=0.001)
    assert all(dict(zip(phases.STEPS, move.step_seconds))[step] > 0 for step in ("subscription", "transfer", "handoff"))
