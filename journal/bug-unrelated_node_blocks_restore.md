# Any unreachable node of the fleet blocks a restore that meets a lost sector

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Promise:** SNP-5 (a begun restore finishes by itself), DSK-3 (a lost sector fails only the reads that cover it). The
fix of `tools/lost_sector_blocks_restore_permanently` is incomplete since 12fc5e8. The wait is deliberate, but broad.

**Trigger:** A disk has had 32 generations or more, always with its copies on n0 and n1. Both have lost one sector of a
snapshot. A node that never had a role is down, and the snapshot is restored.

**Expected:** The restore ends, and only that sector is unreadable, as in the control.

**Actual:** Exit 1, and the whole disk refuses I/O: `STOPPED: a restore is blocked: node n5 may have a sector that both
copies have lost`. By the code, that lasts until every node of the inventory answers or is retired at the same time,
which is rare among 600 nodes.

**Cause:** `may_have_been_copy` (src/node/former_copies.cpp) is true for every node once the history has `kHistoryLimit`
entries.

**Repetitions:** 3 of 3 runs of `unrelated_node_blocks_restore.py` at commit a82759c. It also shows at 53698ab (1 run),
where the lost sector itself blocks the restore. It needs root and `transfer_harness.py`.

**Control:** With `--control`, the unrelated node keeps running: 2 of 2 runs passed.

**Suggested fix (untested):** Keep the former copies that have not been released in the volume's record, apart from the
history. Or add this case to the known issue K24.

**Fix:** None yet.

**Test:** tests/known_bugs/scripts/unrelated_node_blocks_restore.py, an expected failure.
