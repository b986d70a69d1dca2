# Two registrars with old disks can give a name twice

**Status:** fixed. Two whole machines that are reverted by under a second remain a [limit](../../../docs/reference/guarantees.md#two-lost-disks).

**Found by:** review of the name index.

**Symptom:** Two volumes have one name. With four hosts, that takes two rollbacks, one registrar that missed the creation
and one that is down. With 14 or more, it needs a name that only eight of 14 registrars stored, two of those rolled
back, and the other six and every node with a record of the volume unresponsive, all before the next rebuild.

**Cause:** Two quorums of eight share only two registrars.

**Fix:** A node reports that it has been [rolled back](../../decisions/old-disks.md) since its last rebuild. Queries and rebuilds, also those from a
scan, count only one such node.

**Failed attempts:** A quorum with restarted registrars was made to share three with every other. The name was still given twice,
because the creator then rebuilt the index from a scan. Making that rebuild wait for every node removed the bug, but four
hosts then refused every creation after a power loss that one did not survive, which is promised to work. No rule can separate
the two cases: the three nodes that answer have the same disks in both.

**Test:** `DiskChecksInFleet.TwoOldRegistrarsDoNotGiveANameTwice`.
