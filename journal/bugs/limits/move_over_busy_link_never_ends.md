# A move over a saturated link never ends

**Found by:** a test of the fleet at its limits, with throttled links that tenants keep full.

**Symptom:** The move of a written volume of 1 MiB alternated between `seeding` and `ready` for as long as the load lasted. Drains of 800 volumes stayed at 799 and 795.

**Cause:** A seed stream broke when a forwarded write had no reply for 750 ms, which on such a link is every write. The handoff needs a live stream.
The transfer also got about 2% of the link: it counted the tenants' bytes per 100 ms, and a request of 256 KiB arrives in only one of several such intervals.

**Fix:** The stream measures the progress of [the peer's link](../../decisions/peer-links.md), and breaks only if the destination is silent or its disk stalls.
The handoff's timeouts grow with the link's delivery time. The tenants' bytes are averaged over 3 s.

**Cost:** The writers of a moving volume wait for the destination's full link, as they will after the move. A handoff there refuses I/O for some round trips of that link.

**Test:** `SaturatedLink.MoveOfAWrittenVolumeEnds` and `test_s2_on_links_that_tenants_keep_full` fail without the fix.
`MoveEndsWithoutDatagrams` and `FrozenDestinationStillReleasesTheWriters` guard the fix itself.
