"""The known issue that needs a saturated host, which only the simulator can provide on demand."""

import re
import subprocess

from harness import BUILD_DIRECTORY
from known_bugs.expectations import expect_equal, parametrize_trigger


@parametrize_trigger("a host that is silent for over 3.5 s cannot be told from one that has lost power")
def test_saturated_host_keeps_its_roles_through_a_silence(has_trigger):
    name = "DISABLED_MayBeSilentForFiveSeconds" if has_trigger else "MayBeSilentForLonger"
    result = subprocess.run([BUILD_DIRECTORY / "node_test", "--gtest_also_run_disabled_tests",
                             f"--gtest_filter=SaturatedHost.{name}"], capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in result.stdout, result.stderr
    failed_checks = re.findall(r"^Value of: (.*)", result.stdout, re.MULTILINE)
    assert failed_checks in ([], ["fails_over_within(5s)"]) and result.returncode == len(failed_checks), result.stdout
    expect_equal(failed_checks, [])
