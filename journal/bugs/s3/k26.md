# Expired bucket data stayed allocated until the bucket's next use

**Status:** fixed.

**Found by:** a review of the documented limits.

**Symptom:** A gateway was restarted right after the delete of an object of 16 MiB. The empty bucket kept those bytes until a
request used it.

**Cause:** Only a write frees a bucket's expired data, and only a gateway that had used the bucket sent one for that purpose.

**Fix:** Each gateway reads the state of every bucket a minute after its start, and then hourly. K26's other part,
tombstones under repeated failovers, is in failovers_keep_tombstones.md.

**Failed attempts:** None.

**Cost:** One fleet scan per gateway and hour, and one read per bucket.

**Test:** `ExpiryScan.FreesTheExpiredDataOfABucketThatNoRequestUses`.
