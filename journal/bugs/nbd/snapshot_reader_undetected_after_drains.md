# A snapshot was deleted under an idle reader after three quick drains

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** A volume's three nodes were drained and erased within a few seconds. `snapshot delete` then succeeded under an idle NBD
reader, whose next read failed.

**Cause:** A client learned of new members only from the replies to its lease renewals, every 2 s. Once all members that it knew were gone,
it renewed at them for ever. The check also asked only the nodes whose answers had preceded the end of its search.

**Fix:** Members [push each generation](../../decisions/open-leases.md) to the holders of leases. A client whose lease fails at both copies searches for
the volume. The check also asks the former members in the volume's history, where a frozen client still has its lease.

**Failed attempts:** None.

**Cost:** A check waits 2.5 s if a former member is unresponsive.

**Test:** `LeaseTest` in `client_test`: `IdleClientFollowsThreeQuickDrains`, `IdleClientThatMissedEveryMoveSearchesForTheNewMembers` and
`FrozenClientCountsAtTheFormerMembers`.
