# The move of a sharded disk had the wrong exit status

**Status:** fixed.

**Found by:** model-run testing of ownership.

**Symptom:** It exited 0 with a copy left on the source, or 3 after some shards had moved.

**Cause:** A shard with its other copy on the destination was swapped, and one shard's refusal became the command's.

**Fix:** The first case is refused before any shard moves, and the second exits 1. Without `--from`,
a swap stays valid, but never takes ownership from the destination.

**Cost:** Such a shard must be moved with `--shard` first.

**Test:** `tests/integration/test_partial_effects.py`.
