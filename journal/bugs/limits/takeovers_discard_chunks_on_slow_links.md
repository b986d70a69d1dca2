# On slow links, a move discarded the chunks of the source that it had itself slowed

**Status:** reduced.

**Found by:** `DrainOutages`, whose limit of 1.1 bytes per byte failed after unrelated changes of message sizes. With eight other seeds, it failed in 8 of 16 runs, at a mean of 1.095.

**Cause:** A source with a small weight held the chunk at the cursor for over a second, so the other one took it over. Both were limited by the receiver's link, and the fetched part was sent twice.

**Fix:** Once that chunk is 150 ms old and a later one has arrived, its source gets half of the job's weight. With 16 seeds, the mean is 1.067, and 3 of 32 runs exceed 1.1. The drain without outages takes 49.4 s instead of 50.0 s.

Dividing the weight anew when a source became idle changed nothing (1.073 against 1.072). The rest is redirected moves, 1 to 3%, and backfills that begin before a frozen node answers, 1 to 5%.

**Test:** `DrainOutages.CostAtMostTheirDurationAndCopyNoVolumeAgain`, unchanged.
