"""Small runs of bench/space, which exits with status 1 after a wrong block or an unexpected error."""

import json
import subprocess

import pytest

from harness import BINARY, REPOSITORY


@pytest.mark.parametrize("scenario, figure_name, minimum", [
    ("mirror", "mirror_fill", 0.7), ("witness", "witness_fill", 0.7), ("restore", "owner_fill", 0.7),
    ("drain", "evicted_copy_count", 1)])
def test_nearly_full_nodes_keep_serving(scenario, figure_name, minimum):
    output = subprocess.check_output([REPOSITORY / "bench/space", scenario, "--capacity", "256M", "--fhv", BINARY])
    report = json.loads(output)
    assert report[figure_name] >= minimum and report["verified_bytes"] > 0
