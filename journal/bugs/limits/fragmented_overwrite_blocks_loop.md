# Overwriting fragmented content blocked the event loop

**Status:** fixed.

**Found by:** a review of the work per request.

**Symptom:** A tenant wrote every other byte of a range separately, and then overwrote the range. Both copies' nodes
stalled for 0.1 s per MiB, or 0.4 s if a snapshot kept the range.

**Cause:** `Store::apply` replaced all the extents that a write covered in one step, and a write has up to 32 MiB.

**Fix:** A write is deferred like a punch. At once, it replaces only one extent per 512 bytes, plus a share of 512 more. The rest
enters the index in the background, and its data stays pinned. Reads overlay it, scans store it first, and checkpoints list it, so
the write stays atomic. This is in the store, so it covers disks, files, transfers and the extents that earlier releases stored. With
4 MiB and a snapshot, another disk's slowest read fell from 4.4 s to 33 ms, in one run each on a machine with a load of about 90.

**Failed attempts:** a26d5a8 was the same design, and was reverted for two faults. A checkpoint that never ended was an
[older bug of the checkpointer](../store/idle_tick_drops_checkpoint_request.md). And ten such writes overfilled a node by up to 89 MiB, since
the free space omitted their bytes. They now count as growth until they are in the index: of ten writes of 32 MiB with 101 MiB free, three
succeed. They do not reduce the room for overwrites.

- With every overwrite deferred, the randomized salvage test showed that a deferred write could outlive a lost tombstone. A salvage
  therefore discards the deferred writes in its gap.
- Sending the overwrite as 64 KiB writes, as a gateway could. The slowest read took 1.4 s if they were concurrent, and 64 ms if
  each waited for the last. That adds a commit's latency per 64 KiB to every large write, and a tenant can still send them
  concurrently itself.
- A minimum NBD block size of 512. libnbd then refuses unaligned writes, and files need writes of single bytes anyway.
- Bounding the extents of a 4 KiB block, by widening a small write to the block, was rejected unbuilt. The owner would have to read
  data and merge uncommitted writes into it. That fills holes behind a file's allocated size, and needs a pass over all existing data.
- A punch before the write was ruled out from the code. As a mutation of its own, it would leave zeros after a crash.

**Cost:** That volume's next writes wait until the owner has finished. Until then, the node's free space is too low by up to the write's
size. Release 0.4 refuses a checkpoint with a deferred write.

**Test:** `RequestWork.OverwriteOfAFragmentedRange*`, `RequestWork.DeferredWriteCountsAgainstTheFreeSpaceOnce` and
`ReferenceComparisonTest.AgreesWhileWritesAreDeferred`.
