# A mirror's crash with a full witness stopped all I/O

**Status:** fixed.

**Found by:** model-run testing of ownership and NBD.

**Symptom:** Without a spare, a mirror's crash with writes in flight, and a witness whose disk was full, stopped even
reads.

**Cause:** The owner serves only once the new mirror has logged the tail, and that mirror waited for space.

**Fix:** An owner that has not restarted knows that it has committed none of the tail that it logged in this generation,
and its seal ends all commits. In a failover to a witness that cannot host a copy, it keeps the start sequence and lists
that tail as discarded (R18). The clients send those writes again. A surviving mirror has no such knowledge: see
[owner_crash_with_full_witness_stops_io](owner_crash_with_full_witness_stops_io.md).

**Failed attempts:** The mirror's reserve cannot hold the tail: it has 4 MiB on an empty node, and a tail can have 48
MiB.

**Cost:** None: earlier versions know discarded ranges.

**Test:** `StalledFailover.OwnerDiscardsAnUncommittedTail*` and `FormerMirrorDoesNotRevive*`, and the `discards` bounds
of the model, in which `acknowledges_after_discard` loses a write.
