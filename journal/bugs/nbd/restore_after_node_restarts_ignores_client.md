# Restarted nodes reported an open volume as unused

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** 0.3 s after both copies restarted, a restore or a deletion proceeded under a connected client.

**Cause:** Leases are in memory, and a node without one answered at once.

**Fix:** For the volumes that it loaded at its start, a node waits for a renewal until it has run for a lease's
duration.

**Cost:** Those commands wait up to 6 s after a member's restart.

**Test:** `UsageTest.RestartedMembersAwaitTheNextRenewal`.
