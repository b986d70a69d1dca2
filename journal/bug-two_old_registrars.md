# Two registrars with old disks can give a name twice

**Status:** open.

**Found by:** review of the name index.

**Symptom:** Two volumes have one name. With four hosts, that takes two rollbacks, one registrar that missed the creation
and one that is down. With 14 or more, it needs a name that only eight of 14 registrars stored, two of those rolled
back, and the other six and every node with a record of the volume unresponsive, all before the next rebuild.

**Cause:** Two quorums of eight share only two registrars.

**Fix:** None. docs/guarantees.md has always limited the promise to one old disk between rebuilds.

**Failed attempts:** `has_quorum` cannot tell a rollback from a restart. Any rule that refuses those eight answers therefore
also stops creation with six dead hosts and two restarts, which is promised to work. Only more registrars would raise the
limit.

**Cost:** None.

**Test:** `two_old_registrars.py` in `tests/known_bugs` shows it.
`NameIndex.RegistrarWithAnOldDiskDoesNotCompleteAMajority` covers the promised case.
