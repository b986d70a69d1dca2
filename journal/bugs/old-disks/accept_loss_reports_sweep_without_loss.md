# `accept-loss` on a healthy sharded bucket printed only "Freed 0"

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** The command seemed to have accepted a loss and deleted data, although the bucket had no loss.

**Cause:** It finishes the sweep of an interrupted command whether or not a loss is left, and reported only that sweep.

**Fix:** It says that no loss is left, and mentions the sweep only if that has freed a blob. The exit status and the JSON are unchanged.

**Cost:** None.

**Test:** The repeated `accept-loss` in `tests/fault/test_bucket_shards.py`.
