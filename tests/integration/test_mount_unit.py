"""The commands and dependencies of fhv-mount@.service. test_systemd_hosts.py runs it under systemd."""

import re
import subprocess

import pytest

from harness import BINARY, REPOSITORY

UNIT = (REPOSITORY / "packaging/systemd/fhv-mount@.service").read_text().replace("\\\n", " ")

# The tmpfs keeps the mount point's attributes off the machine's file system.
SCRIPT = """
mount -t tmpfs tmpfs "$(dirname "$MOUNTPOINT")"
for signal in KILL TERM; do
  {ExecStartPre}
  echo starting >> "$MOUNTPOINT/log" && exit 1
  {ExecStart} >&2 &
  until findmnt --types fuse.fhv --mountpoint "$MOUNTPOINT" >&2; do kill -0 $!; sleep 0.05; done
  echo $signal >> "$MOUNTPOINT/log"
  cat "$MOUNTPOINT/log"
  kill -$signal $!
  wait $! || true
  {ExecStopPost} >&2 || true
  echo stopped >> "$MOUNTPOINT/log" && exit 1
done
findmnt --noheadings --mountpoint "$MOUNTPOINT" | wc --lines
"""


def list_values(key):
    return re.findall(rf"^{key}=-?(.*)", UNIT, re.MULTILINE)


@pytest.mark.root
def test_mount_point_refuses_writes_while_the_tree_is_not_mounted(cluster):
    cluster.create_volume("shared", kind="file")
    (cluster.root / "mnt").mkdir()
    script = SCRIPT.format(**{key: "\n".join(list_values(key)) for key in ("ExecStart", "ExecStopPost")},
                           ExecStartPre="\n".join(f"{command} >&2" for command in list_values("ExecStartPre")))
    script = script.replace("$$", "$").replace("%i", "shared").replace("/usr/bin/fhv", str(BINARY))
    output = subprocess.check_output(["unshare", "--mount", "bash", "-ec", script], text=True, timeout=120,
                                     env={**cluster.environment, "MOUNTPOINT": str(cluster.root / "mnt/shared")})
    assert output.split() == ["KILL", "KILL", "TERM", "1"]


def test_unit_is_ordered_as_a_remote_file_system():
    assert "remote-fs.target" in " ".join(list_values("Before")).split()
