# Data shards that are cut off from a tree's root each serve its whole limit

**Status:** fixed.

**Found by:** model-run testing of the known limits.

**Symptom:** With the data shards' nodes cut off from all three members of the root, and a mount that reaches both sides, four shards served 8 MiB/s
under a limit of 2.

**Cause:** Only a disk's shards store a share of the limit ([k27](k27.md)). The number of a tree's or a bucket's shards changes by itself.

**Fix:** Such a shard divides the limit by the number of shards, in memory. It asks for the root's record when its generation starts, and the root polls
every shard with the new number after a growth. Until it knows that, shard i serves 1/(i(i+1)), which sums to less than 1. The root reserves the shares of
silent shards, as for a disk. The reproduction now reads 1.3 MiB/s from four of seven shards.

**Cost:** Only volumes with a limit pay: one search per generation of a shard, and one poll per shard and growth. While a bucket's root is down, each
range serves its share instead of the whole limit. A shard that is cut off during a growth keeps its larger share.

**Test:** `LimitedTree`.

**Rejected, each as the only measure:**

| option | why not |
|---|---|
| Store the share, as for disks | Each growth would start a generation of every shard, which refuses I/O briefly. A growth must be invisible to the tenant |
| Divide by the count in the root's last known configuration | A shard that has not reported in its generation has none, which is the reproduced case |
| Shares that sum to the limit for any count, such as 1/(i(i+1)) for index i | A late shard would serve almost nothing during a failover of the root |
| Let the root charge a read when it returns the layout | A tenant's own client could read the data shards directly, and exceed the limit without any partition |
