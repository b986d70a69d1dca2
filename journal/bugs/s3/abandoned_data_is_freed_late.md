# The data of a failed gateway is freed later than promised

**Status:** fixed for moves and failovers. The manual now promises the longer delay.

**Found by:** a model-run comparison of the promises with those of 0.3.0, which did not have it.

**Symptom:** A deleted object stays 20 s instead of 10 s after a get whose gateway failed, or that had over 32 concurrent readers. After a move
or a failover, an abandoned put stays 30 s longer than its minute, and an idle upload a day longer than its seven.

**Cause:** The fixes for [short partitions](k19.md) and [differing clocks](bucket_depends_on_owner_clock.md) lengthened those leases.

**Fix:** A new owner continues the [volume's clock](../../decisions/volume-clock.md), so it extends no lease. The 20 s stay: an owner cannot tell a failed
gateway from a partitioned one, which retries for 15 s, so a lease of 10 s would cut that gateway's get short.

**Failed attempts:** Removing the extension alone let a new owner's fast clock end running puts.

**Test:** `LeasesEndAfterTheirDurationAndNoEarlier` in `tests/unit/fleet/volume_clock_test.cpp`.
