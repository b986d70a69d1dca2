# Partitioned shards can double a rate limit

**Status:** fixed in 0.5.0 for disks, and [later](partitioned_shards_exceed_rate_limit.md) for buckets and trees.

**Found by:** a review of the code.

**Symptom:** Shards that cannot reach their root use their shares while the others use the whole limit. A disk with two of
its three shards cut off from the root wrote 1.7 times its limit.

**Cause:** The root cannot tell a partitioned shard from an idle one.

**Fix:** After a failed report, a shard reports through the root's mirror or witness. With only the link to the
root's owner cut, a simulated disk now stays within 5% of its limit, instead of 94% above it. Without any path, the root
reserves the shard's share. It polls the shards that have not reported, but only while the disk uses more than half a share, so an idle disk
sends nothing.

**Failed attempts:** Rejected unbuilt: reserving the share of every silent shard, with which one busy shard gets only its share, and reports
from idle shards, which never end.

**Cost:** While no member answers, each retry of a report takes up to 1 s longer. No request waits for it. A busy disk sends up to 20 polls a
second, exceeds its limit until the next round, and loses the share of a shard that is down.

**Test:** `LimitedDisk`, and `test_shards_that_are_cut_off_share_the_bandwidth_limit`.

**Late reservations:** That test later failed in about two of three runs, with 1.33 times the limit where it allows 1.3. The root reserved nothing until its
slowest poll had timed out, after 1.5 s, and a shard denied using its share until its first report had failed. The root now reserves a share once a poll is
0.5 s late, which alone gave 1.20 to 1.33, and a shard admits using its share until a report has succeeded. Twelve runs gave 1.16 to 1.20. The rest is the time
before the first poll.
