# An outage ended sessions with a short timeout

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** With `--session-timeout 2s`, a detach or failover took a responsive mount's locks.

**Cause:** The first renewal afterwards advanced the service clock by up to 3 s.

**Fix:** One step costs a session at most a third of its timeout. So that it still expires on time, every mount renews at the
rate of the tree's shortest timeout.

**Cost:** A short timeout on one mount makes all of the tree's mounts renew more often.

**Test:** `tests/unit/file/file_session_test.cpp`: `OutageEndsNoSessionWithAShortTimeout`.
