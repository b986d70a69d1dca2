# The space check underestimates the restore of small files, and the tree stops

**Status:** open.

**Found by:** model-run testing of the core.

**Promise:** SNP-5; docs/snapshots.md#restore: without free space "the command fails with `no_space` and changes nothing" (2ab8c92).

**Trigger:** Plain use. Take a snapshot of 20,000 files of 100 bytes, delete them, and restore on full nodes. The refusal
says that the restore needs 4,970,771 bytes. Free just over that, and repeat the command. No other client writes meanwhile.

**Effect:** The restore begins, fills both nodes, and exits 1. The tree is still STOPPED 30 s later. The script runs no orchestrator.

**Cause (from the code):** `count_allocated_bytes` sums payload bytes, and `check_restore_space` adds 1/32 (`kStoreOverheadDivisor`).
That omits the overhead of each index entry, and `divide_space` charges index bytes twice (`get_working_bytes`). The size of
the shortfall was not measured.

**How often:** 2 of 2. **Control:** the same bytes in one file restore with exit 0 as soon as the check passes.

**Test:** tests/known_bugs/scripts/restore_underestimates_space.py, an expected failure.
