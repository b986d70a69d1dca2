# Without the name index, a drain misses a volume whose lost records are not counted

**Status:** fixed.

**Found by:** model-run testing of the cases that [counting lost records](removed_witness_hides_volume.md) leaves out.

**Symptom:** No orchestrator runs, and the name index lacks a majority. A volume's owner is down, and its mirror and witness restart
with empty disks. Or its witness is removed with `--force` but not retired, and both copies stop. A drain of the stopped nodes
exits 0 with `0 volumes`. Erasing them would lose the volume.

**Cause:** `estimate_lost_records` counts all unaudited nodes as one lost record.
`count_removed_nodes` knows only retired nodes.

**Fix:** A drain, a removal and a plain retirement of an unresponsive node no longer count records: they need the name index, and the
first two rebuild it if they can. A rebuild from a scan needs registrars that overlap every majority, or else every node that is not
retired. Without that second rule, the drain's own rebuild dropped the entry, and the drain succeeded again.

**Failed attempts:** Counting each unaudited node ended only the first case, and made a dead host in a rolling upgrade
[block its own drain](../upgrades/previous_registrars_block_drain.md).

**Cost:** Once a majority of the registrars is erased or down, the others must be started or retired before a drain of a dead node or a
creation succeeds.

**Test:** `DrainOfTheLastCopyFailsAfterTwoErasures`, `DrainOfTheLastCopyFailsIfOnlyItAndErasedRegistrarsHadTheName` and
`DrainOfBothCopiesFailsAfterAForcedRemoval` in tests/unit/fleet/lost_witness_test.cpp.
