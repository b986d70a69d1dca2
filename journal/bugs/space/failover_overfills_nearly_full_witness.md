# Volumes that fail over to a nearly full witness overfill it

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** 30 disks fail over to a witness of 500 MiB with 40 MiB free, and write 4 MiB each at once. Seven of them
hang, and overwrites of the node's own disk fail with `ENOSPC`.

**Cause:** A mirror offered all of its free bytes to every owner, and cannot refuse a write. The concurrent writes exceeded
those and the room for garbage.

**Fix:** An owner obtains [credit](../../decisions/space-ledger.md#credits) before it logs a write.

**Failed attempts:** Version 0.4.0 divided the free bytes below a twentieth of the capacity. Dividing any amount would refuse a large object on a
node with ample space.

**Cost:** A round trip for a large write to a small or nearly full mirror.

**Test:** `NewMirrors.ConcurrentWritesTakeExactlyTheFreeBytes`, and `test_disks_that_fail_over_to_a_nearly_full_witness_take_only_its_free_bytes`.
