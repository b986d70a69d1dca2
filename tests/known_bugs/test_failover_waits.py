"""The known waits of a failover, on the simulator's virtual clock."""

import re
import subprocess

import pytest

from harness import BUILD_DIRECTORY
from known_bugs.expectations import expect_equal, parametrize_trigger


@pytest.mark.parametrize("control_name, trigger_name", [
    pytest.param("TransferOrder.FailoverDoesNotWaitForASlowOutsider",
                 "TransferOrder.DISABLED_FailoverDoesNotWaitForASlowWitness", id="slow-witness"),
    pytest.param("Rebuild.FormerOwnerTakesOverFromASlowNodeThatMerges",
                 "Rebuild.DISABLED_ServesSoonAfterTheOwnerIsLost", id="owner-lost-during-backfill"),
])
@parametrize_trigger("a failover needs its witness, and a new owner all of the data")
def test_volume_serves_soon_after_a_crash(control_name, trigger_name, has_trigger):
    name = trigger_name if has_trigger else control_name
    result = subprocess.run([BUILD_DIRECTORY / "node_test", "--gtest_also_run_disabled_tests",
                             f"--gtest_filter={name}"], capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in result.stdout, result.stderr
    failed_checks = re.findall(r"^Value of: (.*)", result.stdout, re.MULTILINE)
    assert failed_checks in ([], ["is_served"]) and result.returncode == len(failed_checks), result.stdout
    expect_equal(failed_checks, [])
