# The data of a failed gateway is freed later than promised

**Status:** open.

**Found by:** a model-run comparison of the promises with those of 0.3.0, which did not have it.

**Symptom:** A deleted object stays 20 s instead of 10 s after a get whose gateway failed, or that had over 32 concurrent readers. After a move
or a failover, an abandoned put stays 30 s longer than its minute, and an idle upload a day longer than its seven.

**Cause:** The fixes for [short partitions](bug-k19.md) and [differing clocks](bug-bucket_depends_on_owner_clock.md) lengthened those leases.

**Fix:** None. An owner cannot tell a failed gateway from a partitioned one, which retries for 15 s, so a lease of 10 s cuts that gateway's
get short. A new owner cannot tell elapsed time from its clock's lead (R8), so without the extension it ends running puts, and removes
acknowledged parts. Both are worse than the delay.

**Failed attempts:** The promised periods are those of 0.3.0, which had both of those bugs. In a build without the extension, the script
passed, and `BucketClock.FasterOwnerEndsNoLeaseAtOnce` failed. Counting the extension from the new owner's first write would spare
only the leases with more time left than that, and was not tried.

**Cost:** None.

**Test:** `abandoned_data_is_freed_late.py` in `tests/known_bugs` shows the put.
