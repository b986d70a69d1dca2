# An idle tick dropped the request for a checkpoint

**Status:** fixed.

**Found by:** a sanitizer run of the test of [deferred writes](../limits/fragmented_overwrite_blocks_loop.md), which hung in
`take_checkpoint`. The bug does not depend on those writes, and 0.3.0 has the same code.

**Symptom:** A required checkpoint did not start until the store's next read or write. A stopping node has none, so it
would wait for its timeout of 5 s, and replay the log at the next start. The checkpoint that makes a snapshot's segments
collectable could be delayed likewise.

**Cause:** `require_checkpoint` sets `is_active_`. If a tick was due or ran before the checkpoint, and the log had not
grown since the previous one, `handle_tick` cleared the flag, and the checkpointer waited without a timer.

**Fix:** It does not wait while a checkpoint is required.

**Cost:** None.

**Test:** `DiskStoreTest.TakesACheckpointThatIsRequiredWhileAnIdleTickIsDue`.
