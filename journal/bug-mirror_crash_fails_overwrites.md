# After a mirror's crash, every overwrite fails with ENOSPC if the other nodes are at their limit

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Regression:** it does not show at 53698ab. It is the cost of the fix of
`ownership/full_mirror_exhausts_overwrite_space` (d23e6d8).

**Promise:** OWN-9 (I/O resumes after one member crashes), DSK-9 (a full node only slows overwrites). The README's known
issue about a full witness has the same trigger, but describes a stall with writes in flight. Here, none is in flight,
and the error is final (NBD-6).

**Trigger:** Four nodes. The witness n2 and n3 refuse allocating writes. The mirror n1 of an idle, fully written disk
crashes. The guest then overwrites 100 blocks of 4 KiB. An empty fifth node avoids it, unless that node is cordoned.

**Expected:** The overwrites succeed, as at 53698ab, or get a refusal that `--retry-timeout` covers.

**Actual:** The full witness becomes the mirror, and 100 of 100 overwrites fail with ENOSPC.

**Cause:** `MirrorRole::make_reply` (src/node/mirror_role.cpp) reports `overwrite_bytes = 0` while the copy lacks the
old data.

**Repetitions:** 4 of 4 runs of `mirror_crash_fails_overwrites.py` at commit a82759c, and 0 of 2 at 53698ab. It needs
root and `fleet_harness.py`.

**Control:** With `--control`, the mirror keeps running: 2 of 2 runs passed.

**Suggested fix (untested):** Give such a mirror a small, bounded part of the overwrite space, or refuse with `busy`
while the displaced mirror can return. Otherwise extend the known issue.

**Fix:** None yet. Any room per write would bring back bug-full_mirror_exhausts_overwrite_space.md, so it needs a budget
per node.

**Test:** tests/known_bugs/scripts/mirror_crash_fails_overwrites.py, an expected failure.
