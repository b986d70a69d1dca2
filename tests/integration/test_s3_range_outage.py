"""A range of a split bucket that is down fails only its own keys."""

import functools

import pytest

from harness import wait_until
from harness.s3 import S3Endpoint
from harness.splitting_bucket import SplittingBucket

SPARE_NAMES = ("n4", "n5")


def map_keys_to_shards(bucket):
    ranges = bucket.list_ranges()
    return {key: max((entry["start"], entry["shard"]) for entry in ranges if entry["start"] <= key)[1]
            for key in bucket.objects}


def wait_for_splits(bucket):
    previous_ranges = None

    def is_stable():
        nonlocal previous_ranges
        ranges, previous_ranges = previous_ranges, bucket.list_ranges()
        return ranges == previous_ranges and len(ranges) > 2

    wait_until(is_stable, "the end of the splits", interval=2)


def kill_shard(cluster, index):
    """Kills both copies of shard `index` of the bucket "photos", and no copy of another shard."""
    cluster.run("node", "uncordon", *SPARE_NAMES)
    for role, name in zip(("owner", "mirror"), SPARE_NAMES):
        source = cluster.get_volume("photos")["shards"][index][role]
        cluster.run("move", "photos", "--shard", index, "--from", source, "--to", name)
    cluster.run("node", "cordon", *SPARE_NAMES)
    for name in SPARE_NAMES:
        cluster.pause(name)
    for name in SPARE_NAMES:
        cluster.kill(name)


def create_sender(endpoint, bucket):
    """Returns a function that sends a request and returns its status, always to the same thread of the gateway."""
    connection = endpoint.connect()

    def send_request(method, key):
        target = f"/photos/{key}"
        connection.request(method, target, headers=dict(endpoint.sign_request(bucket.key, method, target)[0].headers))
        response = connection.getresponse()
        response.read()
        return response.status

    return send_request


def test_down_range_fails_no_key_of_another(create_cluster):
    cluster = create_cluster(6)
    cluster.run("node", "cordon", *SPARE_NAMES)
    bucket = SplittingBucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "photos")
    reader = S3Endpoint(cluster)
    bucket.put_random_objects(100)
    wait_for_splits(bucket)
    get_status = functools.partial(create_sender(reader, bucket), "HEAD")
    wait_until(lambda: {get_status(key) for key in bucket.objects} == {200}, "the reader's guess")
    earlier_shards = map_keys_to_shards(bucket)
    bucket.put_random_objects(300)
    wait_for_splits(bucket)
    shards = map_keys_to_shards(bucket)
    moved_key, donor = next((key, shard) for key, shard in earlier_shards.items() if shard not in (0, shards[key]))
    kill_shard(cluster, donor)
    wait_until(lambda: get_status(moved_key) == 200, "the key that has left the down range", 30)


@pytest.mark.parametrize("is_root", [False, True], ids=["range_shard", "root"])
def test_first_request_for_a_key_that_has_left_a_down_range_succeeds(create_cluster, is_root):
    cluster = create_cluster(6)
    cluster.run("node", "cordon", *SPARE_NAMES)
    bucket = SplittingBucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "photos")
    bucket.put_random_objects(100)
    wait_for_splits(bucket)
    # HEAD reads the range, GET checks the cache there, and PUT writes.
    senders = {method: create_sender(S3Endpoint(cluster, "--retry-timeout", "30s"), bucket)
               for method in ("HEAD", "GET", "PUT")}
    assert {send_request("GET", key) for send_request in senders.values() for key in bucket.objects} == {200}
    earlier_shards = map_keys_to_shards(bucket)
    bucket.put_random_objects(300)
    wait_for_splits(bucket)
    shards = map_keys_to_shards(bucket)
    moved_key, donor = next((key, shard) for key, shard in earlier_shards.items()
                            if shard != shards[key] and (shard == 0) == is_root)
    if is_root:  # Only the root can name the new shards.
        assert {send_request("HEAD", "") for send_request in senders.values()} == {200}
    kill_shard(cluster, donor)
    for method, send_request in senders.items():
        assert send_request(method, moved_key) == 200, method


def test_ranges_serve_a_gateway_that_has_missed_a_setting_while_the_root_is_down(create_cluster):
    cluster = create_cluster(6)
    cluster.run("node", "cordon", *SPARE_NAMES)
    bucket = SplittingBucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "photos")
    bucket.put_random_objects(100)
    wait_for_splits(bucket)
    send_request = create_sender(S3Endpoint(cluster), bucket)
    wait_until(lambda: {send_request("GET", key) for key in bucket.objects} == {200}, "the reader's guess")
    keys = [key for key, shard in map_keys_to_shards(bucket).items() if shard != 0]
    bucket.client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    kill_shard(cluster, 0)
    for key in keys:
        assert [send_request(method, key) for method in ("GET", "PUT")] == [200, 200]
