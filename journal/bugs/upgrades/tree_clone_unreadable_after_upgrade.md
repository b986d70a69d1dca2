# The upgrade of a data shard's owner made a clone unreadable

**Status:** fixed.

**Found by:** model-run testing of the rolling upgrade from 0.5.0.

**Symptom:** A clone that was made during the upgrade served reads until the last node was upgraded, and none afterwards.

**Cause:** An owner of 0.5 reported no inherited blobs, so the first sweep adopted none. Its upgraded successor found the source's holder key, and the root never asked again.

**Fix:** As for [the root's owner](tree_clone_unreadable_during_upgrade.md): no shard has that key while a node of 0.5 can own one.

**Cost:** None further.

**Test:** `ShardedTree.CloneIsReadableWithoutASweepWhileANodeHasThePreviousLevel`, and with 0.5.0 `test_clones_are_readable_before_and_after_the_last_upgrade`.
