# Volumes that fail over to a nearly full witness overfill it

**Status:** open. It is fixed for a node whose free bytes are below a twentieth of its capacity.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** 30 disks fail over to a witness of 500 MiB with 40 MiB free, and write 4 MiB each at once. Seven of them
hang, and overwrites of the node's own disk fail with `ENOSPC`. It was found with 8 MiB free.

**Cause:** A mirror offers all of its free bytes to every owner, and cannot refuse a write. The concurrent writes exceed
those and the room for garbage.

**Fix:** Partial. Below a twentieth of the capacity, the free bytes are divided among the new mirrors, like the lent
room in bug-new_mirrors_overfill_node.md.

**Failed attempts:** Dividing any amount was rejected before any code: a large object would be refused on a node with
ample space. A full fix needs owners to reserve space on the mirror before they log a write. That was not tried.

**Cost:** On such a node, a write above its volume's part fails with `ENOSPC` even if the others are idle.

**Test:** `NewMirrors.ConcurrentWritesShareTheLastFreeBytes` for the fixed case, and
`tests/known_bugs/scripts/failover_overfills_nearly_full_witness.py` for the open one.
