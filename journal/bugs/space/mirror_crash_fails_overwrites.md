# After a mirror's crash, every overwrite failed if the other nodes were at their limit

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0. The fix of
[full_mirror_exhausts_overwrite_space](full_mirror_exhausts_overwrite_space.md) caused it.

**Symptom:** A full witness became the mirror, and 100 of 100 overwrites of 4 KiB failed with `ENOSPC`.

**Cause:** A mirror without the old data reported no room for overwrites.

**Fix:** It reports the node's room for garbage, less its tail and less a protected three quarters of that room on a
full node. The figure falls as such writes allocate, so all new mirrors of a node share one budget. The owner delays a
write that would exceed it together with the uncommitted ones.

**Cost:** The budget is an eightieth of the capacity. After that the mirror is full, and overwrites get `ENOSPC` until
the displaced node returns or space is freed.

**Test:** `FullNode.FullNewMirrorLendsAPartOfItsRoomForGarbage`.
