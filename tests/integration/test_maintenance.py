"""`node maintenance` returns only when the node can be stopped, and otherwise names the cause."""

import os
import subprocess

from harness import wait_until
from harness.block_writer import connect_nbd
from harness.model_disk import MIB


def test_maintenance_without_a_new_mirror_fails_with_a_remedy_that_works(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.run("node", "cordon", "n2")
    failure = cluster.run("node", "maintenance", "n0", expected_status=1, timeout=60).stderr
    assert "no node can host a new mirror of volume 'disk'" in failure and "do not stop it" in failure
    cluster.run("node", "uncordon", "n2")
    cluster.run("node", "maintenance", "n0")
    assert cluster.get_volume("disk")["witness"] == "n0"


def test_maintenance_awaits_an_import_with_a_copy_on_the_node(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("source", size="8M", owner="n1", mirror="n2")
    gateway, content = cluster.start_gateway("nbd"), os.urandom(8 * MIB)
    connect_nbd(gateway, "source").pwrite(content, 0)
    cluster.run("snapshot", "create", "source@s")
    stream = cluster.spawn("snapshot", "export", "source@s", text=False).communicate(timeout=60)[0]
    importer = cluster.spawn("snapshot", "import", "copy", "--owner", "n0", "--mirror", "n1", stdin=subprocess.PIPE,
                             text=False)
    importer.stdin.write(stream[:4 * MIB])
    importer.stdin.flush()
    wait_until(lambda: cluster.run_json("node", "list")["nodes"][0]["owner_count"] == 1, "the claim")
    maintenance = cluster.spawn("node", "maintenance", "n0")
    assert "waiting for 1 volume: copy" in maintenance.stderr.readline()
    importer.communicate(stream[4 * MIB:], timeout=60)
    assert (importer.returncode, maintenance.wait(60)) == (0, 0)
    cluster.restart("n0")
    cluster.run("node", "maintenance", "n0", "--end")
    assert connect_nbd(gateway, "copy").pread(8 * MIB, 0) == content


def test_repeated_maintenance_is_refused_after_another_member_has_died(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.run("node", "maintenance", "n2")
    cluster.run("node", "maintenance", "n2")
    cluster.kill("n0")
    assert "its owner n0 is unreachable" in cluster.run("node", "maintenance", "n2", expected_status=3).stderr


def test_maintenance_fails_if_another_member_dies_during_its_wait(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.run("node", "cordon", "n2")
    maintenance = cluster.spawn("node", "maintenance", "n0")
    assert "waiting for 1 volume" in maintenance.stderr.readline()
    cluster.kill("n1")
    assert "n1 is unreachable" in maintenance.communicate(timeout=60)[1]
    assert maintenance.returncode == 1


def test_waiting_maintenance_fails_once_another_command_ends_it(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.run("node", "cordon", "n2")
    maintenance = cluster.spawn("node", "maintenance", "n0")
    assert "waiting for 1 volume" in maintenance.stderr.readline()
    cluster.run("node", "maintenance", "n0", "--end")
    assert "another command has ended the maintenance" in maintenance.communicate(timeout=60)[1]
    assert maintenance.returncode == 1
