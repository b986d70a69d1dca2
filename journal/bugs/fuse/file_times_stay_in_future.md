# Dates stayed in the future after a fast clock

**Status:** fixed.

**Found by:** model-run testing with a node whose wall clock was an hour fast during one write.

**Symptom:** For the next hour, each write advanced that file's modification time by 1 ns, so `rsync` skipped the changes. A bucket
likewise dated all its later objects in the future, for 16 times the length of the jump.

**Cause:** The modification time was a copy of the change time, which must increase because clients detect changes by it. A bucket
applied the lead of its latest date to every key.

**Fix:** A change time that is over 1 s ahead no longer sets the modification time. A bucket applies a lead over the
[volume's clock](../../decisions/volume-clock.md) only to order the versions of one key.

**Cost:** A modification time can go back, as on a local file system. The change time stays ahead, and so do the dates of a key that
was put with a date in the future.

**Test:** `ModifyTimeFollowsTheClockAfterThatWasFast` in `tests/unit/file/file_tree_test.cpp`, and
`JumpOfTheOwnersClockPostdatesNoLaterObjectOfAnotherKey` in `tests/unit/bucket/clock_test.cpp`.
