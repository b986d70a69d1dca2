# A maintenance of more than a minute discards the scrub's position

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** After a maintenance of 65 s at 75% of a pass, a new pass began, and a damaged sector in the last quarter
stayed unrepaired. With a maintenance in each period, it was never read.

**Cause:** The scrub waited a minute for its current volume, skipped all later ones at once, and counted the pass as
finished.

**Fix:** The wait does not expire during a maintenance. The scrub also waits for a copy that it has not begun, if that
copy is recovering or displaced, and returns once to each unfinished volume before the pass ends.

**Cost:** A node in maintenance pauses its scrub. A copy that stays inactive delays a pass by 2 minutes.

**Test:** `InterruptedScrub` in `tests/unit/fleet/scrub_position_test.cpp`.
