# An earlier pause of a move's destination stalls a writer

**Found by:** a fault test of moves, with a pause and a later loss of TCP packets. It was a regression of the [peer links](../../decisions/peer-links.md), and in no release.

**Symptom:** A destination was paused for 12 s. When it later lost its TCP packets while UDP passed, one write took 23 s, although both copies were healthy.

**Cause:** While echoes arrive, a seed stream tolerates twice the link's longest recent silence. Every silence that ended counted, so an outage was taken for a full link.

**Fix:** The liveness watch records whether the peer has answered nothing for 1 s, and such a silence is omitted. That alone misses an earlier loss of TCP, in which echoes arrive,
and a pause that no stream has watched. So a silence also raises the measure by at most 1 s: a full link repeats its silences, and an outage is a single one.
That limit alone would let a node that keeps pausing add 2 s with each pause.

**Cost:** A link that suddenly has long silences breaks its streams for a few more deliveries. Each outage of those two kinds still adds up to 2 s to the stall limit, for 2 minutes.

**Test:** Both tests of `EarlierOutageOfDestination` fail without the fix, with a write of 23 s. The first version of the second one injected two consecutive silences by mistake,
and its write took 4.9 s, as two steps allow.
