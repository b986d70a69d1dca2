# A busy sharded disk refuses snapshots

**Status:** open.

**Found by:** model-run testing of the core.

**Symptom:** `fhv snapshot create` fails while writes commit slowly.

**Cause:** `kMaxHoldTime` ends the hold of the shards after 2 s, whatever the commit latency.

**Test:** None yet.
