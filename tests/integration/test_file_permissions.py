"""Permission checks that only the kernel can make, and the reuse of replies that keeps them cheap."""

import concurrent.futures
import contextlib
import errno
import os
import random
import stat

import pytest

from harness.files import LIBC, switch_user
from harness.mounts import run_on_guest_mount

pytestmark = pytest.mark.root

IN_CREATE = 0x100
USER = (1001, 1001)
GUEST_SCRIPT = """
mkdir -p /etc /mnt/private/cwd /mnt/private/submount
chmod 700 /mnt/private
chmod 755 /
mount -t tmpfs none /mnt/private/submount
cd /mnt/private/cwd
echo 'user:x:1001:1001::/:/bin/sh' > /etc/passwd
for name in cwd submount; do
  su user -c "stat /mnt/private/$name" 2>&1 | grep 'Permission denied'
done
test "$(readlink /proc/$$/cwd)" = /mnt/private/cwd
grep /mnt/private/submount /proc/mounts
"""


@pytest.fixture
def open_descriptor(mounts):
    with contextlib.ExitStack() as stack:

        def open_path(path, flags):
            stack.callback(os.close, descriptor := os.open(path, flags))
            return descriptor

        yield open_path


def get_error(function, *arguments, **options):
    """Returns the name of the error that `function` raises for USER."""
    with switch_user(*USER), pytest.raises(OSError) as raised:
        function(*arguments, **options)
    return errno.errorcode[raised.value.errno]


def test_inotify_needs_read_permission(mounts):
    (mounts[0] / "private").mkdir(0o700)
    (mounts[0] / "public").mkdir(0o755)
    with open(LIBC.inotify_init(), "rb") as inotify, switch_user(*USER):
        results = [LIBC.inotify_add_watch(inotify.fileno(), bytes(mounts[0] / name), IN_CREATE)
                   for name in ("private", "public")]
    assert results == [-1, 1]


@pytest.mark.parametrize("suffix", ["../file", "."])
def test_dot_components_need_the_current_search_permission(mounts, suffix):
    (mounts[0] / "file").touch()
    (mounts[0] / "directory").mkdir()
    path = f"{mounts[0]}/directory/{suffix}"
    for _ in range(5):
        (mounts[1] / "directory").chmod(0o755)
        with switch_user(*USER):
            os.stat(path)
        (mounts[1] / "directory").chmod(0o700)
        assert get_error(os.stat, path) == "EACCES"


def test_fifo_mode_applies_to_each_kind_of_open(mounts):
    path = mounts[0] / "fifo"
    os.mkfifo(path, 0o644)
    with switch_user(*USER):
        assert stat.S_ISFIFO(path.stat().st_mode)
        os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
    assert get_error(os.open, path, os.O_RDWR) == "EACCES"
    os.chown(mounts[1] / "fifo", *USER)
    (mounts[1] / "fifo").chmod(0o400)
    assert get_error(os.open, path, os.O_RDWR) == "EACCES"


@pytest.mark.parametrize("groups, expected_mode", [([2002], 0o2666), ([], 0o666)])
def test_write_keeps_the_set_group_id_bit_for_a_supplementary_member(mounts, groups, expected_mode):
    path = mounts[0] / "file"
    path.touch()
    os.chown(path, 0, 2002)
    with path.open("ab", 0) as file:
        (mounts[1] / "file").chmod(0o2666)
        with switch_user(*USER, groups):
            file.write(b"text")
    assert (stat.S_IMODE(path.stat().st_mode), path.read_bytes()) == (expected_mode, b"text")


def test_reopening_a_path_descriptor_checks_the_current_mode(mounts, open_descriptor):
    (mounts[0] / "file").touch()
    for _ in range(5):
        (mounts[1] / "file").chmod(0o644)
        descriptor = open_descriptor(mounts[0] / "file", os.O_PATH)
        (mounts[1] / "file").chmod(0o600)
        assert get_error(os.open, f"/proc/self/fd/{descriptor}", os.O_RDONLY) == "EACCES"


@pytest.mark.parametrize("flags", [os.O_CREAT, os.O_RDONLY])
def test_first_fstat_after_an_open_sees_the_latest_change(mounts, open_descriptor, flags):
    for name in "abcde":
        if flags != os.O_CREAT:
            (mounts[1] / name).touch()
        descriptor = open_descriptor(mounts[0] / name, flags)
        (mounts[1] / name).write_text("text")
        assert os.fstat(descriptor).st_size == 4


def test_repeated_lookups_see_every_change(mounts, open_descriptor):
    (mounts[0] / "directory").mkdir()
    directory = open_descriptor(mounts[0] / "directory", os.O_RDONLY)
    reader, writer = (mount / "directory/file" for mount in mounts)
    for size in range(20):
        os.fstat(directory)  # Its reply must not serve a later system call.
        writer.write_bytes(bytes(size))
        assert os.stat("file", dir_fd=directory).st_size == reader.stat().st_size == size
        os.fstat(directory)
        writer.unlink()
        assert not os.access("file", os.F_OK, dir_fd=directory) and not reader.exists()


def test_repeated_passes_of_stats_see_every_change(mounts):
    names = [str(index) for index in range(100)]
    for size in range(3):
        for name in names:
            (mounts[1] / name).write_bytes(bytes(size))
        for _ in range(2):
            random.shuffle(names)
            assert {(mounts[0] / name).stat().st_size for name in names} == {size}


def test_lookup_sees_a_write_that_was_in_progress_at_the_previous_one(mounts):
    acknowledged_size = 0

    def append_bytes():
        nonlocal acknowledged_size
        with (mounts[1] / "file").open("ab", 0) as file:
            while acknowledged_size < 500:
                acknowledged_size += file.write(b"x")

    (mounts[1] / "file").touch()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        writer = executor.submit(append_bytes)
        while not writer.done():
            minimum_size = acknowledged_size
            assert (mounts[0] / "file").stat().st_size >= minimum_size
    writer.result()


def test_denied_stat_keeps_submounts_and_working_directories_on_debian_kernel(tmp_path):
    """Linux 6.1 drops a directory entry whose lookup fails for any user."""
    run_on_guest_mount(tmp_path, GUEST_SCRIPT)
