# Volumes that failed over to a full witness took all of its room for garbage

**Status:** fixed.

**Found by:** model-run testing of the core.

**Symptom:** A full node of 1 GiB became the mirror of 40 disks, which then wrote 4 MiB each at once. Overwrites of its
own volume failed with `ENOSPC`, and ten writes hung.

**Cause:** Each new mirror offered its owner all of the room that the node lends, and a mirror cannot refuse a write.

**Fix:** A node divides that room equally among its new mirrors. For its free bytes, see
failover_overfills_nearly_full_witness.md.

**Failed attempts:** None.

**Cost:** On a full node, a write above its volume's part fails with `ENOSPC` even if the others are idle. In this case
a part is about 320 KiB.

**Test:** `NewMirrors.ConcurrentWritesShareTheLentRoom`.
