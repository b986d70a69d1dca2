# Without the name index, a drain misses a volume whose lost records are not counted

**Status:** open.

**Found by:** model-run testing of the cases that [counting lost records](bug-removed_witness_hides_volume.md) leaves out.

**Symptom:** No orchestrator runs, and the name index lacks a majority. A volume's owner is down, and its mirror and witness restart
with empty disks. Or its witness is removed with `--force` but not retired, and both copies stop. A drain of the stopped nodes
exits 0 with `0 volumes`. Erasing them would lose the volume.

**Cause:** `estimate_lost_records` counts all unaudited nodes as one lost record.
`count_removed_nodes` knows only retired nodes.

**Fix:** None. A forced removal leaves no vacant name to count.

**Failed attempts:** Counting each unaudited node ended the first case. But every restarted node is unaudited, so a dead host in a
rolling upgrade then [blocked its own drain](bug-previous_registrars_block_drain.md), even in a fleet without any removal.

**Cost:** None.

**Test:** `uncounted_lost_records_hide_volume.py` in `tests/known_bugs`; `--forced-removal` selects the second case.
