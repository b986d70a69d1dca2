# After a retired witness was removed, a drain exited 0 over both copies of its volume

**Status:** fixed.

**Found by:** model-run testing of drains and retirements.

**Symptom:** A volume's witness was retired and removed from the inventory, with no orchestrator to replace it. Both copies stopped,
and with them a majority of the registrars. `scan` reported `complete: true`, lookups answered `not_found`, and a drain of both
nodes exited 0.

**Cause:** Without the name index, a proof of absence assumed three records of every volume on the nodes of the inventory.

**Fix:** Each vacant name that the inventory lacks counts as a lost record, up to two (`estimate_lost_records`), in the checks of
[an erased witness](erased_witness_hides_volume.md) and in a creation without an index. A client knows only the bans, and counts
those. A rebuild of the index from a scan counts at most one. No format or message changes.

**Failed attempts:** None. Setting `may_lack_records` at each ban was rejected on reading: it counts a retired node of the inventory
twice, so two of them would block every audit and the deletion of their volumes.

**Cost:** No audit resets the count. After one removal, a scan reads the index with two unresponsive hosts, and after two removals with
one. Operations are refused only if that read fails. An index without a majority is then not rebuilt while two nodes are missing: start or
retire them.

**Test:** `LostWitness.RemovedWitnessCountsAsALostRecord` and `RemovedWitnessAndMirrorCountAsTwoLostRecords`.
`EarlierRemovalsAndErasuresDoNotBlockOperationsWithDeadHosts` and `DrainOfADeadHostRebuildsAnUnreadableIndex` check that operations still succeed.
