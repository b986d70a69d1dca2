# A new copy with wrong data under valid checksums passed its comparison

**Status:** fixed.

**Found by:** a model-run review of the source and the journal.

**Symptom:** After a simulated fault changed a block of a seed, the move finished, the source was deleted, and reads returned
the wrong block.

**Cause:** The comparison read only the indexes (end-to-end-checks.md).

**Fix:** Both nodes now read their extent data, 2 MiB at a time, and compare a hash of it without the ranges that have
changed since or that the source has lost. A seed that differs fetches the range again, from the copy that it replaces last.
A backfilled mirror that differs from the owner is reported, and the superseded copy is kept. A node that takes its role back
reads only the stamps that it has received. Writes that arrive after their range was compared have only the checksums of the
transfer.

**Failed attempts:** Always comparing with the copy that leaves made the drain of a failing disk as slow as that disk: 283 s
instead of 1.3 s with 4 MiB of bad sectors, in model-run testing. A slow source now yields to the other copy
(`MovedData.ComparisonDoesNotWaitForASlowDiskOfTheCopyThatLeaves`). The seed then equals that one, even if the two differ.
Comparing one chunk at a time doubled the time of a move on a fast link, so up to eight now run at once
(`MovedData.ConcurrentComparisonsFindADifferenceInALaterChunk`).

**Cost:** A move reads its data once more on the source and on the destination, and so does a backfill before the superseded
copy is deleted. The handoff is later, and no longer. With all fixes of 0.4.0, the drain ratio rose from 1.17–1.22 to 1.45–1.50. `CompareIndexRequest` and
its reply have appended fields; with a source of version 0.3, only the indexes are compared.

**Test:** `MovedData.*UnderValidChecksums*`, `MovedData.SeedGetsTheDataOfTheCopyThatItReplacesIfTheOtherOneDiffers` and
`MovedData.ReturningNodeReadsOnlyTheDataThatItHasReceived`.
