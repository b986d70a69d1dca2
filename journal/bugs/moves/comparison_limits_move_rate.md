# The comparison of moved data limited a move's rate

**Status:** fixed.

**Found by:** model-run testing of the store's fixes.

**Symptom:** A move of 1 GiB took 1.7 to 2.7 times as long as its transfer, on a loaded machine. No release had it.

**Cause:** The comparison of k11.md ran one step of 2 MiB at a time.

**Fix:** Up to eight steps run at once.

**Cost:** That move still takes 1.3 to 1.4 times as long as its transfer.

**Test:** `MovedData.ConcurrentComparisonsFindADifferenceInALaterChunk` checks the result, not the rate.
