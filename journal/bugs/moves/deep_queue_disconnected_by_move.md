# A live move disconnected an NBD client with a deep write queue

**Status:** fixed.

**Found by:** model-run testing of load.

**Symptom:** With 128 MiB of writes in flight over TCP, the gateway closed the connection after a handoff.

**Cause:** Each resent write confirms that its connection is open by reading ahead, and a full read-ahead buffer counted
as a close.

**Fix:** A confirmation waits while the connection's other requests drain that buffer, and fails only after 5 s without
progress.

**Cost:** None. A second handoff before the buffer has drained can still close the connection.

**Test:** `PeerWatch.FullReadAheadIsNoClose`.
