# A down range failed the keys of healthy ones

**Status:** fixed.

**Found by:** model-run testing of the clients.

**Symptom:** With one range down, a new gateway answered 503 for 10 of 21 healthy ranges during the whole outage. So did a gateway that had missed a split of the down range.

**Cause:** A router without the directory applied the root's hint to all lower keys. Only a range's refusal corrected a guess, and a range that is down sends none.

**Fix:** A router follows hints only once it has read the directory, and reads it again after any failure of a range. The first version read it only at the first refusal, which
made a split's pause longer than a move's (2.6 against 2.2 ms in `SplitInterruption`). It is now read as soon as the bucket has ranges.

**Cost:** Each thread reads a split bucket's directory once. A gateway that missed a split still [failed the requests](stale_route_fails_healthy_keys_for_retry_timeout.md) that it had already sent to the down range.

**Test:** `test_down_range_fails_no_key_of_another`.
