# An unwritten revival erased a disk that was 32 generations ahead

**Status:** fixed.

**Found by:** a model's reading of R46, and then a test of simulated nodes with 30 to 35 forgotten generations.

**Symptom:** With exactly 32, the members overtook and rebuilt the returning disk, although nothing had been written since the revival.

**Cause:** The forgotten history started within the revived branch's generations. The two differed in an entry, but had no common one before it. The fork's sequence was then 0, so every earlier write counted as the revived branch's.

**Fix:** In that case the branch points locate the fork, as they do when the histories do not overlap.

**Test:** `TrimmedHistory` in `tests/unit/node/forgotten_branch_test.cpp`.

The mutation `R19-other-branch-kept` survived its test on simulated nodes, also with the later writes moved to another sector.
`BranchPoints.CondemnACopyOfAForgottenBranchThatTheHistoryNoLongerShows` checks that rule directly.
