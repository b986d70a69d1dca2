# Deleting a volume that is backed up

## Problem

DeleteBucket refused a bucket with a snapshot, and `fhv backup run` always keeps one. So no tenant could delete a bucket, and no CSI driver a disk, once backups ran.

## Options

Only the last was built.

| option | verdict |
|---|---|
| DeleteBucket deletes all snapshots | A tenant's key could destroy an operator's snapshot, and at the standby every backup |
| A closed bucket stays until its snapshots are deleted | The name stays in use, or the volume needs another one. The backup needs a further state to finish the deletion |
| Ignore the names that start with `backup-` | An operator can choose such a name, and the standby's backups have them |
| The catalog records that `backup run` created the snapshot | Chosen. No stream carries the mark, so the standby's copies are ordinary snapshots |

A closed bucket never had a snapshot before, so nothing kept a restore from returning objects that the erasure then destroyed. A restore now refuses a closed bucket.
A disk or a tree stays while a client reads its base. A bucket does not, since it is closed for good before its erasure. A transfer in progress fails, and the standby rolls it back.

The exporter was such a reader at first. A fault campaign showed that its record stays if it dies while the owner restarts, after which no pass could delete that snapshot.
Forcing those deletions would also cut off a person who reads the snapshot. The backup's exporter now holds a lease without a record.

The standby keeps the deleted volume, so a new one with the same name is not backed up until an operator deletes that. Its lag raises the alert.
