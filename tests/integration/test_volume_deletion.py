"""`volume delete` refuses a volume that is in use, and the volumes that hold tenants' keys."""

import concurrent.futures
import shutil
import signal
import subprocess

import pytest
from botocore.exceptions import ClientError

from harness import nfs_client, wait_until
from harness.files import create_tree, cut_off_mount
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


def test_paused_mount_keeps_its_tree_while_its_session_is_valid(cluster):
    name = create_tree(cluster)
    cluster.run("snapshot", "create", f"{name}@empty")
    mount = cluster.start_mount(name, "--retry-timeout", "60s", "--session-timeout", "30m")
    (mount.path / "file").write_bytes(b"acknowledged")
    cut_off_mount(mount)
    try:
        cluster.run("move", name, "--to", cluster.get_volume(name)["mirror"])
        assert cluster.run_json("snapshot", "restore", f"{name}@empty", expected_status=REFUSED)["error"] == "busy"
        cluster.run("snapshot", "delete", f"{name}@empty")
        expect_refusal(cluster, name)
    finally:
        mount.process.send_signal(signal.SIGCONT)
    assert (mount.path / "file").read_bytes() == b"acknowledged"


def test_killed_mount_keeps_its_tree_until_its_session_expires(cluster):
    kept_name, deleted_name = create_tree(cluster), create_tree(cluster)
    cluster.start_mount(kept_name, "--session-timeout", "30m").kill()
    cluster.start_mount(deleted_name, "--session-timeout", "2s").kill()
    wait_until(lambda: cluster.run("volume", "delete", deleted_name, expected_status=None).returncode == 0)
    assert "for that session to expire" in expect_refusal(cluster, kept_name)


def run_during_requests(send_request, function, *arguments):
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        result = executor.submit(function, *arguments)
        while concurrent.futures.wait([result], timeout=0.05).not_done:
            send_request()
        return result.result()


@pytest.mark.parametrize("operation", ["put_object", "get_object"])
def test_bucket_is_kept_while_a_valid_key_sends_requests(cluster, operation):
    def send_request():
        getattr(client, operation)(Bucket="photos", Key="object")

    def send_denied_request():
        with pytest.raises(ClientError):
            send_request()

    cluster.create_volume("photos", kind="bucket")
    key = cluster.run_json("key", "create", "--volume", "photos")
    client = S3Endpoint(cluster, "--retry-timeout", "60s").create_client(key)
    client.put_object(Bucket="photos", Key="object", Body=bytes(16384))  # The gateway caches this size.
    run_during_requests(send_request, expect_refusal, cluster, "photos")
    cluster.run("key", "revoke", key["access_key"])
    run_during_requests(send_denied_request, cluster.run, "volume", "delete", "photos")


def test_objects_of_an_idle_client_are_kept(cluster):
    cluster.create_volume("photos", kind="bucket")
    key = cluster.run_json("key", "create", "--volume", "photos")
    endpoint = S3Endpoint(cluster, "--retry-timeout", "60s")
    endpoint.create_client(key).create_multipart_upload(Bucket="photos", Key="object")
    tenant_client = endpoint.create_client(cluster.run_json("key", "create", "--tenant", "acme"))
    tenant_client.create_bucket(Bucket="acme-data")
    tenant_client.put_object(Bucket="acme-data", Key="object", Body=b"acknowledged")
    assert "revoke its keys" in expect_refusal(cluster, "photos")
    assert "tenant 'acme'" in expect_refusal(cluster, "acme-data")
    cluster.run("key", "revoke", key["access_key"])
    cluster.run("volume", "delete", "photos")
    tenant_client.delete_object(Bucket="acme-data", Key="object")
    cluster.run("volume", "delete", "acme-data")


def test_tree_that_was_mounted_over_nfs_is_kept_until_it_is_unexported(cluster):
    name = create_tree(cluster)
    client = nfs_client.NfsClient(cluster.start_gateway("nfs"))
    root = client.mount(name)
    client.unmount(name)  # A failed `umount` sends this too.
    assert f"fhv export set {name} --none" in expect_refusal(cluster, name)
    cluster.run("export", "set", name, "--none")
    assert client.call(nfs_client.GETATTR, root)[0] == nfs_client.ACCES
    cluster.run("export", "set", name, "127.0.0.1")
    expect_refusal(cluster, name)
    cluster.run("export", "set", name, "--none")
    cluster.run("volume", "delete", name)


@pytest.mark.root
def test_tree_that_was_mounted_on_a_full_node_is_exported(cluster):
    directory = cluster.get_process("n0")["data_directory"]
    cluster.kill("n0")
    shutil.copytree(directory, cluster.root / "image")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1G", "tmpfs", directory], check=True)
    try:
        shutil.copytree(cluster.root / "image", directory, dirs_exist_ok=True)
        cluster.start("n0")
        cluster.create_volume("tree", kind="file", owner="n0", mirror="n1")
        cluster.create_volume("other", kind="file", owner="n0", mirror="n1")
        client = nfs_client.NfsClient(cluster.start_gateway("nfs", "--retry-timeout", "60s"))
        root = client.mount("other")
        size = shutil.disk_usage(directory).used + (1 << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)
        wait_until(lambda: client.call(nfs_client.MKDIR, root, b"%d" % client.next_xid,
                                       *nfs_client.NO_ATTRIBUTES)[0] == nfs_client.NOSPC)
        for _ in range(2):
            client.mount("tree")
        assert "is exported over NFS" in expect_refusal(cluster, "tree")
    finally:
        cluster.kill("n0")
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_nfs_client_that_is_not_admitted_does_not_keep_a_tree(cluster):
    name = create_tree(cluster)
    cluster.run("export", "set", name, "--none")
    client = nfs_client.NfsClient(cluster.start_gateway("nfs"))
    assert client.try_mount(f"/{name}")[0] == nfs_client.ACCES

    def send_denied_request():
        assert client.try_mount(f"/{name}")[0] != nfs_client.OK

    run_during_requests(send_denied_request, cluster.run, "volume", "delete", name)


def test_key_volumes_cannot_be_created_or_deleted_by_name(cluster):
    key = cluster.run_json("key", "create", "--tenant", "acme")
    for arguments in (["delete", "tenant_keys.acme"], ["delete", "tenant_keys.acme", "--force"],
                      ["create", "tenant_keys.other", "--kind", "bucket"]):
        assert "reserved" in cluster.run("volume", *arguments, expected_status=USAGE).stderr
    S3Endpoint(cluster).create_client(key).create_bucket(Bucket="acme-data")


def test_clone_of_a_mounted_tree_is_not_exported(cluster):
    name = create_tree(cluster)
    nfs_client.NfsClient(cluster.start_gateway("nfs")).mount(name)
    cluster.run("snapshot", "create", f"{name}@mounted")
    cluster.run("volume", "create", "clone", "--from-snapshot", f"{name}@mounted")
    cluster.run("volume", "delete", "clone")
    cluster.run("snapshot", "delete", f"{name}@mounted")
    assert "is exported over NFS" in expect_refusal(cluster, name)
