# Every call to a node on a slow link waited behind its merge

**Status:** fixed.

**Found by:** the simulator's test of a slow host, after [merges had got 512 KiB of the pull window](merge_starves_behind_full_source.md).

**Symptom:** At 50 KiB/s, those bytes were a queue of 10 s, and calls timed out.

**Cause:** The reserved bytes did not depend on the link. The mean rate cannot bound them, since tenants who fill the source's link make it as low.

**Fix:** They are at most four times the most bytes that have recently arrived within 125 ms. Replies to simultaneous requests leave a tenants' queue together, so there the bound quadruples in each
round trip. On a slow link it stays at about half a second.

**Cost:** A merge behind tenants needs about four round trips to reach its 512 KiB.

**Tests:** `PullWindowTest.ReservedBytesDoNotDelayCallsOnASlowLink`. `.ReservedBytesKeepAShareOfASourceLinkThatTenantsFill` and `SilentHosts.FailNoWriteWithARetryTimeout` are unchanged.
