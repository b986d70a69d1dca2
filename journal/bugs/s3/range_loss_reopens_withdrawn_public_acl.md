# A range shard's accepted loss made an object public again

**Status:** fixed.

**Found by:** model-run testing of split buckets with rolled-back disks.

**Symptom:** A range shard lost the PutObjectAcl that had made an object private. After `accept-loss`, anonymous clients could read it.

**Cause:** Only a loss of the root suspended the bucket's grants, but the ACLs and tags of objects are in their ranges.

**Fix:** The repair of the bounds suspends the grants at the root if a shard has lost writes, and publishes that before the shard serves
again.

**Cost:** The owner must resume the grants after such a loss too. A root's owner of 0.5 does not suspend them.

**Test:** `test_loss_in_a_range_shard_suspends_the_grants` in `tests/integration/test_s3_accepted_loss.py`.
