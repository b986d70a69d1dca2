# Commands reported a refusal after a partial effect

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** A deletion of two volumes, a move of a sharded disk and a creation that renamed a bucket gave exit status 3
or HTTP 409 after they had changed something.

**Cause:** Each returned one step's error unchanged.

**Fix:** `make_partial_failure` converts such an error to `unknown`. Deletions of volumes, snapshots and rootless
shards, moves, creations, imports, takeovers and `accept-loss` use it. A deletion's JSON error lists what it deleted. A
creation tries its placement before it renames a bucket. A request across shards reports any part's unknown outcome
first.

**Cost:** None.

**Test:** `tests/integration/test_partial_effects.py`.
