# One msync was applied twice

**Status:** fixed.

**Found by:** model-run checking of client histories under faults.

**Symptom:** After a partition, a writeback ran again, over another mount's later write.

**Cause:** The mount repeated a write whose outcome was unknown under a new request id.

**Fix:** Writebacks use `IoCall::awaits_outcome`. Only a refusal is repeated under a new id.

**Cost:** None.

**Test:** `tests/fault/test_file_partitions.py`: `test_writeback_whose_reply_is_lost_runs_once`.
