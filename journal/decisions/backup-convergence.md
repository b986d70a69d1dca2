# A backup pass follows from the state of both sites

**Problem.** A pass repeated its last attempt, and visited only what the source still listed. So one failure could stop a volume's backups for good, and
revocations and lifecycle pauses were missed. The files in `journal/bugs/backup/` have the cases. The options were compared by reasoning, unless a row has numbers.

## A snapshot that was not sent

| option | outcome |
|---|---|
| Resend it, and drop it after certain errors (0.5) | Every error that is missing from the list stops the backups |
| Keep it until the standby has a later one | Safe, but each failing pass adds a snapshot, up to the catalog's limit |
| Delete it if the standby lacks it and no exporter has it open | A short export ends before its import commits. Another process then deletes the only snapshot that equals the standby |
| Keep the newest, or delete by age | The same race with three processes, or at the end of a long transfer |
| Only its creator sends it, and holds it open until the import ends. Delete it if it is closed and the standby, read afterwards, lacks it | Built. Three concurrent passes lost the shared snapshot in 1 of 20 runs on a loaded machine. By reading, the check preceded the creator's hold, and the deletion's own check then waited for that hold to end. I had assumed that it would refuse |
| The same, but another pass's snapshot must also be 30 s old | Built. A pass that was [frozen beyond its hold](../bugs/backup/frozen_pass_stops_backups.md) still committed a deleted snapshot |
| Keep the last few unsent snapshots | As many killed passes beside the frozen one bring the race back |
| Restore the standby to the base when its latest snapshot is unknown | Needs space, takes content from the standby before its successor has arrived, and does not help a first backup |
| The importer checks under its lock that the source still has the snapshot | The deleter can be the frozen one, between its check and its deletion |
| **The importer checks under its lock that the snapshot is the source's latest. A pass deletes earlier ones only once it has held that lock** | Chosen. It needs no hold and no clock |

A pass creates its snapshot before it takes the standby's lock or claim, and every other import reads the source after taking that. So either the pass finds the other
snapshot on the standby, or the other import finds the pass's snapshot and ends. Deletions go from the oldest on, and stop at the first that fails, so the later snapshot
outlasts each one that it has fenced. The costs: a lock lasts one round trip to the source and about 10 ms longer, and an unchanged volume with an unsent snapshot gets an empty increment.

## Which snapshots are a pass's own

The prefix of the name told that, and [a former standby's backups can have it](../bugs/backup/return_by_same_path_deletes_backups.md).

| option | outcome |
|---|---|
| Add the source cluster to the prefix | A rebuilt primary, and every upgrade, would orphan the standby's backups |
| Only snapshots with `is_backup_base` | Those that 0.5 created would stay for good |
| A mark on imported snapshots | Those that 0.5 imported lack it |
| **`is_backup_base`, or a cut above 1 and above the root's last restore** | Chosen. An import gives its snapshot one of those two numbers in every release. A base of 0.5 that precedes a restore stays until an operator deletes it |

## Lifecycle rules when the direction changes

After a return, the first forward pass finds equal content, a base from the other direction, paused rules at its source and running rules at its target. The
return's pass finds exactly that for an idle bucket, so no rule can tell the two apart.

| option | outcome |
|---|---|
| Pause the target | Safe, but the rules of each idle bucket at the primary would stay paused after a return |
| Pause the target and resume the source | The return would start the standby's rules, whose overdue deletions make it differ from the primary |
| **Pause the target, and record that its running rules were only interrupted. Resume those when the direction changes again** | Chosen. The pause of imported content still ends only with a client's write |

The record is the value `interrupted` of the setting `lifecyclePause`, which an import keeps. An owner of 0.5 overwrites it, which leaves the rules paused.

## Revoked keys of deleted buckets

They are entries `s3:ACCESS_KEY` among the revoked token names. A new list would be cleaner, but nodes of 0.5 would drop it while they acknowledge it. Recording
them at the bucket's deletion instead would miss a forced deletion of an unavailable bucket. Only buckets that have had a snapshot add entries.
