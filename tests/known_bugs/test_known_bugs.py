"""Shows each open bug of the README's known issues, as an expected failure.

A script exits 1 if its bug shows, 0 if it does not, and 2 on an error of its own. `--control` omits its trigger. It
runs in private namespaces. A fix replaces the script with a test on tests/harness or the simulator.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness import BINARY, REPOSITORY

DIRECTORY = Path(__file__).parent
TIMEOUT_SECONDS = 840
# The other scripts take over 30 s, need a guest or an earlier release, or depend on timing.
DEFAULT_SCRIPTS = (DIRECTORY / "default_scripts.txt").read_text().split()


class KnownBug(Exception):
    pass


def list_scripts():
    """A script has a journal file, and a harness module has none."""
    paths = [path for path in DIRECTORY.glob("scripts/*.py") if (REPOSITORY / f"journal/bug-{path.stem}.md").exists()]
    return [pytest.param(path, id=path.stem, marks=[] if path.stem in DEFAULT_SCRIPTS else pytest.mark.large)
            for path in sorted(paths)]


@pytest.mark.root
@pytest.mark.xfail(raises=KnownBug, reason="open bug")
@pytest.mark.parametrize("script", list_scripts())
def test_script_shows_no_bug(script, request):
    with tempfile.TemporaryDirectory(prefix="b.") as directory:
        os.chmod(directory, 0o755)
        environment = {**os.environ, "TMPDIR": directory, "FHV_BINARY": str(BINARY), "PYTHONDONTWRITEBYTECODE": "1",
                       "AWS_EC2_METADATA_DISABLED": "true"}
        if "PREVIOUS_BINARY" in script.read_text():
            environment["FHV_PREVIOUS_BINARY"] = str(request.getfixturevalue("previous_binary"))
        status = subprocess.run(["timeout", str(TIMEOUT_SECONDS), sys.executable, script], env=environment,
                                cwd=REPOSITORY, stdin=subprocess.DEVNULL).returncode
    if status == 1:
        raise KnownBug(script.stem)
    assert status == 0
