"""While one data shard of a tree is down, readers of its bytes stop all other calls of their Linux NFS client.

Promise: OFL-2, shards.md: "Shard down: Only reads of its bytes wait. Writes, snapshots and restores continue."
Trigger: a Linux guest mounts two trees through one gateway with the manual's `--retry-timeout 60s`, both copies of one
    data shard are killed, and READER_COUNT processes read files that have bytes there. Another process creates and
    writes small files, which need only the healthy root.
Cause: TreeCalls counts waiting calls per tree, not per shard (src/gateway/nfs/tree_calls.h). Once 16 reads wait
    for the data shard, NfsCall::must_refuse (src/gateway/nfs/service.cpp) refuses every call of that tree.
    --control starts no readers. With --one-tree, which mounts only that tree, or with READER_COUNT=4, it passes too.
"""

import os
import sys
import time

from tree_common import IS_CONTROL, MIB, RETRY_OPTIONS, log_event, run_reproducer

READER_COUNT = int(os.environ.get("READER_COUNT", 20))
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 45))
SPARE_NODES = ("n4", "n5")
GUEST_SCRIPT = """
options=vers=3,proto=tcp,port={port},mountport={port},mountproto=tcp,nolock,addr={host}
mkdir /other
mount -t nfs -o $options {host}:/tree /mnt
{mount_other}
(count=0; while true; do echo $count > /mnt/small/$count; count=$((count + 1)); sleep 0.2; done) &
echo "guest is ready"
read line
for index in $(seq {reader_count}); do cat /mnt/file$index > /dev/null & done
echo "readers have started"
sleep 1000
"""


def check(cluster):
    from harness.guest import HOST_ADDRESS, Guest

    cluster.start_all(6)
    cluster.run("node", "cordon", *SPARE_NODES)
    cluster.run("volume", "create", "other", "--kind", "file")
    cluster.run("volume", "create", "tree", "--kind", "file", "--shard-size", "32M")
    path = cluster.mount("tree", *RETRY_OPTIONS)
    (path / "small").mkdir()
    (path / "small").chmod(0o777)
    for index in range(1, READER_COUNT + 1):
        (path / f"file{index}").write_bytes(os.urandom(24 * MIB))
    (path / "filler").write_bytes(os.urandom(40 * MIB))
    time.sleep(3)
    cluster.run("node", "uncordon", *SPARE_NODES)
    # One shard would do for large files. These are small, so several shards share the two nodes.
    shards = cluster.get_volume("tree")["shards"]
    for shard in shards[1::3]:
        for role, node_name in zip(("owner", "mirror"), SPARE_NODES):
            cluster.run("move", "tree", "--shard", shard["index"], "--from", shard[role], "--to", node_name)
    root = cluster.get_volume("tree")
    assert not {root["owner"], root["mirror"], root["witness"]} & set(SPARE_NODES)
    gateway = cluster.start_gateway("nfs", *RETRY_OPTIONS)
    mount_other = "" if "--one-tree" in sys.argv else f"mount -t nfs -o $options {HOST_ADDRESS}:/other /other"
    script = GUEST_SCRIPT.format(
        host=HOST_ADDRESS, port=gateway.port, mount_other=mount_other, reader_count=0 if IS_CONTROL else READER_COUNT
    )
    with Guest(cluster.root, script, modules=["nfsv3"], has_network=True) as guest:
        guest.wait_for_output("guest is ready")
        for pid in [cluster.get_pid(name) for name in SPARE_NODES]:
            os.kill(pid, 9)
        time.sleep(3)
        guest.send_line("start")
        guest.wait_for_output("readers have started")
        start_time = progress_time = time.monotonic()
        file_count, longest_stall = 0, 0
        while time.monotonic() < start_time + OBSERVATION_SECONDS:
            time.sleep(0.2)
            (path / "probe").write_text("the root accepts writes")
            longest_stall = max(longest_stall, time.monotonic() - progress_time)
            if (count := len(os.listdir(path / "small"))) != file_count:
                if time.monotonic() - progress_time > 3:
                    log_event(f"progress after {time.monotonic() - progress_time:.1f} s")
                file_count, progress_time = count, time.monotonic()
    print(gateway.log_file.read_text()[-1000:])
    return (
        longest_stall > 15,
        (
            f"expected the guest's small writes to continue; they stalled for {longest_stall:.1f} s of "
            f"{OBSERVATION_SECONDS} s, while a FUSE mount kept writing"
        ),
    )


run_reproducer(check)
