# A repeated `attachment reset` readmitted a fenced process

**Status:** fixed.

**Found by:** model-run testing of the gateways.

**Symptom:** After two resets and a restore, the guest wrote to the restored disk.

**Cause:** A reset removed every fenced record.

**Fix:** It keeps the latest 512 processes.

**Cost:** A fenced process must be restarted before it can write the disk again.

**Test:** `test_reset_permits_a_restore_and_fences_the_process` in `tests/integration/test_unclosed_writers.py`.
