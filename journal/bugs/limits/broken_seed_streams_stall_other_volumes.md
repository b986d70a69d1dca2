# Broken seed streams stall other volumes

**Found by:** a test of the fleet at its limits, with throttled links that tenants keep full.

**Symptom:** During a move, writes of 4 KiB to another volume of the same two nodes took 16 to 30 s, and its generation could end.

**Cause:** A broken stream's requests stayed in the shared connection, and its successor started with an empty backlog. Each timeout added to the queue.

**Fix:** Streams send through [the peer's window](../../decisions/peer-links.md), which outlives them. What waits for it is dropped when the stream breaks. The other volume's longest write is now 3.1 s, beside 2.6 s for other tenants of that link.

**Cost:** See the decision.

**Test:** `SaturatedLink.MovesDoNotStallOtherVolumesOfTheSameNodes`, in which that write took 18 s before.
