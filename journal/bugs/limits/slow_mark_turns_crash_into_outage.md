# After a slow mark, one crash stops I/O for minutes

**Found by:** a test of the fleet at its limits.

**Symptom:** 20 s after the mark of a slow mirror, the healthy owner crashed. The slow host became the owner, and served nothing until it had pulled all writes since the mark: over 60 s.

**Cause:** The new mirror postponed its backfill for 60 s because the marked node answered probes, although that node refuses its role. So did a cordoned or a full node.

**Fix:** A backfill waits only for a node whose probe says that it would accept a copy.

**Cost:** A mark or a cordon that ends within a minute now costs a copy of the node's data. A crash before the backfill has ended still needs the merge over the slow link.

**Test:** `Rebuild.StartsAtOnceAfterASlowMark`. Two tests used a cordon to delay a backfill, and keep their assertions:
`DisplacedNode.DisplacementOfACordonedNodeEndsWithTheBackfill` now has a slow link, and in `HostLoss.BackfillPausesForOneGracePeriodWhileTheDisplacedNodeAnswers` the return's subscriptions fail.
