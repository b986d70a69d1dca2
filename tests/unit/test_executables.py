"""Runs each GoogleTest executable of the build directory, in shards, so that one worker pool schedules every test."""

import os
import re
import subprocess

import pytest

from harness import BUILD_DIRECTORY, REPOSITORY

SHARD_COUNT = 8
NAMES = sorted(path.name for path in BUILD_DIRECTORY.glob("*_test") if path.is_file())


@pytest.mark.skipif(os.environ.get("FHV_SANITIZER") == "thread", reason="TSan omits single-threaded executables")
def test_every_unit_test_directory_is_built():
    expected_names = {f"{path.parent.name}_test" for path in (REPOSITORY / "tests/unit").glob("*/*.cpp")}
    assert expected_names <= set(NAMES)


# A worker receives consecutive tests, so this order gives the shards of one executable to different workers.
@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_executable(name, shard_index):
    if os.environ.get("FHV_SANITIZER") and name == "model_test":
        pytest.skip("model_test runs no product code")
    environment = {**os.environ, "GTEST_TOTAL_SHARDS": str(SHARD_COUNT), "GTEST_SHARD_INDEX": str(shard_index)}
    result = subprocess.run([BUILD_DIRECTORY / name, "--gtest_brief=1"], env=environment, cwd=REPOSITORY, text=True,
                            errors="replace", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if result.returncode != 0:
        # Later tests' log messages can displace a failure from the end of the output.
        failures = "\n".join(re.findall(r"^.*: Failure$(?:\n.*){0,5}|^\[  FAILED  \].*", result.stdout, re.MULTILINE))
        pytest.fail(f"{name} exited with {result.returncode}:\n{result.stdout[-10000:]}\n{failures[:10000]}",
                    pytrace=False)
