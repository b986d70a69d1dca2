# A shard that is lost during a restore stops the whole disk permanently

**Status:** open.

**Found by:** model-run testing of the core.

**Promise:** DSK-6, SHD-2, SHD-5, SNP-5; docs/operations.md#lost-writes: "A shard whose copies are both retired resumes
empty" (73e9581). k24 says "until that is resolved"; here no command resolves it.

**Trigger:** Both copies of one shard other than the root die during `snapshot restore`. The operator runs
`node retire n2 n3 --powered-off` and `volume accept-loss disk`.

**Effect:** `accept-loss` prints "Resumed disk#1" and exits 0, but the disk refuses NBD handshakes, although the other shards
are intact. `status` says "STOPPED: a restore is blocked: the snapshot of volume 'disk#1' was deleted, or lost data". The restore
of another snapshot begins and blocks likewise, since the shard lacks every cut, and `snapshot create` is refused.

**Cause:** The emptied shard gets `BeginRestore` for a cut that it lacks, and fails with `not_found`. `end_orphaned_restore`
(src/node/snapshot_work.cpp) skips the missing cut only once the root's restore has ended, while the root waits for this shard.
The rollback of an incremental import should take the same path (not run).

**How often:** 3 of 3. **Control:** if the same nodes die after the restore, the disk serves after `accept-loss`.

**Test:** tests/known_bugs/scripts/lost_shard_blocks_restore_forever.py, an expected failure.
