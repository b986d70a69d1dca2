# A short partition or a clock jump cut a get short

**Status:** fixed in 0.5.0 on nodes with 8 GiB free, and [later](get_cut_short.md) on the others.

**Found by:** a model-run review of the source.

**Symptom:** A get whose object was replaced ended early if its gateway was cut off for 3 s, or if the next owner had a
later clock.

**Cause:** A get took its lease only after it had seen the replacement, within a grace period of 4 s. The lease was one
wall-clock time.

**Fix:** A get that lasts a second holds a lease from then on. The lease has two periods of 10 s, and the second starts
only when the owner finds the first one expired. It thus outlasts the 15 s for which a gateway retries, and a clock jump
of less than the one-hour limit. For a partition that begins in the first second, the grace period is 17 s. With less than 8 GiB free it stays
4 s, since holding four times as much deleted data would refuse puts on a small node.

**Failed attempts:** A prototype requested the lease at the start of every get, and the script passed 6 of 6 times. It was
dropped: it adds a lease and a release to every get of over 1 MiB, and a partition can still begin before that lease is stored.
Awaiting the lease would make gets fail on a bucket that takes no writes. The client sees the remainder as a closed connection.
The owner could remember which blobs it has just returned, and keep those for 16 s. That was not built: it cannot tell a finished get from a stalled one, so each object that is
read and then deleted would stay four times as long, either outside the quota or as overhead that refuses puts.

**Cost:** Such a get writes once per 3 s. A deleted object of over 1 MiB stays 17 s instead of 4 s, and 20 s after a get whose gateway failed.

**Test:** `GetKeepsAVersionThatIsDeletedDuringAPartition` in `tests/unit/bucket/gateway_fault_test.cpp`, and
`ReaderLeaseOutlastsAPartitionAndAClockJump` in `tests/unit/bucket/overhead_test.cpp`. For the first second, `test_get_outlasts_a_stall_of_its_gateway_and_a_deletion`.
