# A lifecycle pass skipped the keys that changed ranges

**Status:** fixed.

**Found by:** model-run testing of split buckets.

**Symptom:** 725 to 1,645 of 40,000 due objects remained until the next midnight.

**Cause:** The pass emptied a range, which merged into a neighbour whose pass had ended. A pass also skipped a slice in transit, which can be refused and return, and no gateway
learned of a split's new range before its hourly scan.

**Fix:** A slice states when its keys next need a pass, and the recipient's is due by then. The donor's next step names its recipients, to which the gateway then sends steps. A pass that ran beside a detached slice
is repeated once that is decided. Holding steps back during a transfer was rejected: a recipient that is down would stop the rules for all of the donor's keys.

**Cost:** A range repeats its whole pass for any such slice.

**Test:** The three tests of `SliceDuringPass`.
