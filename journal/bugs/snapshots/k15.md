# A killed import blocked its disk while generations kept changing

**Status:** fixed.

**Found by:** a model-run review of the source and the journal.

**Symptom:** With a generation change at least every 10 s, the import was never rolled back.

**Cause:** Each owner started the 10 s again.

**Fix:** The root stores how long it has served since the last renewal, and the next generation continues from there. Time in
which the importer could not renew does not count.

**Cost:** `PendingImport` has an appended field, and an open import causes a few small writes in each generation.

**Test:** `DiskSnapshot.AbandonedImportIsRolledBackWhileGenerationsKeepChanging`.
