# Overwriting fragmented content blocked the event loop

**Status:** fixed.

**Found by:** a review of the work per request.

**Symptom:** A tenant wrote every other byte of a range separately, and then overwrote the range. Both copies' nodes
stalled for 0.1 s per MiB, or 0.4 s if a snapshot kept the range.

**Cause:** `Store::apply` replaced all the extents that a write covered in one step, and a write has up to 32 MiB.

**Fix:** A write is deferred like a punch. At once, it replaces only one extent per 512 bytes, plus a share of 512 more. The rest
enters the index in the background, and its data stays pinned. Reads overlay it, scans store it first, and checkpoints list it, so
the write stays atomic. With 4 MiB and a snapshot, another disk's slowest read fell from 1.9 s to 15 ms.

**Failed attempts:** With every overwrite deferred, the randomized salvage test showed that a deferred write could outlive a lost
tombstone. A salvage now discards the deferred writes in its gap. Rewriting the range on the owner first was rejected unbuilt: it
would fill holes, and would not cover a returning copy.

**Cost:** That volume's next writes wait until the owner has finished. An earlier release refuses a checkpoint with a deferred write.

**Test:** `RequestWork.OverwriteOfAFragmentedRangeTakesManyPassesOfTheEventLoopAndDelaysTheNextWrite` and
`ReferenceComparisonTest.AgreesWhileWritesAreDeferred`.
