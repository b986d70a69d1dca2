# A put answered 507 long after its mirror's node had been emptied

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** The first put after the mirror's node was freed failed.

**Cause:** The owner learned the mirror's space only from replies to replication, and used that figure at any age.

**Fix:** If the figure is below the largest mutation and older than 100 ms, a mutation first awaits a new one. That precedes
execution, so it also covers the refusals that trees and buckets put into their results.

**Cost:** One round trip for the first write after a pause, while the mirror is nearly full.

**Test:** `FullNode.WriteSucceedsOnceTheMirrorHasRegainedItsSpace`.
