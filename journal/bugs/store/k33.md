# Index damage beyond the parity ends the process

**Status:** a [documented limit](../../../docs/internals/formats.md#recovery).

**Found by:** a review of the documented limits.

**Symptom:** 20 consecutive blocks of an index table are overwritten on a mirror. The next put of an object in that
range ends the node with `terminating after a storage failure`, so its undamaged copies stop too.

**Cause:** The store cannot apply a logged mutation without its index entries, and has one index for all copies. It
salvages that index only at its start.

**Fix:** None. [store-format-2.md](../../decisions/store-format-2.md) has the reasons against a repair while running. The
next start keeps the readable entries, and the other copies supply the rest.

**Failed attempts:** Dropping a damaged copy also ends the process. Deferring the deletion of its entries to the next start
was built, and the process still ended at another read of the damaged table, which was not located. Continuing after
a failed application of a log record kept the process running through 1,600 puts. But the copy then counts that mutation as
applied over an inconsistent index, and a checkpoint releases the log record from which a start could repeat it.

**Cost:** None.

**Test:** `test_bucket_limits.py` in `tests/known_bugs`.
