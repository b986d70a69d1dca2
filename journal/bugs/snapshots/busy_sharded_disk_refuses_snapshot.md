# A sharded disk with a slow shard failed every snapshot

**Status:** fixed.

**Found by:** model-run testing of the core.

**Symptom:** While one shard took over 2 s per commit and the disk was being written, `snapshot create` failed after 30 s
with `shard N resumed writes before every shard had cut`.

**Cause:** A shard held its writes for at most 2 s, which ended before the slow shard had committed its cut.

**Fix:** The hold is at least twice the duration of the round of commits that precedes each attempt, and doubles up to
20 s. An owner of 0.3.0 still holds for at most 5 s.

**Failed attempts:** None.

**Cost:** All writes of the disk wait for the slowest shard's cut, for up to 20 s instead of 2 s. A shard that takes
longer than that per commit still fails the snapshot.

**Test:** `DiskSnapshot.HoldOutlastsTheCommitLatencyOfAnotherShard`. The original script was not kept.
