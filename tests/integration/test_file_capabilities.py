"""Capabilities, and groups that the mount cannot read, have the same effect as on a local file system."""

import contextlib
import errno
import os
import subprocess

import pytest

from harness.files import create_tree, switch_user
from harness.mounts import expect_errno, mount_in_pid_namespace, open_on_mounts, repeat_in_threads

pytestmark = pytest.mark.root

USER = "setpriv --reuid 1000 --regid 1000"
WITHOUT_CAPABILITIES = "setpriv --bounding-set -all"


def grant_capability(name):
    return f"{USER} --clear-groups --inh-caps +{name} --ambient-caps +{name}"


# Each script, and its output on a local file system.
CASES = [
    (f"touch f; chown 7 f; chmod 4777 f; {WITHOUT_CAPABILITIES} sh -c 'echo x >> f'; stat -c %a f", "777"),
    (f"echo x > f; chmod 600 f; {grant_capability('dac_read_search')} cat f", "x"),
    (f"echo x > f; chmod 600 f; {grant_capability('dac_read_search')} sh -c 'echo y > f' || cat f", "x"),
    (f"mkdir -m 755 d; {grant_capability('dac_override')} sh -c 'touch d/f; mv d/f d/g; ls d; rm d/g'", "g"),
    (f"touch f; {grant_capability('chown')} chown 5 f; stat -c %u f", "5"),
    (f"touch f; {grant_capability('fowner')} chmod 600 f; stat -c %a f", "600"),
    (f"mkdir -m 1777 d; touch d/f d/g; {grant_capability('fowner')} rm -f d/f; ls d", "g"),
    (f"mkdir -m 1777 d; touch d/f; {USER} --clear-groups rm -f d/f || ls d", "f"),
    (f"mkdir -m 777 d; {grant_capability('mknod')} mknod d/null c 1 3; ls d", "null"),
    (f"echo x > f; chgrp 50 f; chmod 660 f; {USER} --groups 50 cat f", "x"),
    (f"touch f; chown 1000 f; {USER} --groups 50 sh -c 'chgrp 50 f; chmod 2755 f'; stat -c %a:%g f", "2755:50"),
]


def run_script(directory, script):
    return subprocess.check_output(["sh", "-ec", script], cwd=directory, text=True).strip()


def test_permissions_match_a_local_file_system(shared_cluster):
    name = create_tree(shared_cluster)
    with mount_in_pid_namespace(shared_cluster, name) as contained:
        for root in (shared_cluster.mount(name), contained):
            for index, (script, expected) in enumerate(CASES):
                (directory := root / f"{root.name}-{index}").mkdir(0o755)
                assert run_script(directory, script) == expected, script


def test_truncation_without_cap_fsetid_clears_the_set_user_id_bit(mounts):
    script = f"touch f; chmod 4777 f; {WITHOUT_CAPABILITIES} truncate -s 1 f; stat -c %a f"
    assert run_script(mounts[0], script) == "777"


def test_capability_applies_right_after_another_mounts_chmod(mounts):
    (mounts[0] / "file").write_text("text")
    with (mounts[0] / "file").open():
        (mounts[1] / "file").chmod(0o600)
        assert run_script(mounts[0], f"{grant_capability('dac_read_search')} cat file") == "text"


def test_former_owner_cannot_change_the_mode_with_the_kernels_stale_attributes(mounts):
    with switch_user(1001, 1001):
        file = (mounts[0] / "file").open("wb")
    with file:
        os.chown(mounts[1] / "file", 0, 0)
        with switch_user(1001, 1001), expect_errno(errno.EPERM):
            os.fchmod(file.fileno(), 0o4777)


def test_group_of_an_unidentified_caller_applies_to_an_open_after_another_mounts_chmod(shared_cluster):
    name = create_tree(shared_cluster)
    with (mount_in_pid_namespace(shared_cluster, name) as contained,
          open_on_mounts([contained, shared_cluster.mount(name)], b"text") as (_, other)):
        os.fchown(other, 0, 50)
        for mode, group, expected in [(0o640, 50, "text"), (0o640, 51, "denied"), (0o600, 50, "denied")] * 2:
            os.fchmod(other, mode)
            assert run_script(contained, f"{USER} --groups {group} cat file || echo denied") == expected


@pytest.mark.parametrize("prefix", [(), ("setpriv", "--bounding-set", "-dac_read_search")], ids=["probe", "no-probe"])
def test_unidentified_open_is_denied_after_each_chmod_beside_writes(shared_cluster, prefix):
    name = create_tree(shared_cluster)
    with (mount_in_pid_namespace(shared_cluster, name, prefix) as contained,
          open_on_mounts([contained, shared_cluster.mount(name)], b"text") as (writer, other),
          repeat_in_threads(lambda: os.pwrite(writer, b"text", 0), 3)):
        for _ in range(20):
            os.fchmod(writer, 0o644)
            os.fchmod(other, 0o600)
            assert run_script(contained, f"{USER} --clear-groups cat file || echo denied") == "denied"


def test_groups_and_capabilities_apply_after_another_mounts_chmod_or_chown(varied_mounts):
    local, other = varied_mounts
    run_script(local, "mkdir -m 700 d; chgrp 50 d; echo x > f")
    with contextlib.chdir(local / "d"), (local / "f").open():
        for change, script in [("chmod 770 d", f"{USER} --groups 50 mkdir d/child"),
                               ("chgrp 50 f; chmod 660 f", f"{USER} --groups 50 sh -c 'echo y > f'"),
                               ("chown 7 f", f"{grant_capability('fowner')} chmod 600 f"),
                               ("chown 1000 d", f"{USER} --groups 51 chgrp 51 d"),
                               ("chown 7:7 d", f"{grant_capability('dac_override')} touch d/file")]:
            run_script(other, change)
            assert run_script(local, f"{script} || echo denied") == "", script
        assert run_script(local, f"{USER} --groups 50,51 mkdir d/last || echo denied") == "denied"
