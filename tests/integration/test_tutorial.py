"""The tutorial's commands work as printed."""

import re
import subprocess

import pytest

from harness import BINARY, REPOSITORY


@pytest.mark.root
def test_tutorial_runs_to_its_end(tmp_path):
    script = "".join(re.findall(r"(?s)```sh\n(.*?)```", (REPOSITORY / "docs/tutorial.md").read_text()))
    script = re.sub(r"(?m)^(sudo apt-get|make) .*", "", script)
    # A reader sees the gateway's start before typing the next command.
    script = script.replace(" &\n", " >gateway.log &\nuntil grep -qs Serving gateway.log; do sleep 0.1; done\n")
    (tmp_path / "build").mkdir()
    (tmp_path / "build/fhv").symlink_to(BINARY)
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-ec",
               "ip link set lo up\n" + script]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "Drained rack r0" in result.stdout and "read 67108864/67108864 bytes" in result.stdout
    assert "Pattern verification failed" not in result.stdout
