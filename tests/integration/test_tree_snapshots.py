"""Snapshots of file trees, through mounts and NFS."""

import concurrent.futures
import errno
import fcntl
import os
import shutil
import signal
import threading

import pytest

from harness import nfs_client, wait_until
from harness.files import (RETRY_OPTIONS, SHORT_SESSION_OPTIONS, create_tree, cut_off_mount, describe_tree, move_owner,
                           restore_after_session_expiry)

pytestmark = pytest.mark.root
MIB = 1 << 20
REFUSED = 3


def populate_tree(root):
    (root / "directory/nested").mkdir(parents=True)
    for index in range(300):
        (root / f"directory/small-{index}").write_text(f"file {index}")
    (root / "large").write_bytes(os.urandom(5 * MIB))
    with open(root / "sparse", "wb") as file:
        file.seek(3 * MIB)
        file.write(b"end")
    os.link(root / "large", root / "directory/nested/link")
    os.symlink("large", root / "symlink")
    os.setxattr(root / "large", "user.tag", b"first")


def modify_tree(root):
    shutil.rmtree(root / "directory")
    with open(root / "large", "r+b") as file:
        file.seek(MIB)
        file.write(os.urandom(4096))
        file.truncate(2 * MIB)
    (root / "sparse").write_bytes(os.urandom(4 * MIB))
    (root / "symlink").rename(root / "directory")
    (root / "new").write_bytes(os.urandom(MIB))
    os.setxattr(root / "large", "user.tag", b"second")
    (root / "large").chmod(0o600)


def get_allocated_bytes(cluster, name):
    return cluster.get_volume(name)["allocated_bytes"]


def test_mounted_snapshot_keeps_its_content_and_is_read_only(cluster):
    name = create_tree(cluster)
    head = cluster.mount(name, *RETRY_OPTIONS)
    populate_tree(head)
    expected = describe_tree(head, includes_times=True)
    with open(head / "large", "rb") as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        cluster.run("snapshot", "create", f"{name}@s")
        view = cluster.mount(f"{name}@s", *RETRY_OPTIONS)
        with open(view / "large", "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    modify_tree(head)
    move_owner(cluster, name)

    assert describe_tree(view, includes_times=True) == expected
    assert os.statvfs(view).f_flag & os.ST_RDONLY
    for modify in ((view / "new").touch, (view / "large").unlink, lambda: open(view / "large", "r+b")):
        with pytest.raises(OSError) as error:
            modify()
        assert error.value.errno == errno.EROFS
    assert cluster.run_json("snapshot", "delete", f"{name}@s", expected_status=REFUSED)["error"] == "busy"
    cluster.run("snapshot", "delete", "--force", f"{name}@s")
    with pytest.raises(OSError):
        (view / "large").read_bytes()


def test_restore_returns_to_each_snapshot_and_keeps_the_export_rules(cluster):
    name = create_tree(cluster)
    cluster.run("snapshot", "create", f"{name}@empty")
    mount = cluster.start_mount(name)
    expected = {"empty": {}}
    for snapshot_name, change in (("populated", populate_tree), ("modified", modify_tree)):
        change(mount.path)
        expected[snapshot_name] = describe_tree(mount.path, includes_times=True)
        cluster.run("snapshot", "create", f"{name}@{snapshot_name}")
    cluster.run("export", "set", name, "--none")
    rules = cluster.run("export", "show", name).stdout
    assert "127.0.0" not in rules
    assert cluster.run_json("snapshot", "restore", f"{name}@empty", expected_status=REFUSED)["error"] == "busy"

    for snapshot_name in ("populated", "empty", "modified"):
        change_time = mount.path.stat().st_ctime_ns
        mount.stop()
        cluster.run("snapshot", "restore", f"{name}@{snapshot_name}")
        mount.start()
        assert describe_tree(mount.path, includes_times=True) == expected[snapshot_name]
        assert mount.path.stat().st_ctime_ns > change_time
        (mount.path / "after").write_text("the restore")
    assert cluster.run("export", "show", name).stdout == rules
    cluster.run("verify", name)


def test_restore_frees_unlinked_open_files_and_keeps_returned_ones(cluster):
    name = create_tree(cluster)
    mount = cluster.start_mount(name, *SHORT_SESSION_OPTIONS)
    content = os.urandom(MIB)
    (mount.path / "kept").write_bytes(content)
    (mount.path / "unlinked").write_bytes(os.urandom(8 * MIB))
    descriptors = [os.open(mount.path / file_name, os.O_RDWR) for file_name in ("kept", "unlinked")]
    fcntl.lockf(descriptors[0], fcntl.LOCK_EX)
    (mount.path / "unlinked").unlink()
    cluster.run("snapshot", "create", f"{name}@s")
    (mount.path / "kept").unlink()
    mount.kill()

    restore_after_session_expiry(cluster, f"{name}@s")
    cluster.run("snapshot", "delete", f"{name}@s")
    root = cluster.mount(name)
    wait_until(lambda: get_allocated_bytes(cluster, name) < 2 * MIB, "the release of the unlinked file")
    assert os.listdir(root) == ["kept"]
    with open(root / "kept", "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert file.read() == content
    for descriptor in descriptors:
        with pytest.raises(OSError):
            os.close(descriptor)


def test_frozen_mount_sees_the_restored_tree(cluster):
    name = create_tree(cluster)
    mount = cluster.start_mount(name, *RETRY_OPTIONS, *SHORT_SESSION_OPTIONS)
    populate_tree(mount.path)
    expected = describe_tree(mount.path)
    cluster.run("snapshot", "create", f"{name}@s")
    modify_tree(mount.path)
    assert describe_tree(mount.path) != expected
    cut_off_mount(mount)
    restore_after_session_expiry(cluster, f"{name}@s")
    mount.process.send_signal(signal.SIGCONT)
    assert describe_tree(mount.path) == expected


def test_restore_refuses_an_active_or_idle_nfs_client_until_the_export_ends(cluster):
    name = create_tree(cluster)
    cluster.run("snapshot", "create", f"{name}@s")
    client = nfs_client.NfsClient(cluster.start_gateway("nfs"))
    root = client.mount(name)
    created = client.create_file(root, b"later")
    stop_requested = threading.Event()

    def send_requests():
        while not stop_requested.wait(0.05):
            assert client.call(nfs_client.GETATTR, created)[0] == nfs_client.OK

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        requests = executor.submit(send_requests)
        refusal = cluster.run_json("snapshot", "restore", f"{name}@s", expected_status=None)
        stop_requested.set()
        requests.result()
    assert refusal["error"] == "busy"
    assert "is exported over NFS" in cluster.run("snapshot", "restore", f"{name}@s", expected_status=REFUSED).stderr
    cluster.run("export", "set", name, "--none")
    cluster.run("snapshot", "restore", f"{name}@s")
    cluster.run("export", "set", name, "127.0.0.1")
    assert client.call(nfs_client.GETATTR, created)[0] == nfs_client.STALE
    assert client.call(nfs_client.GETATTR, root)[0] == nfs_client.OK
