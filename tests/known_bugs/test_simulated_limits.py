"""Known issues that disabled C++ tests show on the simulator's virtual clock. Each fails only its `is_expected`."""

import re
import subprocess

import pytest

from harness import BUILD_DIRECTORY
from known_bugs.expectations import expect_equal, parametrize_trigger


@pytest.mark.parametrize("program, control_name, trigger_name", [
    pytest.param("node_test", "TransferOrder.FailoverDoesNotWaitForASlowOutsider",
                 "TransferOrder.DISABLED_FailoverDoesNotWaitForASlowWitness", id="slow-witness"),
    pytest.param("node_test", "Rebuild.FormerOwnerTakesOverFromASlowNodeThatMerges",
                 "Rebuild.DISABLED_ServesSoonAfterTheOwnerIsLost", id="owner-lost-during-backfill"),
    pytest.param("orchestrator_test", "SlowHost.MarkLastsUntilTheHostHasFreeCpuTime",
                 "SlowHost.DISABLED_RecurringShortageOfCpuTimeIsMarkedOnce", id="second-cpu-mark"),
    pytest.param("fleet_test", "UnreleasedCopy.SuppliesTheBlock",
                 "UnreleasedCopy.DISABLED_IsAwaitedWhileItsNodeIsDown", id="former-copy-is-down"),
])
@parametrize_trigger("the README lists it as a known issue")
def test_simulated_limit(program, control_name, trigger_name, has_trigger):
    name = trigger_name if has_trigger else control_name
    result = subprocess.run([BUILD_DIRECTORY / program, "--gtest_also_run_disabled_tests", f"--gtest_filter={name}"],
                            capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in result.stdout, result.stderr
    failed_checks = re.findall(r"^Value of: (.*)", result.stdout, re.MULTILINE)
    assert failed_checks in ([], ["is_expected"]) and result.returncode == len(failed_checks), result.stdout
    expect_equal(failed_checks, [])
