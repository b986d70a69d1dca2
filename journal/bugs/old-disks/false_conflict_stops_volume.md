# A volume stops for a conflict that does not exist

**Status:** open. It came with the rule that only an operator erases a history's writes.

**Found by:** model-run attacks on that rule, on real processes.

**Symptom:** The volume stops with `CONFLICT`, although no acknowledged write is missing. `fhv volume accept-loss` without `--keep` resumes it with the right data. With `--keep` and the returning node, it would erase the later writes.

| trigger | cause |
|---|---|
| A replaced copy returns after the others have crashed together 70 times, with writes in between. 36 times do not suffice | The history has dropped that copy's branch point, and `find_divergence` takes no evidence for a fork |
| An owner logs a write that is never acknowledged, all nodes crash, and it runs on an old disk and then on its own again | Nothing shows that the write was not acknowledged |

**Why it stays:** Before that rule both recovered by erasing the returning disk, which also erased the acknowledged writes of a real fork. No fix was attempted.

**Test:** `test_replaced_mirror_returns_after_many_joint_crashes` is an expected failure. The second trigger has none.
