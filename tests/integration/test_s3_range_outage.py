"""A range of a split bucket that is down fails only its own keys."""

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


def test_down_range_fails_no_key_of_another(create_cluster):
    cluster = create_cluster(6)
    cluster.run("node", "cordon", *SPARE_NAMES)
    bucket = SplittingBucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "photos")
    reader = S3Endpoint(cluster)
    bucket.put_random_objects(100)
    wait_for_splits(bucket)
    connection = reader.connect()  # One connection has one thread, and so one guess of the ranges.

    def get_status(key):
        connection.request("HEAD", f"/photos/{key}", headers=dict(
            reader.sign_request(bucket.key, "HEAD", f"/photos/{key}")[0].headers))
        response = connection.getresponse()
        response.read()
        return response.status

    wait_until(lambda: {get_status(key) for key in bucket.objects} == {200}, "the reader's guess")
    earlier_shards = map_keys_to_shards(bucket)
    bucket.put_random_objects(300)
    wait_for_splits(bucket)
    shards = map_keys_to_shards(bucket)
    moved_key, donor = next((key, shard) for key, shard in earlier_shards.items() if shard not in (0, shards[key]))
    cluster.run("node", "uncordon", *SPARE_NAMES)
    for role, name in zip(("owner", "mirror"), SPARE_NAMES):
        source = cluster.get_volume("photos")["shards"][donor][role]
        cluster.run("move", "photos", "--shard", donor, "--from", source, "--to", name)
    cluster.run("node", "cordon", *SPARE_NAMES)
    for name in SPARE_NAMES:
        cluster.pause(name)
    for name in SPARE_NAMES:
        cluster.kill(name)
    wait_until(lambda: get_status(moved_key) == 200, "the key that has left the down range", 30)
