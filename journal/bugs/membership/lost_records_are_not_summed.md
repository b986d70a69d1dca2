# A drain exited 0 over the last copy after one removed and one erased member

**Status:** fixed.

**Found by:** model-run testing of the fix for [removed witnesses](removed_witness_hides_volume.md).

**Symptom:** No orchestrator runs. A volume's witness is retired and removed, its owner stops, and its mirror restarts with an empty
disk, so that the name index is unreadable. The owner's drain exited 0 over the only copy.

**Cause:** `estimate_lost_records` took the larger of the counts of removed and unaudited nodes.

**Fix:** It adds them. [Two erased members](uncounted_lost_records_hide_volume.md) still count as one.

**Cost:** After one removal, while a node awaits its audit and the index is unreadable, one dead host instead of two causes refusals.
In a fleet of three without an orchestrator, ListBuckets and `key revoke` then fail until that host returns.

**Test:** `LostWitness.RemovedWitnessAndErasedMirrorCountAsTwoLostRecords`.
