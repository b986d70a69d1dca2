# The layer of a deleted snapshot reverted a merged key

**Status:** fixed.

**Found by:** `RandomCrashTest` with snapshots, in 6 of 689 runs of one seed.

**Symptom:** The store differed from the reference implementation: a snapshot kept the value of a key that `Store::merge` had
replaced at an equal stamp. Transfers and repairs merge an equal stamp only with an equal value, so no effect on a client is known.
The trim of a quarantined copy merges tombstones at equal stamps, and could leave a value allocated.

**Cause:** A deleted layer takes no further version, so the merged one went to the next layer. The deleted layer's version then
moved there too, and replaced it. Until then, a scan returned either, because it sorted only by key and stamp. Extents had
neither error.

**Fix:** Between equal stamps of a key, the newer layer wins, in `merge_key` and in `combine_keys`. The seed then passed 915 of 915 runs.

**Failed attempts:** None.

**Cost:** None measured. The added lookup per moved key reads an entry that the move already needed.

**Test:** `SnapshotTest.MergedKeyReplacesAnEqualStampInADeletedLayer`.
