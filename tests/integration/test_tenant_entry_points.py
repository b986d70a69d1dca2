"""Clones, imports, restores and snapshots obey a tenant's quota and suspension, as a creation does."""

import concurrent.futures
import contextlib
import itertools
import os
import signal
import subprocess
import threading

import nbd
import pytest
from botocore.exceptions import ClientError

from harness import wait_until
from harness.api import SNAPSHOT, SNAPSHOTS, TENANT, VOLUME, DescribedApi
from harness.block_writer import connect_nbd
from harness.s3 import S3Endpoint, expect_s3_error

MIB = 1 << 20
QUOTA_OPTIONS = pytest.mark.parametrize("quota_option", ["--total-size", "--size"])


def create_volume(cluster, name, *options, expected_status=0):
    return cluster.run("volume", "create", name, "--tenant", "acme", *options, expected_status=expected_status)


def create_disk(cluster, name, size, **options):
    return create_volume(cluster, name, "--kind", "block", "--size", size, **options)


def create_bucket(cluster, name, size):
    client = S3Endpoint(cluster).create_client(cluster.run_json("key", "create", "--tenant", "acme"))
    client.create_bucket(Bucket=name)
    client.put_object(Bucket=name, Key="first", Body=os.urandom(size))
    return client


def export_snapshot(cluster, path, *options):
    cluster.run("snapshot", "create", path)
    with open(stream := cluster.root / path, "wb") as output:
        cluster.run("snapshot", "export", path, *options, stdout=output)
    return stream


def import_stream(cluster, name, stream, *options):
    """Returns the name of the error, or None."""
    with open(stream, "rb") as source:
        return cluster.run_json("snapshot", "import", name, *options, stdin=source, expected_status=None).get("error")


@contextlib.contextmanager
def stall_import(cluster, name, stream, *options):
    """Withholds the last MiB of the stream until the block ends, and then expects the import to succeed."""
    content = stream.read_bytes()
    importer = cluster.spawn("snapshot", "import", name, *options, stdin=subprocess.PIPE, text=False)
    importer.stdin.write(content[:-MIB])
    yield
    errors = importer.communicate(content[-MIB:])[1]
    assert importer.returncode == 0, errors


def read_used_bytes(cluster, tenant="acme"):
    return cluster.run_json("tenant", "quota", tenant)["used_bytes"]


@QUOTA_OPTIONS
def test_concurrent_bucket_clones_fit_the_quota(create_cluster, quota_option):
    cluster = create_cluster(orchestrator=True)
    portal = DescribedApi(cluster).copy_with_token("--tenant", "acme")
    client = create_bucket(cluster, "source", 2 * MIB)
    cluster.run("tenant", "quota", "acme", quota_option, "5M")
    cluster.run("snapshot", "create", "source@first")
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        replies = pool.map(lambda index: portal.call("post", "/volumes", {
            "name": f"clone{index}", "from_snapshot": "source@first"}, expected_status=None), range(3))
        assert sorted(reply.get("error", "") for reply in replies) == ["", "no_space", "no_space"]
    with expect_s3_error("QuotaExceeded"):
        client.put_object(Bucket="source", Key="second", Body=os.urandom(2 * MIB))
    assert read_used_bytes(cluster) == 4 * MIB
    client.put_object(Bucket="source", Key="second", Body=os.urandom(MIB))


@QUOTA_OPTIONS
def test_bucket_is_adopted_and_restored_only_within_the_quota(cluster, quota_option):
    client = create_bucket(cluster, "source", 2 * MIB)
    cluster.run("tenant", "quota", "acme", quota_option, "3M")
    cluster.run("snapshot", "create", "source@first")
    cluster.run("volume", "create", "clone", "--from-snapshot", "source@first")
    assert cluster.run_json("volume", "set-tenant", "clone", "acme", expected_status=3)["error"] == "no_space"
    client.delete_object(Bucket="source", Key="first")
    cluster.run("volume", "set-tenant", "clone", "acme")
    assert cluster.run_json("snapshot", "restore", "source@first", expected_status=3)["error"] == "no_space"
    client.delete_object(Bucket="clone", Key="first")
    cluster.run("snapshot", "restore", "source@first")
    assert read_used_bytes(cluster) == 2 * MIB


@QUOTA_OPTIONS
def test_concurrent_api_restores_fit_the_quota(create_cluster, quota_option):
    cluster = create_cluster(orchestrator=True)
    api = DescribedApi(cluster)
    client = create_bucket(cluster, "source", 2 * MIB)
    full = export_snapshot(cluster, "source@first")
    client.delete_object(Bucket="source", Key="first")
    empty = export_snapshot(cluster, "source@second", "--since", "first")
    names = [f"copy{index}" for index in range(4)]
    for name in names:
        assert import_stream(cluster, name, full) is import_stream(cluster, name, empty) is None
    cluster.run("tenant", "quota", "acme", quota_option, "3M")
    with concurrent.futures.ThreadPoolExecutor(len(names)) as pool:
        replies = pool.map(lambda name: api.call("post", SNAPSHOT + "/restore", {}, expected_status=None, name=name,
                                                 snapshot="first"), names)
        assert sorted(reply.get("error", "") for reply in replies) == ["", "no_space", "no_space", "no_space"]
    assert read_used_bytes(cluster) == 2 * MIB


def test_restore_that_follows_a_running_one_fits_the_quota(create_cluster):
    cluster = create_cluster(orchestrator=True)
    client = create_bucket(cluster, "source", 2 * MIB)
    full = export_snapshot(cluster, "source@large")
    client.delete_object(Bucket="source", Key="first")
    empty = export_snapshot(cluster, "source@empty", "--since", "large")
    assert import_stream(cluster, "copy", full) is import_stream(cluster, "copy", empty) is None
    cluster.run("tenant", "quota", "acme", "--size", "1M")
    api = DescribedApi(cluster)

    def request_restore(snapshot_name):
        reply = api.call("post", SNAPSHOT + "/restore", {}, expected_status=None, name="copy", snapshot=snapshot_name)
        return "error" not in reply

    for _ in range(30):
        wait_until(lambda: request_restore("empty"), "the restore of the empty snapshot")
        assert not request_restore("large")
    assert read_used_bytes(cluster) == 0


def test_disk_imports_count_and_fit(cluster):
    create_disk(cluster, "disk", "2M")
    full = export_snapshot(cluster, "disk@first")
    cluster.run("volume", "resize", "disk", "--size", "4M")
    increment = export_snapshot(cluster, "disk@second", "--since", "first")
    cluster.run("tenant", "quota", "acme", "--total-size", "7M")
    assert import_stream(cluster, "copy", full) is None
    create_disk(cluster, "further", "2M", expected_status=3)
    assert import_stream(cluster, "further", full) == import_stream(cluster, "copy", increment) == "no_space"
    cluster.run("tenant", "quota", "acme", "--total-size", "8M")
    assert import_stream(cluster, "copy", increment) is None
    create_disk(cluster, "further", "1M", expected_status=3)


def test_running_import_counts_once(cluster):
    cluster.create_volume("template", size="48M")
    handle = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "template")
    for offset in range(0, 48 * MIB, 8 * MIB):
        handle.pwrite(os.urandom(8 * MIB), offset)
    stream = export_snapshot(cluster, "template@first")
    cluster.run("tenant", "quota", "acme", "--total-size", "60M")
    with stall_import(cluster, "disk", stream, "--tenant", "acme"):
        wait_until(lambda: read_used_bytes(cluster) == 48 * MIB, "the import's claim")
        create_bucket(cluster, "bucket", 2 * MIB)
        create_disk(cluster, "fitting", "10M")
        create_disk(cluster, "excessive", "1M", expected_status=3)


@QUOTA_OPTIONS
def test_bucket_imports_count_and_fit(cluster, quota_option):
    client = create_bucket(cluster, "source", 2 * MIB)
    full = export_snapshot(cluster, "source@first")
    client.put_object(Bucket="source", Key="second", Body=os.urandom(2 * MIB))
    increment = export_snapshot(cluster, "source@second", "--since", "first")
    cluster.run("tenant", "quota", "acme", quota_option, "7M")
    assert import_stream(cluster, "copy", full) is None
    with expect_s3_error("QuotaExceeded"):
        client.put_object(Bucket="source", Key="third", Body=os.urandom(2 * MIB))
    assert import_stream(cluster, "further", full) == import_stream(cluster, "copy", increment) == "no_space"
    assert read_used_bytes(cluster) == 6 * MIB
    cluster.run("tenant", "quota", "acme", quota_option, "8M")
    assert import_stream(cluster, "copy", increment) is None
    with expect_s3_error("QuotaExceeded"):
        client.put_object(Bucket="source", Key="third", Body=b"x")


def test_bucket_increments_run_in_parallel_within_the_quota(cluster):
    client = create_bucket(cluster, "source", MIB)
    full = export_snapshot(cluster, "source@first")
    client.put_object(Bucket="source", Key="second", Body=os.urandom(2 * MIB))
    small = export_snapshot(cluster, "source@small", "--since", "first")
    client.put_object(Bucket="source", Key="third", Body=os.urandom(78 * MIB))  # More than an import verifies ahead.
    large = export_snapshot(cluster, "source@large", "--since", "first")
    cluster.run("tenant", "quota", "other", "--total-size", "86M")
    for name in "stalled", "fitting", "excessive":
        assert import_stream(cluster, name, full, "--tenant", "other") is None
    with stall_import(cluster, "stalled", large):
        assert import_stream(cluster, "fitting", small) is None
        assert cluster.run_json("volume", "create", "disk", "--kind", "block", "--size", "82M", "--tenant", "other",
                                expected_status=3)["error"] == "no_space"
    assert import_stream(cluster, "excessive", small) == "no_space"
    assert read_used_bytes(cluster, "other") == 85 * MIB


def test_tree_imports_count_with_their_content(cluster):
    cluster.run("volume", "create", "tree", "--kind", "file", "--size", "16M")
    directory = cluster.mount("tree", "--retry-timeout", "60s")
    (directory / "first").write_bytes(os.urandom(3 * MIB))
    cluster.run("volume", "resize", "tree", "--size", "1M")
    full = export_snapshot(cluster, "tree@first")
    cluster.run("volume", "resize", "tree", "--size", "16M")
    (directory / "second").write_bytes(os.urandom(3 * MIB))
    increment = export_snapshot(cluster, "tree@second", "--since", "first")
    for quota, stream in ("2M", full), ("5M", full), ("5M", increment), ("7M", increment):
        cluster.run("tenant", "quota", "acme", "--total-size", quota)
        is_too_large = (quota, stream) in [("2M", full), ("5M", increment)]
        assert import_stream(cluster, "copy", stream, "--tenant", "acme") == ("no_space" if is_too_large else None)


@pytest.mark.parametrize("has_quota", [False, True])
def test_bucket_grows_without_the_key_volume_unless_it_has_a_quota(create_cluster, has_quota):
    cluster = create_cluster(6)
    client = create_bucket(cluster, "source", MIB)
    full = export_snapshot(cluster, "source@first")
    client.delete_object(Bucket="source", Key="first")
    shrinking = export_snapshot(cluster, "source@second", "--since", "first")
    client.put_object(Bucket="source", Key="second", Body=os.urandom(MIB))
    growing = export_snapshot(cluster, "source@third", "--since", "second")
    cluster.run("tenant", "quota", "other", "--total-size", "1G" if has_quota else "0")
    keys = cluster.get_volume("tenant_keys.other")
    copies = sorted({f"n{index}" for index in range(6)} - {keys["owner"], keys["mirror"], keys["witness"]})
    placement = ("--owner", copies[0], "--mirror", copies[1])
    for name in "imported", "restored":
        assert import_stream(cluster, name, full, "--tenant", "other", *placement) is None
        assert import_stream(cluster, name, shrinking) is None
    for role in "owner", "mirror":
        cluster.kill(keys[role])
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        import_error = pool.submit(import_stream, cluster, "imported", growing)
        restore_error = cluster.run_json("snapshot", "restore", "restored@first", expected_status=None).get("error")
        assert import_error.result() == restore_error == ("unreachable" if has_quota else None)


def test_import_inherits_the_suspension(cluster):
    create_disk(cluster, "disk", "3M")
    stream = export_snapshot(cluster, "disk@first")
    cluster.run("tenant", "suspend", "acme")
    assert import_stream(cluster, "copy", stream, "--shard-size", "1M") is None
    handle = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "copy")
    for offset in range(0, 3 * MIB, MIB):
        with pytest.raises(nbd.Error, match="EPERM"):
            handle.pread(4, offset)
    cluster.run("tenant", "resume", "acme")
    handle.pwrite(b"again", 2 * MIB)


def test_backup_pass_is_counted_and_never_refused(create_cluster):
    source, standby = create_cluster(3), create_cluster(3)
    create_disk(source, "disk", "4M")
    standby.run("tenant", "quota", "acme", "--total-size", "2M")
    standby.run("tenant", "suspend", "acme")
    source.run("backup", "run", "--to-cluster", standby.directory, "--once")
    with pytest.raises(nbd.Error, match="EPERM"):
        connect_nbd(standby.start_gateway("nbd"), "disk").pread(4, 0)
    standby.run("tenant", "resume", "acme")
    create_disk(standby, "further", "1M", expected_status=3)


def test_snapshots_of_a_token_count_until_they_are_deleted(create_cluster):
    cluster = create_cluster(orchestrator=True)
    portal = DescribedApi(cluster).copy_with_token("--tenant", "acme")
    create_bucket(cluster, "bucket", MIB)
    create_disk(cluster, "disk", "2M")
    create_volume(cluster, "tree", "--kind", "file", "--size", "3M")
    cluster.run("tenant", "quota", "acme", "--total-size", "12M")
    names = ("bucket", "disk", "tree")
    for name in names:
        cluster.run("snapshot", "create", f"{name}@operator")
        portal.call("post", SNAPSHOTS, {"name": "first"}, expected_status=201, idempotency_key="order", name=name)
    for name in names:
        portal.call("post", SNAPSHOTS, {"name": "first"}, expected_status=201, idempotency_key="order", name=name)
        assert portal.call("post", SNAPSHOTS, {"name": "second"}, expected_status=409, name=name)["error"] == "no_space"
    assert read_used_bytes(cluster) == 12 * MIB
    create_disk(cluster, "further", "1M", expected_status=3)
    portal.call("delete", SNAPSHOT, name="disk", snapshot="first")
    portal.call("post", SNAPSHOTS, {"name": "second"}, expected_status=201, name="disk")


def test_bucket_snapshots_count_the_puts_that_race_with_them(create_cluster):
    cluster = create_cluster(orchestrator=True)
    portal = DescribedApi(cluster).copy_with_token("--tenant", "acme")
    client = create_bucket(cluster, "bucket", 0)
    cluster.run("tenant", "quota", "acme", "--total-size", "100G")
    object_size = 4096
    has_ended = threading.Event()

    def put_objects(prefix):
        for index in itertools.takewhile(lambda _: not has_ended.is_set(), itertools.count()):
            client.put_object(Bucket="bucket", Key=f"{prefix}{index}", Body=bytes(object_size))

    names = [f"snapshot{index}" for index in range(10)]
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        writers = [pool.submit(put_objects, prefix) for prefix in "abcd"]
        try:
            for name in names:
                portal.call("post", SNAPSHOTS, {"name": name}, expected_status=201, name="bucket")
        finally:
            has_ended.set()
    for writer in writers:
        writer.result()
    charged_bytes = cluster.run_json("tenant", "quota", "acme")["provisioned_bytes"]
    for name in names:
        cluster.run("volume", "create", name, "--from-snapshot", f"bucket@{name}", "--tenant", "other")
    assert charged_bytes == read_used_bytes(cluster, "other") > 0


@pytest.mark.parametrize("outcome", ["charged", "refused", "crash"])
def test_bucket_snapshot_completes_only_with_the_charge_of_its_cut(create_cluster, outcome):
    """The cut waits for a paused data shard, while puts to the root succeed."""
    cluster = create_cluster(8, orchestrator=True)
    portal = DescribedApi(cluster).copy_with_token("--tenant", "acme")
    create_volume(cluster, "bucket", "--kind", "bucket", "--shard-size", "4M")
    client = S3Endpoint(cluster, "--retry-timeout", "60s").create_client(
        cluster.run_json("key", "create", "--tenant", "acme"))

    def add_data_shard():
        client.put_object(Bucket="bucket", Key=os.urandom(4).hex(), Body=os.urandom(3 * MIB))
        return len(cluster.get_volume("bucket").get("shards") or []) > 1

    wait_until(add_data_shard, "a data shard")
    volumes = [cluster.get_volume(name) for name in ("bucket", "tenant_keys.acme")]
    members = {volume[role] for volume in volumes for role in ("owner", "mirror", "witness")}
    idle_nodes = {f"n{index}" for index in range(8)} - members
    shard = volumes[0]["shards"][1]
    copies = [shard["owner"], shard["mirror"]]
    for index, node in enumerate(copies):
        if node in members:
            copies[index] = min(idle_nodes - set(copies))
            cluster.run("move", "bucket", "--shard", 1, "--from", node, "--to", copies[index])
    cluster.run("tenant", "quota", "acme", "--total-size", "1G")
    initial_bytes = read_used_bytes(cluster)
    if outcome != "charged":
        cluster.run("tenant", "quota", "acme", "--total-size", 2 * initial_bytes + 3 * 64 * 1024)

    def list_states():
        return [snapshot["state"] for snapshot in cluster.run_json("snapshot", "list", "bucket")["snapshots"]]

    for node in copies:
        cluster.pause(node)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        request = pool.submit(portal.call, "post", SNAPSHOTS, {"name": "daily"}, expected_status=None, name="bucket")
        wait_until(lambda: list_states() == ["creating"], "the start of the snapshot")
        if outcome == "crash":
            cluster.kill("orchestrator")
        for index in range(2):
            client.put_object(Bucket="bucket", Key=f"small{index}", Body=os.urandom(64 * 1024))
        for node in copies:
            cluster.resume(node)
    wait_until(lambda: "creating" not in list_states(), "the end of the snapshot", timeout=120)
    if outcome == "charged":
        assert request.result()["state"] == "ready"
        assert read_used_bytes(cluster) == 2 * (initial_bytes + 2 * 64 * 1024)
    else:
        assert list_states() == []
        assert outcome == "crash" or request.result()["error"] == "no_space"


def test_refused_put_corrects_overstated_sizes(cluster):
    create_volume(cluster, "tree", "--kind", "file", "--size", "8M")
    path = cluster.mount("tree", "--retry-timeout", "60s") / "file"
    path.write_bytes(os.urandom(6 * MIB))
    cluster.run("volume", "resize", "tree", "--size", "1M")
    cluster.run("tenant", "quota", "acme", "--total-size", "8M")
    client = create_bucket(cluster, "bucket", MIB)
    path.unlink()
    wait_until(lambda: cluster.get_volume("tree")["allocated_bytes"] < MIB, "the file's space")

    def put_object():
        try:
            return client.put_object(Bucket="bucket", Key="second", Body=os.urandom(4 * MIB))
        except ClientError as error:
            assert error.response["Error"]["Code"] == "QuotaExceeded"

    wait_until(put_object, "a recount")


def test_snapshots_of_an_unavailable_disk_still_count(create_cluster):
    cluster = create_cluster(6, orchestrator=True)
    cluster.run("tenant", "quota", "acme", "--total-size", "50M")
    portal = DescribedApi(cluster).copy_with_token("--tenant", "acme")
    key_volume = cluster.get_volume("tenant_keys.acme")
    key_members = {key_volume[role] for role in ("owner", "mirror", "witness")}
    copies = sorted({f"n{index}" for index in range(6)} - key_members)[:2]
    create_volume(cluster, "disk", "--kind", "block", "--size", "10M", "--owner", copies[0], "--mirror", copies[1])
    for name in ("deleted", "first"):
        portal.call("post", SNAPSHOTS, {"name": name}, expected_status=201, name="disk")
    cluster.run("snapshot", "delete", "disk@deleted")
    assert read_used_bytes(cluster) == 20 * MIB
    for name in ("second", "third"):  # No recount follows these.
        portal.call("post", SNAPSHOTS, {"name": name}, expected_status=201, name="disk")
    for name in copies:
        cluster.kill(name)

    def create_further_disk(size):
        body = {"name": "further", "kind": "block", "size": size}
        return portal.call("post", "/volumes", body, expected_status=None).get("error")

    assert create_further_disk("11M") == "no_space"
    assert create_further_disk("10M") is None
    cluster.run("volume", "resize", "further", "--size", "11M", expected_status=3)
    cluster.run("volume", "delete", "further", "--force")
    assert read_used_bytes(cluster) == 40 * MIB
    for name in copies:
        cluster.start(name)
    cluster.wait_until_healthy("disk")
    cluster.run("volume", "delete", "disk", "--force")
    assert create_further_disk("50M") is None


def test_running_clone_counts_once(create_cluster):
    cluster = create_cluster(4, link_rate="100mbit")
    cluster.run("tenant", "quota", "acme", "--total-size", "40M")
    cluster.create_volume("template", size="30M", owner="n0", mirror="n1")
    connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "template").pwrite(os.urandom(30 * MIB), 0)
    cluster.run("snapshot", "create", "template@first")
    creator = cluster.spawn("volume", "create", "clone", "--from-snapshot", "template@first", "--tenant", "acme",
                            "--owner", "n2", "--mirror", "n3")
    wait_until(lambda: read_used_bytes(cluster) == 30 * MIB, "the clone's claim")
    creator.send_signal(signal.SIGSTOP)
    try:
        create_disk(cluster, "excessive", "11M", expected_status=3)
        create_disk(cluster, "fitting", "10M")
        create_disk(cluster, "further", "1M", expected_status=3)
    finally:
        creator.send_signal(signal.SIGCONT)
    errors = creator.communicate()[1]
    assert creator.returncode == 0, errors
    assert read_used_bytes(cluster) == 40 * MIB


def test_token_raises_the_quota_of_a_bucket_only_under_one_of_its_tenant(create_cluster):
    cluster = create_cluster(orchestrator=True)
    portal = DescribedApi(cluster).copy_with_token("--tenant", "acme")
    key = cluster.run_json("key", "create", "--tenant", "acme")
    S3Endpoint(cluster, "--default-quota", "2M").create_client(key).create_bucket(Bucket="photos")
    for size, status in [("3M", 403), (0, 403), ("1M", 200)]:
        portal.call("patch", VOLUME, {"size": size}, expected_status=status, name="photos")
    assert cluster.get_volume("photos")["size"] == MIB
    cluster.run("tenant", "quota", "acme", "--size", "10M")
    for size in ("3M", 0):
        portal.call("patch", VOLUME, {"size": size}, name="photos")


def test_repetition_of_a_running_clone_gets_no_final_refusal(create_cluster):
    cluster = create_cluster(4, orchestrator=True, link_rate="100mbit")
    api = DescribedApi(cluster)
    cluster.run("tenant", "quota", "acme", "--total-size", "20M")
    cluster.create_volume("template", size="16M", owner="n0", mirror="n1")
    connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "template").pwrite(os.urandom(16 * MIB), 0)
    cluster.run("snapshot", "create", "template@first")
    body = {"name": "clone", "from_snapshot": "template@first", "tenant": "acme", "owner": "n2", "mirror": "n3"}

    def send_order():
        document = api.call("post", "/volumes", body, expected_status=None, idempotency_key="order")
        assert document.get("error") in (None, "busy"), document
        return document.get("id")

    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        assert len(set(pool.map(lambda _: wait_until(send_order, "the clone"), range(2)))) == 1


def test_every_entry_point_has_the_same_rule_for_names(cluster):
    create_disk(cluster, "disk", "1M")
    name = "alice@example.com"
    for arguments in (("volume", "create", "other", "--kind", "bucket", "--tenant", name),
                      ("volume", "set-tenant", "disk", name), ("snapshot", "import", "other", "--tenant", name)):
        assert "ASCII letters" in cluster.run(*arguments, stdin=subprocess.DEVNULL, expected_status=2).stderr


def test_tenant_without_a_key_volume_exists(create_cluster):
    cluster = create_cluster(orchestrator=True)
    create_disk(cluster, "disk", "1M")
    assert DescribedApi(cluster).call("get", TENANT + "/quota", tenant="acme")["quota"] == 0
    assert cluster.run_json("key", "list", "--tenant", "acme")["keys"] == []
    assert cluster.run_json("tenant", "quota", "acme", "--size", "1M")["quota"] == MIB
    for arguments in ("tenant", "quota", "absent"), ("key", "list", "--tenant", "absent"):
        assert cluster.run_json(*arguments, expected_status=3)["error"] == "not_found"
