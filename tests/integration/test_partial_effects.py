"""A command that has changed something never reports a refusal, and one shard's outage stays in its range."""

import json

import nbd
import pytest

from harness.model_disk import MIB, ModelDisk, import_stream
from harness.nbd_client import connect_export

FAILED, REFUSED = 1, 3
SHARD_SIZE = 64 << 20
SEPARATE_COPIES = [("n0", "n1"), ("n2", "n3"), ("n0", "n1")]


def create_sharded_disk(cluster, copies):
    specification = {"name": "disk", "kind": "block", "size": SHARD_SIZE * len(copies), "shard_size": SHARD_SIZE,
                     "shard_nodes": [{"owner": owner, "mirror": mirror} for owner, mirror in copies]}
    path = cluster.root / "disk.jsonl"
    path.write_text(json.dumps(specification))
    cluster.run("volume", "create", "--from", path)


def list_copies(cluster):
    return [(shard["owner"], shard["mirror"]) for shard in cluster.run_json("volume", "show", "disk")["shards"]]


def detach_second_shard(cluster):
    cluster.run("verb", "detach", "disk", "--shard", 1, "--node", "n2", "--generation", 1)


def test_creation_of_some_names_fails_and_lists_what_it_created(cluster):
    cluster.create_volume("existing")
    options = ("--kind", "file")
    cluster.run("volume", "create", "existing", *options, expected_status=REFUSED)
    failure = cluster.run_json("volume", "create", "existing", "new", *options, expected_status=FAILED)
    assert (failure["error"], failure["created"]) == ("unknown", ["new"])
    assert [(entry["name"], entry["error"]) for entry in failure["failed"]] == [("existing", "exists")]


def test_deletion_that_stops_halfway_fails_and_lists_what_it_deleted(cluster):
    cluster.create_volume("disk")
    cluster.run("snapshot", "create", "disk@s")
    for command, name, absent_name in (("snapshot", "disk@s", "disk@absent"), ("volume", "disk", "absent")):
        cluster.run(command, "delete", absent_name, name, expected_status=REFUSED)
        failure = cluster.run_json(command, "delete", name, absent_name, expected_status=FAILED)
        assert failure["error"] == "unknown" and failure["deleted"] == [name]


def test_import_that_has_grown_the_disk_fails(create_cluster):
    cluster, standby = create_cluster(3), create_cluster(3, arguments=["--capacity", "32M"])
    disk = ModelDisk(cluster, cluster.start_gateway("nbd"), MIB)
    disk.create_snapshot("a")
    import_stream(standby, "copy", disk.export_stream("a"))
    disk.resize(64 * MIB)
    disk.modify([(MIB, 40 * MIB)])
    disk.create_snapshot("b")
    assert "has grown" in import_stream(standby, "copy", disk.export_stream("b", "a"), expected_status=FAILED).stderr
    assert standby.get_volume("copy")["size"] == 64 * MIB


def test_refused_creation_renames_no_bucket(cluster):
    cluster.run("volume", "create", "photos", "--kind", "bucket", "--tenant", "acme")
    cluster.run("node", "cordon", "n3")
    cluster.run("volume", "create", "photos", "--kind", "block", "--size", "1M", "--owner", "n3",
                expected_status=REFUSED)
    assert cluster.get_volume("tenant_bucket.photos") is None


@pytest.mark.parametrize("command", [("take", "disk", "--holder", "h2"), ("release", "disk")], ids=lambda c: c[0])
def test_takeover_that_misses_a_shard_fails(cluster, command):
    create_sharded_disk(cluster, SEPARATE_COPIES)
    assert cluster.run_json("attachment", "take", "disk", "--holder", "h1")["complete"]
    detach_second_shard(cluster)
    assert "repeat the command" in cluster.run("attachment", *command, expected_status=FAILED).stderr
    attachment = cluster.run_json("attachment", "show", "disk")
    assert (attachment["fenced_holders"], attachment["complete"]) == (["h1"], False)


def test_failed_take_for_the_current_holder_does_not_block_it(cluster):
    create_sharded_disk(cluster, SEPARATE_COPIES)
    cluster.run("attachment", "take", "disk", "--holder", "h1")
    detach_second_shard(cluster)
    assert cluster.run("attachment", "take", "disk", "--holder", "h1", expected_status=None).returncode != 0
    connect_export(cluster.start_gateway("nbd", "--exclusive", "h1"), "disk").pwrite(b"data", 2 * SHARD_SIZE)


def test_move_to_a_node_with_a_copy_of_one_shard_is_refused_as_a_whole(cluster):
    copies = [("n0", "n2"), ("n0", "n3"), ("n1", "n0")]
    create_sharded_disk(cluster, copies)
    assert "--shard 2" in cluster.run("move", "disk", "--from", "n0", "--to", "n1", expected_status=REFUSED).stderr
    assert list_copies(cluster) == copies


def test_move_of_only_some_shards_fails(cluster):
    create_sharded_disk(cluster, [("n0", "n2")] * 3)
    cluster.run("verb", "seed", "disk", "--shard", 2, "--node", "n3", "--generation", 1)
    cluster.run("move", "disk", "--from", "n0", "--to", "n1", expected_status=FAILED)
    assert list_copies(cluster) == [("n1", "n2"), ("n1", "n2"), ("n0", "n2")]


def test_shard_that_missed_the_deletion_acknowledges_no_write(create_cluster):
    cluster = create_cluster(5)
    create_sharded_disk(cluster, SEPARATE_COPIES)
    handle = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    handle.pwrite(b"data", SHARD_SIZE)
    for name in SEPARATE_COPIES[1]:
        cluster.kill(name)
    cluster.run("volume", "delete", "disk", "--force")
    for name in SEPARATE_COPIES[1]:
        cluster.start(name)
    for offset in (0, SHARD_SIZE):
        with pytest.raises(nbd.Error) as failure:
            handle.pwrite(b"late", offset)
        assert failure.value.errno == "EIO"
