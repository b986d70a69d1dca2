"""Lost packets against failed nodes. Initially n0 is owner, n1 mirror and n2 witness."""

import time

import pytest

pytestmark = pytest.mark.root
# Longer than the timeouts of a probe and of a connection attempt.
LOSS_SECONDS = 5


def count_failovers(cluster):
    return sum(node["failover_count"] or 0 for node in cluster.run_json("node", "list")["nodes"])


def test_stalled_connections_cause_no_failover(create_machines):
    machines, workload = create_machines(kinds=["block", "bucket"])
    with workload:
        machines.partition(["n0"], ["n1"], protocol="tcp")
        time.sleep(LOSS_SECONDS)
        machines.heal()
        workload.wait_for_progress()
    assert count_failovers(workload.cluster) == 0
    workload.assert_promises()


def test_copies_that_exchange_only_echoes_fail_over(create_machines):
    machines, workload = create_machines(kinds=["block"])
    with workload:
        machines.partition(["n0"], ["n1"], protocol="tcp")
        workload.wait_for_progress()
        assert count_failovers(workload.cluster) > 0
        machines.heal()
    workload.assert_promises()


def test_nodes_without_udp_fail_over_only_after_a_fault(create_machines):
    machines, workload = create_machines(kinds=["block"])
    machines.partition(machines.names, machines.names, protocol="udp")
    with workload:
        assert count_failovers(workload.cluster) == 0
        machines.freeze("n0")
        workload.wait_for_progress()
        machines.resume("n0")
    assert count_failovers(workload.cluster) > 0
    workload.assert_promises()
