"""The procedures of docs/runbooks/backup.md, and a database that is cloned while its disk is being drained."""

import os
import re
import shutil
import subprocess

import pytest

from harness import BINARY, REPOSITORY, wait_until
from harness.guest import Guest, format_nbd_drive
from harness.model_disk import MIB, ModelDisk, assert_content, list_snapshot_names
from harness.nbd_client import get_export_uri

# Each transaction moves money between accounts and logs it. A line on the console ends the loop.
DATABASE_SCRIPT = """
mount -t ext4 -o errors=panic /dev/vda /mnt
sqlite3 /mnt/bank "PRAGMA journal_mode = WAL;
  CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER, statement BLOB);
  CREATE INDEX balances ON accounts(balance);
  CREATE TABLE transfers(id INTEGER PRIMARY KEY, receipt BLOB);
  INSERT INTO accounts SELECT value, 1000, randomblob(2000) FROM generate_series(0, 1999);"
(
  echo "PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = 100;"
  number=0
  while [ ! -e /tmp/stop ]; do
    number=$((number + 1))
    echo "BEGIN;
      UPDATE accounts SET balance = balance - $number, statement = randomblob(2000) WHERE id = $number * 7 % 2000;
      INSERT INTO transfers VALUES($number, randomblob(3000));
      UPDATE accounts SET balance = balance + $number, statement = randomblob(2000) WHERE id = $number * 613 % 2000;
      COMMIT; SELECT 'committed $number;';"
  done
) | sqlite3 -bail /mnt/bank &
read -r line
touch /tmp/stop
wait $!
"""
CHECK_SCRIPT = """
for disk in /dev/vd?; do
  mount -t ext4 -o errors=panic $disk /mnt
  sqlite3 /mnt/bank "SELECT 'result', (SELECT group_concat(integrity_check) FROM pragma_integrity_check),
    (SELECT sum(balance) FROM accounts), count(*), max(id) FROM transfers"
  umount /mnt
done
"""


def list_scripts(heading):
    section = (REPOSITORY / "docs/runbooks/backup.md").read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"(?s)```sh\n(.*?)```", section)


@pytest.mark.parametrize("shard_size", [0, 12 * MIB], ids=["whole", "sharded"])
def test_runbook_restores_a_disk_into_a_second_cluster(create_cluster, shard_size):
    cluster, standby = create_cluster(3), create_cluster(3)
    gateway, standby_gateway = cluster.start_gateway("nbd"), standby.start_gateway("nbd")
    (cluster.root / "standby").symlink_to(standby.directory)
    (cluster.root / "fhv").symlink_to(BINARY)
    environment = {**cluster.environment, "PATH": f"{cluster.root}:{os.environ['PATH']}", "GATEWAY": gateway.address}
    disk = ModelDisk(cluster, gateway, 48 * MIB, "vm1", shard_size=shard_size)
    contents = {}
    for heading in "Back up a disk", "Restore a disk", "Back up with NBD tools":
        for script in list_scripts(heading):
            if not contents:
                disk.modify([(0, 40 * MIB)])
            disk.modify_randomly()
            contents.update((name, bytes(disk.content)) for name in re.findall(r"snapshot create vm1@(\w+)", script))
            subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=cluster.root, env=environment, check=True)
    assert list_snapshot_names(standby, "vm1") == list(contents) == ["day1", "day2", "day3"]
    for name, content in contents.items():
        assert_content(standby_gateway, f"vm1@{name}", content)
    for name in "vm1", "vm1-test":
        assert_content(standby_gateway, name, contents["day3"])
    gateway.stop()
    subprocess.run(["qemu-img", "convert", "-O", "raw", "day3.qcow2", "day3.raw"], cwd=cluster.root, check=True)
    assert (cluster.root / "day3.raw").read_bytes() == contents["day3"]
    assert (cluster.root / "day3.qcow2").stat().st_size < (cluster.root / "day2.qcow2").stat().st_size * 3 / 4


def test_nbd_recipe_leaves_no_image_if_the_gateway_fails_during_the_increment(cluster):
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    disk = ModelDisk(cluster, gateway, 64 * MIB, "vm1")
    cluster.run("snapshot", "create", "vm1@day2")
    disk.modify([(offset, MIB) for offset in range(0, 64 * MIB, 2 * MIB)])
    cluster.run("snapshot", "create", "vm1@day3")
    cluster.run("volume", "limit", "vm1", "--bandwidth", "1M")
    with subprocess.Popen(["bash", "-c", *list_scripts("Back up with NBD tools")], cwd=cluster.root,
                          env={**os.environ, "GATEWAY": gateway.address}) as backup:
        wait_until(lambda: any(path.stat().st_size > MIB for path in cluster.root.glob("day3.*")), "the first range")
        gateway.kill()
    assert backup.returncode != 0
    assert not (cluster.root / "day3.qcow2").exists()


def list_sqlite_files():
    program = shutil.which("sqlite3")
    libraries = re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", program], text=True))
    return {"/bin/sqlite3": program, **{path: path for path in libraries}}


def get_last_commit(guest):
    return int(["0", *re.findall(r"committed (\d+);", guest.read_output())][-1])


@pytest.mark.parametrize("shard_size", ["0", "8M"], ids=["whole", "sharded"])
def test_clones_of_a_database_that_was_snapshotted_during_a_drain_pass_its_check(create_cluster, shard_size):
    cluster = create_cluster(5)
    cluster.run("volume", "create", "db", "--kind", "block", "--size", "128M", "--shard-size", shard_size)
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    image = cluster.root / "image"
    subprocess.run(["/sbin/mkfs.ext4", "-q", image, "128M"], check=True)
    subprocess.run(["nbdcopy", image, get_export_uri(gateway, "db")], check=True)
    files = list_sqlite_files()
    committed_counts = {}

    with Guest(cluster.root, DATABASE_SCRIPT, drives=[format_nbd_drive(gateway, "db")], files=files) as guest:
        def create_snapshot(name):
            guest.wait_for_output(f"committed {get_last_commit(guest) + 30};")
            committed_counts[name] = get_last_commit(guest)
            cluster.run("snapshot", "create", f"db@{name}")

        create_snapshot("before")
        node_name = cluster.get_volume("db")["owner"]
        # The limit keeps the drain copying until the snapshots have been taken.
        drain = cluster.spawn("drain", "--node", node_name, "--rate-limit", "64K")
        wait_until(lambda: cluster.get_volume("db")["move"], "the drain to start")
        create_snapshot("copying")
        assert drain.poll() is None and cluster.get_volume("db")["move"]
        faster_drain = cluster.spawn("drain", "--node", node_name, "--rate-limit", "0")
        create_snapshot("ending")
        assert faster_drain.wait(300) == 0 and drain.wait(300) == 0
        guest.wait_for_output(f"committed {get_last_commit(guest) + 30};")
        cluster.kill(node_name)
        for name in committed_counts:
            cluster.run("volume", "create", name, "--from-snapshot", f"db@{name}")
        guest.send_line("stop")
        guest.wait_for_success()
        final_count = get_last_commit(guest)

    drives = [format_nbd_drive(gateway, name) for name in committed_counts]
    with Guest(cluster.root, CHECK_SCRIPT, drives=drives, files=files) as guest:
        results = re.findall(r"result\|(.*)\|(\d+)\|(\d+)\|(\d+)", guest.wait_for_success())
    for name, (verdict, total, count, last_id) in zip(committed_counts, results, strict=True):
        assert (verdict, int(total), count) == ("ok", 2000 * 1000, last_id), name
        assert committed_counts[name] <= int(count) < final_count, name
        subprocess.run(["nbdcopy", get_export_uri(gateway, name), image], check=True)
        subprocess.run(["/sbin/e2fsck", "-f", "-n", image], check=True)
