# A deletion misses a frozen reader after each member has restarted

**Status:** open.

**Symptom:** A gateway that has a snapshot open is frozen. The volume's three members restart one after the other, or are drained and
stopped. `fhv snapshot delete` then succeeds without `--force`. Release 0.4.0 does the same.

**Cause:** Leases are in memory, and a frozen client cannot register them again. Writers and mounts' sessions are stored in the volume,
so they are not affected.

**Fix:** None. It needs a durable record of each reader, which costs a write per open and outlasts a reader that has crashed.

**Test:** `restarts_forget_frozen_reader.py` in `tests/known_bugs`.
