# Volumes that fail over to a full witness take all of its room for garbage

**Status:** open.

**Found by:** model-run testing of the core.

**Promise:** DSK-9 (a full node "only slows overwrites"), OWN-9; d43eef9 says that three quarters of that room stay for complete copies.

**Trigger:** Three nodes; tenants have filled n2 (`--capacity 1G`). The mirror of 40 disks crashes, so n2 substitutes. Each
disk then receives one 4 MiB overwrite at about the same time.

**Effect:** n2 takes 120 MiB instead of an eightieth (13 MiB). Every 4 KiB overwrite of n2's own, complete volume then fails with
`ENOSPC`, for as long as the mirror is down. Ten writes hang until the retry timeout. n2 reports those as a stalled log, so its
volumes run a `recovery` generation every 0.4 s (generation 50 after 20 s).

**Cause:** `get_overwrite_bytes` (src/node/mirror_role.cpp) offers the whole remaining room to each volume, less only that
volume's tail, and each owner trusts the report for 100 ms. The mirror can only delay a logged write (`Overflow::wait`), and
`WriteAdmission::get_usage` reports that delay as `sync_stall`.

**Scope:** The concurrent bytes must exceed 5% of the capacity, so this concerns small nodes. `CAPACITY=6G VOLUME_COUNT=200`
shows the `ENOSPC` without the hang. Release 0.3.0 behaves the same, so the fix is incomplete, and this is no regression.

**How often:** 4 of 4. **Control:** with the same writes 0.3 s apart, all overwrites of the resident volume succeed at generation 1.

**Test:** tests/known_bugs/scripts/new_mirrors_overfill_node.py, an expected failure.
