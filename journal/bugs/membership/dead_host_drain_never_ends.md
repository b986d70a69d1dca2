# The drain of a dead host never ended in a small fleet with many audit events

**Status:** fixed.

**Found by:** the model-run check of recorded requests under faults, in a drain of a dead host beside that of a rack.

**Symptom:** With three hosts left and 600 audit events, the drain of one silent host took 25 s. Beside a second one, even a drained one, it exited 1 with
`has yet to copy its audit events and usage counters`, and so did each repetition.

**Cause:** Each node copies its entries in up to 256 batches. With fewer than three other nodes, `EntryWriter` also asked the dead ones, and waited 100 ms for each
in every batch. A repetition of the drain stores a new version of it, which starts the copying again.

**Fix:** Once a node has stored a batch, the writer does not wait for those whose last call failed. Their calls continue, so one that has returned gets the entries.
Skipping only drained nodes would have left the same wait for a dead host that is not drained yet.

**Cost:** None.

**Test:** `DrainedDuties.CopyingManyEntriesDoesNotWaitForSilentNodes`.
