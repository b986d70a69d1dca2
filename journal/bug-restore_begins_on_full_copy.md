# A restore begins on a node that is already full, and the disk then refuses reads

**Status:** open.

**Found by:** model-run testing of the core.

**Promise:** SNP-5, DSK-10; docs/snapshots.md#restore: without free space "the command fails with `no_space` and changes
nothing" (2ab8c92). Unlike k24, nothing fills up or fails after the restore has begun.

**Trigger:** Write 100 MiB, take a snapshot, overwrite them, and restore, while either
1. another program has filled a copy's file system (default), or
2. the mirror is down, and its incomplete substitute is on a node that tenants have filled (`--new-mirror`).

**Effect:** The command exits 1 ("a write of 2097210 bytes ... exceeds the 0 bytes that its copies can reclaim"). The disk,
which served reads just before, is STOPPED and refuses NBD handshakes. An orchestrator has no destination in these fleets.

**Cause:** `check_restore_space` (src/fleet/snapshots.cpp) compares only written minus freed bytes with `free_bytes`, and
`0 <= 0` passes. (1) It ignores `overwrite_bytes`, which is 0 on a full file system. (2) It credits `freed_bytes` to an
incomplete mirror, which lacks the replaced data and frees nothing.

**How often:** 3 of 3 for each trigger. **Control:** both restore with exit 0; so does a complete copy on a node that tenants filled.

**Test:** tests/known_bugs/scripts/restore_begins_on_full_copy.py, an expected failure.
