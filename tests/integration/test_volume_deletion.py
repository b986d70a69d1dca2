"""`volume delete` refuses a volume that is in use, and the volumes that hold tenants' keys."""

import concurrent.futures
import shutil
import subprocess

import pytest

from harness import nfs_client, wait_until
from harness.files import create_tree
from harness.nbd_client import connect_export
from harness.s3 import S3Endpoint

USAGE, REFUSED = 2, 3


def expect_refusal(cluster, name):
    refusal = cluster.run_json("volume", "delete", name, expected_status=REFUSED)
    assert refusal["error"] == "busy" and "--force" in refusal["message"]
    return refusal["message"]


def test_open_disk_is_kept_through_moves_and_a_failover_until_its_client_closes(create_cluster):
    cluster = create_cluster(5)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    handle = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    expect_refusal(cluster, "disk")
    cluster.run("move", "disk", "--to", "n2")
    cluster.run("move", "disk", "--from", "n1", "--to", "n3")
    expect_refusal(cluster, "disk")
    cluster.kill("n2")
    expect_refusal(cluster, "disk")
    handle.pwrite(b"alive", 0)
    handle.shutdown()
    cluster.run("volume", "delete", "disk")


@pytest.mark.parametrize("ending", ["force", "crash"])
def test_exclusively_attached_disk_is_deleted_by_force_or_after_a_gateway_crash_and_a_reset(cluster, ending):
    cluster.create_volume("disk")
    gateway = cluster.start_gateway("nbd", "--exclusive", "h1")
    handle = connect_export(gateway, "disk")
    handle.pwrite(b"data", 0)
    expect_refusal(cluster, "disk")
    if ending == "crash":
        gateway.kill()
        expect_refusal(cluster, "disk")
        cluster.run("attachment", "reset", "disk")
    cluster.run("volume", "delete", "disk", *["--force"] * (ending == "force"))
    assert cluster.get_volume("disk") is None


def test_mounted_tree_is_kept_until_it_is_unmounted(cluster):
    cluster.create_volume("tree", kind="file")
    mount = cluster.start_mount("tree")
    expect_refusal(cluster, "tree")
    mount.stop()
    cluster.run("volume", "delete", "tree")


def test_tree_is_kept_while_an_nfs_client_sends_requests(cluster):
    name = create_tree(cluster)
    client = nfs_client.NfsClient(cluster.start_gateway("nfs"))
    root = client.mount(name)
    client.unmount(name)  # Only the requests remain as evidence.
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        refusal = executor.submit(expect_refusal, cluster, name)
        while concurrent.futures.wait([refusal], timeout=0.05).not_done:
            assert client.call(nfs_client.GETATTR, root)[0] == nfs_client.OK
        refusal.result()
    cluster.run("volume", "delete", name)


def test_tree_is_kept_until_each_idle_nfs_mount_has_ended(cluster):
    name = create_tree(cluster)
    cluster.run("export", "set", name, "127.0.0.1", "127.0.0.2,ro")
    gateway = cluster.start_gateway("nfs")
    for host in ("127.0.0.2", "127.0.0.2", "127.0.0.1"):
        nfs_client.NfsClient(gateway, source_host=host).mount(name)
    gateway.kill()
    gateway = cluster.start_gateway("nfs")
    for host in ("127.0.0.1", "127.0.0.1", "127.0.0.2", "127.0.0.3"):
        nfs_client.NfsClient(gateway, source_host=host).unmount(name)
    assert "mounted over NFS by 127.0.0.2;" in expect_refusal(cluster, name)
    nfs_client.NfsClient(gateway, source_host="127.0.0.2").unmount(f"{name}/removed")
    cluster.run("volume", "delete", name)


def test_nfs_client_is_counted_again_when_it_writes_after_a_failed_unmount(cluster):
    name = create_tree(cluster)
    client = nfs_client.NfsClient(cluster.start_gateway("nfs"))
    root = client.mount(name)
    client.unmount(name)
    client.create_file(root, b"file")
    assert "mounted over NFS by 127.0.0.1;" in expect_refusal(cluster, name)


@pytest.mark.root
def test_tree_that_was_mounted_on_a_full_node_is_deleted_only_by_force(cluster):
    directory = cluster.get_process("n0")["data_directory"]
    cluster.kill("n0")
    shutil.copytree(directory, cluster.root / "image")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1G", "tmpfs", directory], check=True)
    try:
        shutil.copytree(cluster.root / "image", directory, dirs_exist_ok=True)
        cluster.start("n0")
        cluster.create_volume("tree", kind="file", owner="n0", mirror="n1")
        gateway = cluster.start_gateway("nfs", "--retry-timeout", "60s")
        # The counts of that many addresses are too large for the reserve.
        others = [nfs_client.NfsClient(gateway, source_host=f"127.0.0.{index}") for index in range(2, 42)]
        root = [other.mount("tree") for other in others][0]
        size = shutil.disk_usage(directory).used + (1 << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)
        wait_until(lambda: others[0].call(nfs_client.MKDIR, root, b"%d" % others[0].next_xid,
                                          *nfs_client.NO_ATTRIBUTES)[0] == nfs_client.NOSPC)
        for _ in range(2):
            nfs_client.NfsClient(gateway).mount("tree")
        subprocess.run(["mount", "-o", "remount,size=1G", directory], check=True)
        wait_until(lambda: others[0].call(nfs_client.MKDIR, root, b"a", *nfs_client.NO_ATTRIBUTES)[0] == nfs_client.OK)
        for other in others:
            other.unmount("tree")
        assert "while a node was full" in expect_refusal(cluster, "tree")
        cluster.run("volume", "delete", "tree", "--force")
    finally:
        cluster.kill("n0")
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_unmount_of_a_deleted_tree_does_not_release_the_next_one_of_its_name(cluster):
    name = create_tree(cluster)
    client = nfs_client.NfsClient(cluster.start_gateway("nfs"))
    client.mount(name)
    cluster.run("volume", "delete", name, "--force")
    cluster.create_volume(name, kind="file")
    cluster.run("volume", "delete", name)  # Nothing has mounted this one.
    cluster.create_volume(name, kind="file")
    client.mount(name)
    client.unmount(name)
    assert "deleted tree of that name" in expect_refusal(cluster, name)


def test_nfs_client_that_is_not_admitted_does_not_keep_a_tree(cluster):
    name = create_tree(cluster)
    cluster.run("export", "set", name, "--none")
    client = nfs_client.NfsClient(cluster.start_gateway("nfs"))
    assert client.try_mount(f"/{name}")[0] == nfs_client.ACCES
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        deletion = executor.submit(cluster.run, "volume", "delete", name)
        while concurrent.futures.wait([deletion], timeout=0.05).not_done:
            assert client.try_mount(f"/{name}")[0] != nfs_client.OK
        deletion.result()


def test_key_volumes_cannot_be_created_or_deleted_by_name(cluster):
    key = cluster.run_json("key", "create", "--tenant", "acme")
    for arguments in (["delete", "tenant_keys.acme"], ["delete", "tenant_keys.acme", "--force"],
                      ["create", "tenant_keys.other", "--kind", "bucket"]):
        assert "reserved" in cluster.run("volume", *arguments, expected_status=USAGE).stderr
    S3Endpoint(cluster).create_client(key).create_bucket(Bucket="acme-data")


def test_clone_of_a_mounted_tree_counts_no_nfs_mount(cluster):
    name = create_tree(cluster)
    nfs_client.NfsClient(cluster.start_gateway("nfs")).mount(name)
    cluster.run("snapshot", "create", f"{name}@mounted")
    cluster.run("volume", "create", "clone", "--from-snapshot", f"{name}@mounted")
    cluster.run("volume", "delete", "clone")
    cluster.run("snapshot", "delete", f"{name}@mounted")
    assert "mounted over NFS by 127.0.0.1;" in expect_refusal(cluster, name)
