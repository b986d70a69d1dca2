# Idle volumes allocated on a mirror that had long been full

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** 30 disks were idle while their mirror's node of 500 MiB became full. Each then wrote 4 MiB, one at a time.
The writes stalled there, and overwrites of the node's own disk failed with `ENOSPC`.

**Cause:** An owner refreshed only a report of little space. A report of ample space never expired, and a mirror cannot
refuse a write.

**Fix:** A report that is over 10 s old admits 128 KiB. Further writes wait for a new one.

**Failed attempts:** With 2 s, the write in
`test_write_that_a_suddenly_full_mirror_cannot_hold_succeeds_on_another_node` was refused instead of replacing the
mirror. A mirror that fills up within 10 s remains exposed, as in failover_overfills_nearly_full_witness.md.

**Cost:** One round trip for the first large write after an idle time. An idle volume can still allocate 128 KiB on a
full mirror, from its room for garbage.

**Test:** `FullNode.LargeWriteIsRefusedIfTheMirrorBecameFullWhileTheVolumeWasIdle`.
