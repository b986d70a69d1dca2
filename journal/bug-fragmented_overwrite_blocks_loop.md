# Overwriting fragmented content blocks the event loop

**Status:** open.

**Found by:** a review of the work per request.

**Symptom:** A tenant writes every other byte of a range separately, and then overwrites the range. Both copies' nodes
stall for 0.1 s per MiB, or 0.4 s if a snapshot keeps the range. Each MiB takes half a million writes to prepare, for
one stall.

**Cause:** `Store::apply` replaces all the extents that a write covers in one step, and a write has up to 32 MiB.

**Fix:** None. It needs writes that are deferred like punches, which every read, scan and checkpoint would
have to overlay, or an owner that extends small writes to whole sectors.

**Failed attempts:** a26d5a8 deferred such writes, which cut another disk's slowest read from 1.9 s to 15 ms. It was reverted for two
faults. Under a sanitizer, a checkpoint in its `Snapshots/ReferenceComparisonTest.AgreesWhileWritesAreDeferred/1` never ended. That was
an [older bug of the checkpointer](bug-idle_tick_drops_checkpoint_request.md), which is fixed. And
such writes overfilled a node by up to 89 MiB, since the free space omitted their bytes.

Two smaller changes were tried with the script:

- Sending the overwrite as 64 KiB writes, as a gateway could. The slowest read took 1.4 s if they were concurrent, and 64 ms if
  each waited for the last. That adds a commit's latency per 64 KiB to every large write, and a tenant can still send them
  concurrently itself.
- A minimum NBD block size of 512. libnbd then refuses unaligned writes, which [block.md](../docs/block.md) allows, and
  files need writes of single bytes anyway.

A punch before the write was ruled out from the code. In the same mutation, `DeferredPunches::prepare_write` completes it
in one step. As a mutation of its own, it would leave zeros after a crash.

**Cost:** None.

**Test:** `fragmented_overwrite_blocks_loop.py` in `tests/known_bugs`.
