# An owner without outgoing connections was never failed over

**Status:** fixed.

**Found by:** model-run testing of moves and failovers.

**Symptom:** The volume served no I/O until an operator sent `failover`.

**Cause:** The mirror only probed the reported owner, which answered.

**Fix:** After a report, the mirror reads the owner's promise each second. Ten replies from a sealed owner, whose
ballots have not sealed the mirror, start a failover. The replies use the direction in question, so congestion alone
does not cause it. Likewise, an owner replaces a mirror that refuses the streams of ten generations. The replaced node
can regain its role.

**Cost:** Such a failover takes about 10 s more than that of an unresponsive node.

**Test:** `StalledFailover.OwnerThatCannotCallItsPeersIsReplaced` and `MirrorThatRejectsEveryStreamIsReplaced`.
