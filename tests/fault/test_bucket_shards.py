"""A gateway or a node fails at each step of a put, a get, a release and a growth of a sharded bucket."""

import concurrent.futures
import contextlib
import hashlib
import os
import shutil
import signal
import time

import botocore.exceptions
import pytest

from fault_suite.machines import Machines, start_orchestrator
from harness import wait_until
from harness.environment import read_process_state
from harness.s3 import S3Endpoint, expect_s3_error
from harness.sharded_bucket import MAX_INDEX_BYTES, MEBIBYTE, ShardedBucket

PUT_STEPS = ("staged", "opened", "admitted", "written", "sealed", "published")
RELEASE_STEPS = ("released", "freed")
GROWTH_STEPS = ("growing", "grown")
OBJECT_SIZE = 2 * MEBIBYTE
LEASE_SECONDS = 60


@pytest.fixture
def endpoint(create_cluster):
    return S3Endpoint(create_cluster(6, arguments=["--backfill-grace", "1s"]), "--retry-timeout", "60s")


@contextlib.contextmanager
def stop_gateway_at(endpoint, step, function, *arguments):
    """Starts `function`, and yields its future once the gateway has stopped after `step`. Resumes a live gateway."""
    process = endpoint.gateway.process
    endpoint.cluster.set_breakpoint("s3", step)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(function, *arguments)
        try:
            wait_until(lambda: read_process_state(process.pid) == "T", f"the step {step}", 60, interval=0.002)
            yield future
        finally:
            process.send_signal(signal.SIGCONT)


def restart_gateway(endpoint):
    """The kernel closes a killed process's listener in the background, and until then it would pass for the new one."""
    endpoint.gateway.kill()
    wait_until(lambda: not endpoint.gateway.is_ready(), "the closing of the gateway's port")
    endpoint.gateway.start()

    def is_serving():
        with contextlib.suppress(ConnectionError):
            return endpoint.send_raw("GET", "/").status == 403

    wait_until(is_serving, "an answer of the gateway")


def kill_gateway_in_put(bucket, step):
    """The new version of the object "a" exists exactly if it was published."""
    data = os.urandom(OBJECT_SIZE)
    with stop_gateway_at(bucket.endpoint, step,
                         lambda: bucket.client.put_object(Bucket=bucket.name, Key="a", Body=data)):
        restart_gateway(bucket.endpoint)
    if step == "published":
        bucket.objects["a"] = data
    bucket.verify_objects()


@pytest.mark.parametrize("waits_for_leases", [False, pytest.param(True, marks=pytest.mark.large)])
def test_gateway_crash_in_a_put(endpoint, waits_for_leases):
    bucket = ShardedBucket(endpoint, "crashed")
    bucket.put_object("a", OBJECT_SIZE)
    for step in PUT_STEPS:
        kill_gateway_in_put(bucket, step)
    assert bucket.get_data_shard_bytes() > 3 * OBJECT_SIZE
    if waits_for_leases:
        bucket.wait_for_reclamation(LEASE_SECONDS + 60)
        bucket.verify_objects()


@pytest.mark.parametrize("step", RELEASE_STEPS)
def test_gateway_crash_in_a_deletion_leaks_nothing(endpoint, step):
    bucket = ShardedBucket(endpoint, "crashed")
    bucket.put_object("deleted", OBJECT_SIZE)
    bucket.put_object("kept", OBJECT_SIZE)
    with stop_gateway_at(endpoint, step, bucket.delete_object, "deleted"):
        restart_gateway(endpoint)
    bucket.verify_objects()
    bucket.wait_for_reclamation()
    time.sleep(1)  # The confirmation follows the freeing of the space.
    bucket.put_object("reused", OBJECT_SIZE)
    assert len(bucket.list_shards()) == 2


@pytest.mark.parametrize("waits_for_orphans", [False, pytest.param(True, marks=pytest.mark.large)])
def test_gateway_crash_in_a_growth(endpoint, waits_for_orphans):
    bucket = ShardedBucket(endpoint, "crashed", shard_size=OBJECT_SIZE)
    for step, delay in [("grown", 0), *(("growing", 0.002 * 2**index) for index in range(7))]:
        bucket.put_object(f"before-{step}-{delay}", OBJECT_SIZE)
        while True:  # Fills the shards that the previous growth added.
            endpoint.cluster.set_breakpoint("s3", step)
            with concurrent.futures.ThreadPoolExecutor(1) as executor:
                data, key = os.urandom(OBJECT_SIZE), f"object-{len(bucket.objects)}"
                future = executor.submit(bucket.client.put_object, Bucket=bucket.name, Key=key, Body=data)
                wait_until(lambda: future.done() or read_process_state(endpoint.gateway.process.pid) == "T")
                is_stopped = not future.done()
                if is_stopped:
                    endpoint.gateway.process.send_signal(signal.SIGCONT)
                    time.sleep(delay)
                    restart_gateway(endpoint)
            if endpoint.send_signed(bucket.key, "HEAD", f"/crashed/{key}").status == 200:
                bucket.objects[key] = data
            if is_stopped:
                break
    for index in range(3):
        bucket.put_object(f"after-{index}", OBJECT_SIZE)
    bucket.verify_objects()
    if waits_for_orphans:  # A shard that was claimed but not activated expires after 60 s.
        start_orchestrator(endpoint.cluster)
        wait_until(lambda: sum(node["owner_count"] for node in endpoint.cluster.run_json("node", "list")["nodes"])
                   == len(bucket.list_shards()), "the deletion of the orphans", 180, interval=0.5)


@pytest.mark.parametrize("shard_index", [0, 1], ids=["root", "data_shard"])
def test_owner_crash_at_each_step_is_masked(endpoint, shard_index):
    cluster = endpoint.cluster
    bucket = ShardedBucket(endpoint, "masked", shard_size=16 * OBJECT_SIZE)
    requests = [(GROWTH_STEPS[shard_index], bucket.put_object, "first", OBJECT_SIZE),
                *((step, bucket.put_object, step, OBJECT_SIZE) for step in PUT_STEPS),
                ("redirected", bucket.verify_objects),
                *((step, bucket.delete_object, key) for step, key in zip(RELEASE_STEPS, PUT_STEPS))]
    for step, *request in requests:
        with stop_gateway_at(endpoint, step, *request) as future:
            owner = bucket.list_shards()[shard_index]["owner"]
            cluster.kill(owner)
        future.result()
        cluster.start(owner)
        cluster.wait_until_healthy("masked")
        bucket.wait_for_reclamation()
    bucket.verify_objects()
    assert len(bucket.list_shards()) == 2


def test_frozen_reader_gets_the_new_version_after_the_old_one_is_freed(endpoint):
    bucket = ShardedBucket(endpoint, "frozen")
    bucket.put_object("a", OBJECT_SIZE)
    other_client = S3Endpoint(endpoint.cluster, "--retry-timeout", "60s").create_client(bucket.key)
    with stop_gateway_at(endpoint, "redirected", bucket.get_object, "a") as future:
        bucket.objects["a"] = os.urandom(OBJECT_SIZE)
        other_client.put_object(Bucket="frozen", Key="a", Body=bucket.objects["a"])
        bucket.wait_for_reclamation()
    assert future.result() == bucket.objects["a"]


def test_gateway_that_was_frozen_during_a_growth_uses_the_new_shards(endpoint):
    bucket = ShardedBucket(endpoint, "grown", OBJECT_SIZE)
    frozen_endpoint = S3Endpoint(endpoint.cluster, "--retry-timeout", "60s")
    frozen_client = frozen_endpoint.create_client(bucket.key)
    assert frozen_client.get_object(Bucket=bucket.name, Key="filler")["Body"].read() == bucket.objects["filler"]
    frozen_endpoint.gateway.process.send_signal(signal.SIGSTOP)
    for key in ("a", "b", "filler"):
        bucket.put_object(key, OBJECT_SIZE)
    assert len(bucket.list_shards()) == 4
    frozen_endpoint.gateway.process.send_signal(signal.SIGCONT)
    active_client, bucket.client = bucket.client, frozen_client
    bucket.verify_objects()
    bucket.put_object("a", OBJECT_SIZE)
    bucket.delete_object("b")
    bucket.client = active_client
    bucket.verify_objects()
    bucket.wait_for_reclamation()


def test_put_of_a_closed_connection_never_overwrites_a_later_one(endpoint):
    bucket = ShardedBucket(endpoint, "closed")
    other_client = S3Endpoint(endpoint.cluster, "--retry-timeout", "60s").create_client(bucket.key)
    request, _ = endpoint.sign_request(bucket.key, "PUT", "/closed/a")
    connection = endpoint.connect()
    with stop_gateway_at(endpoint, "sealed", connection.request, "PUT", "/closed/a", os.urandom(OBJECT_SIZE),
                         dict(request.headers)):
        connection.close()
        bucket.objects["a"] = os.urandom(OBJECT_SIZE)
        other_client.put_object(Bucket="closed", Key="a", Body=bucket.objects["a"])
    bucket.wait_for_reclamation()
    bucket.verify_objects()


@pytest.mark.large
def test_gateway_that_wakes_after_its_lease_writes_nothing(endpoint):
    bucket = ShardedBucket(endpoint, "frozen")
    bucket.put_object("a", OBJECT_SIZE)
    other_endpoint = S3Endpoint(endpoint.cluster, "--retry-timeout", "60s")
    request, _ = endpoint.sign_request(bucket.key, "PUT", "/frozen/a")
    with contextlib.closing(endpoint.connect()) as connection:
        with stop_gateway_at(endpoint, "written", connection.request, "PUT", "/frozen/a", os.urandom(OBJECT_SIZE),
                             dict(request.headers)):
            assert other_endpoint.send_signed(bucket.key, "HEAD", "/frozen").status == 200
            bucket.wait_for_reclamation(LEASE_SECONDS + 60)
        assert connection.getresponse().status in (500, 503)
    bucket.wait_for_reclamation()
    bucket.verify_objects()


@pytest.fixture
def separated_bucket(create_cluster):
    """The root's copies are on n0 and n1, the shard of "a" is on n2 and n3, and that of "b" on n4 and n5."""
    bucket = ShardedBucket(S3Endpoint(create_cluster(7), "--retry-timeout", "2s"), "separated", OBJECT_SIZE)
    for key in "ab":
        bucket.put_object(key, OBJECT_SIZE)
    for index in range(3):
        bucket.move_shard(index, f"n{2 * index}", f"n{2 * index + 1}")
    return bucket


@contextlib.contextmanager
def stop_nodes(bucket, *names):
    for name in names:
        bucket.cluster.pause(name)
    for name in names:
        bucket.cluster.kill(name)
    yield
    for name in names:
        bucket.cluster.start(name)
    bucket.cluster.wait_until_healthy(bucket.name)


def test_data_shard_that_is_down_affects_only_its_objects(separated_bucket):
    bucket = separated_bucket
    bucket.put_object("c", MEBIBYTE + 1)
    bucket.move_shard(3, "n2", "n3")  # It has room, so puts select it.
    with stop_nodes(bucket, "n2", "n3"):
        with expect_s3_error("SlowDown"):
            bucket.get_object("a")
        assert bucket.client.head_object(Bucket=bucket.name, Key="a")["ContentLength"] == OBJECT_SIZE
        assert bucket.get_object("b") == bucket.objects["b"]
        bucket.delete_object("a")
        bucket.delete_object("b")
        wait_until(lambda: bucket.list_shards()[2]["allocated_bytes"] < MEBIBYTE, "the space of the object b", 60)
        for key in "de":
            bucket.put_object(key, OBJECT_SIZE)
            assert bucket.get_object(key) == bucket.objects[key]
    bucket.wait_for_reclamation()
    bucket.verify_objects()


def test_root_that_is_down_loses_no_shard(separated_bucket):
    bucket = separated_bucket
    start_orchestrator(bucket.cluster)
    bucket.delete_object("b")
    with stop_nodes(bucket, "n0", "n1"):
        with expect_s3_error("SlowDown"):
            bucket.get_object("a")
        with pytest.raises((botocore.exceptions.ClientError, botocore.exceptions.ConnectionClosedError)):
            bucket.put_object("c", OBJECT_SIZE)
    bucket.wait_for_reclamation()
    bucket.verify_objects()


@pytest.mark.root
def test_bucket_of_three_times_a_nodes_size_is_written_drained_and_read(create_cluster):
    node_count, disk_size, object_size = 16, 192 * MEBIBYTE, 4 * MEBIBYTE
    machines = Machines(create_cluster(None), node_count, racks=8, link_rate=None, disk_size=disk_size,
                        disk_names=[f"n{index}" for index in range(node_count)])
    cluster = machines.cluster
    start_orchestrator(cluster)
    bucket = ShardedBucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "huge", 2 * object_size, fills_root=False)

    def put_object(key):
        data = os.urandom(object_size)
        bucket.client.put_object(Bucket="huge", Key=key, Body=data)
        return hashlib.sha256(data).digest()

    keys = list(map(str, range(3 * disk_size // object_size)))
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        expected_digests = list(executor.map(put_object, keys))
        cluster.run("drain", "--rack", "r0", timeout=600)
        machines.kill("n0", "n8")
        assert list(executor.map(lambda key: hashlib.sha256(bucket.get_object(key)).digest(), keys)) == expected_digests
    assert all({shard[role] for role in ("owner", "mirror", "witness")}.isdisjoint({"n0", "n8"})
               for shard in bucket.list_shards())
    cluster.run("verify", "huge")


def test_accepted_loss_of_the_root_frees_the_blobs_of_the_lost_writes(separated_bucket):
    bucket, cluster = separated_bucket, separated_bucket.cluster
    copy_names = ("n0", "n1")
    directories = {name: cluster.get_process(name)["data_directory"] for name in copy_names}
    bucket.put_object("c", MEBIBYTE + 1)  # Its shard has room for the lost object.
    bucket.move_shard(3, "n2", "n3")
    with stop_nodes(bucket, *copy_names):
        for name in copy_names:
            shutil.copytree(directories[name], cluster.root / name)
    expected_bytes = bucket.get_data_shard_bytes()
    bucket.put_object("lost", OBJECT_SIZE)
    del bucket.objects["lost"]
    bucket.endpoint.gateway.kill()
    cluster.run("volume", "limit", bucket.name, "--iops", "10000")  # Tells the witness the committed sequence at once.
    for name in copy_names:
        cluster.pause(name)
    for name in copy_names:
        cluster.kill(name)
        cluster.erase(name)
        shutil.move(cluster.root / name, directories[name])
    for name in copy_names:
        cluster.start(name)
    wait_until(lambda: cluster.get_volume(bucket.name)["lost_writes"] > 0)

    with stop_nodes(bucket, "n2", "n3"):
        assert "repeat the command" in cluster.run("volume", "accept-loss", bucket.name, expected_status=1).stderr
    assert bucket.get_data_shard_bytes() >= expected_bytes + OBJECT_SIZE
    assert cluster.run_json("volume", "accept-loss", bucket.name)["freed_blob_count"] == 1
    assert cluster.run("volume", "accept-loss", bucket.name).stdout == "No loss is left to accept\n"
    assert bucket.get_data_shard_bytes() < expected_bytes + MAX_INDEX_BYTES
    cluster.run("key", "resume", bucket.key["access_key"])
    bucket.endpoint.gateway.start()
    bucket.put_object("later", OBJECT_SIZE)
    bucket.verify_objects()
