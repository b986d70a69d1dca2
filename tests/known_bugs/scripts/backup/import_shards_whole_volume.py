"""An import shards a disk that was created to stay whole.

Promise: `fhv snapshot import --help`: --shard-size is "the size of a shard, instead of the exported volume's; 0 keeps
    it whole". docs/reference/shards.md: `--shard-size 0` is "whole for good".
Trigger: back up a disk of 1 TiB with `--shard-size 0`.
Effect: the copy has 16 shards, which cannot be undone, and so has the primary's disk after a return with a full stream.
Cause: the stream's header has shard_size but not is_kept_whole (src/backup/export.cpp, new_volume.cpp).
The control has a shard size of 256 GiB.
"""

from backup_common import IS_CONTROL, run_backup, run_script, start_cluster


def check_promise():
    source, standby = start_cluster(), start_cluster()
    source.run(
        "volume", "create", "db", "--kind", "block", "--size", "1T", "--shard-size", "256G" if IS_CONTROL else "0"
    )
    run_backup(source, standby)
    expected, seen = (len(cluster.get_volume("db").get("shards") or [None]) for cluster in (source, standby))
    return expected == seen, f"expected the source's {expected} shards on the standby; saw {seen}"


run_script(check_promise)
