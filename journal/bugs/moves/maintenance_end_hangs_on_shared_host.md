# `maintenance --end` never returned for a node on the owner's host

**Status:** fixed.

**Found by:** model-run testing of upgrades.

**Symptom:** The command waited indefinitely, and no orchestrator separated the members.

**Cause:** The node must not return beside the owner, and nothing ended its displacement.

**Fix:** The node ends its displacement, which starts the backfill. The command waits only for that backfill.

**Cost:** While the owner runs an earlier version, the backfill starts after the maintenance grace of 15 minutes, and
the members are separated after its upgrade.

**Test:** `DisplacedNodeOnSharedHost.IsReplacedIfTheOwnerIsOnItsHost`.
