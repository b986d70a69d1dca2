# A failover to a full witness stops all I/O

**Status:** open.

**Found by:** model-run testing of ownership and NBD.

**Symptom:** Without a spare, a failover with writes in flight to a witness whose disk is full refuses even reads, until
it has space or the failed node returns.

**Cause:** The owner serves only once the new mirror has logged the unacknowledged tail, and that mirror waits for
space.

**Fix:** Not attempted yet. Dropping the tail is safe only with evidence that it was not acknowledged, and needs the
model first.

**Cost:** None.

**Test:** tests/known_bugs/scripts/failover_to_full_witness_stops_io.py, an expected failure.
