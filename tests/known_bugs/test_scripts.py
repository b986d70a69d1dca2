"""Runs the standalone reproductions of the README's known issues. A fix replaces its script with an ordinary test.

A script makes its own namespaces. It exits 0 if the promise holds, 1 if the bug shows, and 2 after an error of its own.
`--control` leaves the trigger out.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.environment import BINARY, REPOSITORY
from known_bugs.expectations import KnownFailure, parametrize_trigger

SCRIPTS = sorted(path for path in Path(__file__).parent.glob("scripts/*/*.py") if not path.stem.endswith("_common"))

pytestmark = [pytest.mark.large, pytest.mark.root]


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
@parametrize_trigger("see the script's docstring", is_strict=False)  # Some triggers are races.
def test_promise_holds(script, has_trigger):
    result = subprocess.run([sys.executable, script, *([] if has_trigger else ["--control"])], cwd=REPOSITORY,
                            env={**os.environ, "FHV_BINARY": str(BINARY)}, stdin=subprocess.DEVNULL, timeout=900)
    if result.returncode == 1:
        raise KnownFailure(script.stem)
    assert result.returncode == 0
