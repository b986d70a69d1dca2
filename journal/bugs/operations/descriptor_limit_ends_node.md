# A node whose descriptor limit was lowered exited

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** With a limit of 3 descriptors, the next new segment ended the node with `terminating after a storage
failure`.

**Cause:** The 16 reserved descriptors do not help if their numbers exceed the limit, or if another thread takes one as
it is released.

**Fix:** A worker thread then retries the open. The node counts as one with a hung disk meanwhile. It still exits after
a minute, since a restart is what frees descriptors, and at once if the event loop itself must open an index table for a
write.

**Cost:** A stop can wait for that minute.

**Test:** `test_node_waits_for_a_descriptor_when_its_reserved_ones_do_not_help`.
