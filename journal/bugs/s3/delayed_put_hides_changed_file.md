# A put that waited for its bucket was dated after its start

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** A file changed while its put waited for a failover. The object was newer than the file, so `aws s3 sync` kept the old content.

**Cause:** The owner subtracted the put's duration from its own time, but that duration ended when the gateway encoded the command.

**Fix:** The gateway also sends the start by its wall clock, and the owner takes the earlier of the two. The time still advances past
that of the replaced object. A gateway whose clock is ahead of the file's machine can hide a change by that lead, as an owner can.

**Failed attempts:** None. A new duration for each resend was rejected, since it omits the waits in the network and at the owner.

**Cost:** One appended field. A gateway with a slow clock dates new objects early.

**Test:** `test_time_of_an_object_excludes_the_wait_for_its_bucket` in `tests/integration/test_s3_overlapping_writes.py`.
