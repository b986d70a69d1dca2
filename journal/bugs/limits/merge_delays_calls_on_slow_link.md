# Every call to a node on a slow link waited behind its merge

**Status:** fixed.

**Found by:** the simulator's test of a slow host, after [merges had got 512 KiB of the pull window](merge_starves_behind_full_source.md).

**Symptom:** At 50 KiB/s, those bytes were a queue of 10 s, and calls timed out.

**Cause:** The reserved bytes did not depend on the link. The mean rate cannot bound them, since tenants who fill the source's link make it as low.

**Fix:** Replies to simultaneous requests leave a tenants' queue together, so the most bytes that arrive within a short interval show the link's rate. The reserved bytes occupy the link for 50 ms, or for as long as
other traffic does in a fragment's latency, up to 0.5 s. Beside tenants who fill the source's link, a merge keeps its 9.6% of it.

A first fix allowed 0.5 s always. It passed in the simulator, but a new connection needs many round trips. The longest `fhv node uncordon` of a merging node, on real processes behind 400 kbit/s with a buffer of 1 MB:

| 0.5.0 | 512 KiB | always 0.5 s | the fix |
|---|---|---|---|
| 1.0 s | It fails after 6.9 s | 6.0 s | 2.4 s |

**Cost:** A merge behind tenants needs several round trips to reach its 512 KiB. That merge took 49 to 55 s in all four.

**Tests:** `PullWindowTest.ReservedBytesDoNotDelayCallsOnASlowLink`. `.ReservedBytesKeepAShareOfASourceLinkThatTenantsFill` and `SilentHosts.FailNoWriteWithARetryTimeout` are unchanged.
