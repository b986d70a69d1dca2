# A lost key volume could not be deleted

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** Its tenant could get no key, and every drain of a dead node failed.

**Cause:** `volume delete` refused the reserved prefix in every state.

**Fix:** It accepts a key volume whose copies are retired, or of which no node has a record.

**Cost:** None.

**Test:** `DeadHost.KeyVolumeCanBeDeletedOnlyOnceItIsLost`.
The original script's `retire` now needs `--powered-off`. It passes with that flag and `--not-deleted`.
