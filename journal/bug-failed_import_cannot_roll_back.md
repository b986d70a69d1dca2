# An incremental import that does not fit cannot roll back, and stops the disk

**Status:** open.

**Found by:** model-run testing of the core.

**Promise:** BAK-4 (an import is atomic), BAK-6 (it rolls back), DSK-10 (a full node still reads).

**Trigger:** Plain use, with no fault and no other volume. Three nodes of 1 GiB and an orchestrator hold an imported disk
of 600 MiB. Import an increment that discards 100 MiB (a guest's `fstrim`) and overwrites the next 500 MiB.

**Effect:** The import fills both nodes and exits 1. Its rollback fails with `no_space` and is retried without end: the disk
is STOPPED and refuses NBD handshakes. The deletion of the base is refused, and no node has room for a move. Only the snapshots
stay readable.

**Cause:** The import writes until `free_bytes` is 0. The rollback is a restore of the base (src/node/snapshot_work.cpp). It
must allocate the discarded range again, while rewriting the imported range frees nothing net, and `remove_later_content` frees
only what the base lacks. Nothing keeps back the bytes that the import has discarded, and the check of 2ab8c92 does not run
for imports. Unlike k24, no other writer takes the space.

**How often:** 3 of 3. **Control:** without the discard, the import is refused with `no_space`, and the disk serves.

**Test:** tests/known_bugs/scripts/failed_import_cannot_roll_back.py, an expected failure.
