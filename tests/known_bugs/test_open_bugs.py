"""Known issues of the README. A fix moves its test to the others."""

import time

import pytest

from harness.model_disk import ModelDisk, start_import
from known_bugs.expectations import expect_equal, parametrize_trigger

MIB = 1 << 20
CLAIM_LIFETIME_SECONDS = 60

pytestmark = pytest.mark.large


@parametrize_trigger("a claim is cancelled only by two of its members")
def test_name_of_a_killed_creator_is_free_after_the_loss_of_disks(create_cluster, has_trigger):
    cluster = create_cluster(9)
    disk = ModelDisk(cluster, cluster.start_gateway("nbd"), 32 * MIB)
    disk.modify([(0, 32 * MIB)])
    disk.create_snapshot("a")
    stream = disk.export_stream("a").read_bytes()
    cluster.run("volume", "delete", disk.name, "--force")
    # An import keeps its claim until the end of the stream.
    importer = start_import(cluster, "copy")
    importer.stdin.write(stream[:-MIB])
    nodes = cluster.run_json("node", "list")["nodes"]
    [mirror], [witness] = ([node["name"] for node in nodes if node[f"{role}_count"]] for role in ("mirror", "witness"))
    importer.kill()
    lost_names = [mirror, witness] if has_trigger else [mirror]
    for name in lost_names:
        cluster.kill(name)
    for name in lost_names:
        cluster.erase(name)
        cluster.start(name)
    deadline = time.monotonic() + 1.5 * CLAIM_LIFETIME_SECONDS
    while True:
        result = cluster.run("volume", "create", "copy", "--kind", "block", "--size", "1M", expected_status=None)
        if result.returncode == 0 or time.monotonic() > deadline:
            break
    expect_equal(result.stderr, "")
