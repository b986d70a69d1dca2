# A generation change during a read's repair crashed the node

**Status:** fixed. No release had it.

**Found by:** model-run testing with bad sectors, and simulator seed 147 at e10b55f.

**Symptom:** `SIGSEGV` on an owner whose generation ended while the repair of a damaged sector awaited a peer.

**Cause:** Since 7b5cdd9, the repair asks the owner role whether a source is banned. The request keeps the pipeline alive, but not
that role.

**Fix:** The repair ends before each source if the pipeline has stopped. The other callbacks had that check.

**Cost:** None.

**Test:** `DoubleDamage.RepairOfAReadEndsWithItsGeneration`.
