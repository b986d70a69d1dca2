# Puts answered 507 after a restore

**Status:** fixed.

**Found by:** model-run testing of the operator's tools. No release had the bug.

**Symptom:** A bucket grew to 200 data shards, got a second snapshot, and was restored to its first. Puts then failed with "Every shard of
the bucket is full", on nearly empty nodes.

**Cause:** A data shard counts what its snapshots hold, but the restore makes the root take it for empty. A put learned of one full shard
per attempt, and failed after 32.

**Fix:** After 32 full shards a put overfills one, as it does after a slow growth. Each such put teaches the root 32 shards.

**Cost:** After such a restore, one put per 32 full shards is slow and overfills a shard.

**Test:** `PutsSucceedAfterARestoreToBeforeManyFullShards` in `tests/unit/bucket/snapshot_space_test.cpp`.
