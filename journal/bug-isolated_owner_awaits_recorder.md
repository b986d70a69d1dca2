# An owner that reaches only its witness waits for ever

**Status:** open.

**Found by:** model-run testing of the core.

**Symptom:** I/O hangs without a failover, although the mirror and the witness are healthy.

**Cause:** The owner waits for a recorder (src/node/recorder.cpp), and reaches none.

**Test:** None yet.
