# A deletion missed the snapshots that a new owner had not merged yet

**Status:** fixed.

**Found by:** model-run testing of the core.

**Symptom:** `volume delete` without `--force` deleted disks with snapshots while an outdated copy was becoming their owner.

**Cause:** That owner accepts `erase`, and looked for snapshots in its incomplete copy.

**Fix:** The command first needs the confirmation of an attached or detached owner, whose copy is complete
(restore_assumes_unreachable_is_unused.md).

**Cost:** Such a deletion fails until the merge has ended.

**Test:** `UsageTest.MergingOwnerIsNoEvidenceOfAbsentSnapshots`. It rejects the merge's pulls. With a slow link instead, the deletion's calls waited behind
[the merge's reserved bytes](../limits/merge_starves_behind_full_source.md) until the merge had ended.
