# Compliance locks against a forced deletion

## Problem

`volume delete --force` must not [destroy a locked version](../bugs/s3/compliance_lock_removed.md). A bucket can have millions of versions
in many ranges, its clients keep writing during the check, and the closing of a range cannot be undone.

## Options

Only the last was built.

| option | objection |
|---|---|
| Refuse every bucket with object lock | Operators would use the override for buckets whose locks have ended, and so always |
| The command lists the versions | A put between the listing and the deletion is lost |
| Each range stores the latest end of its compliance retentions | Data of 0.5 lacks it, and an owner of 0.5 drops it |
| **A search of the versions, and then that stored date** | Chosen |

## Design

`FindComplianceLock` searches a range in pages of 512 records, while the bucket serves. The stored date covers what arrives meanwhile.

- The owner of a whole bucket checks the date in the `erase` verb, again after it has stopped I/O.
- A split bucket begins a closing attempt, as DeleteBucket does, so no range takes a write. The command checks each range's date, and closes
  the root only if that attempt still lasts. The root's owner cancels an abandoned attempt.
- Without a search, as for a detached bucket or from a command of 0.5, the owner refuses a bucket that has object lock and versions.

## Commands of 0.5

Such a command [searches nothing](../bugs/s3/previous_command_deletes_locked_versions.md), so each node refuses the step that it cannot take back.

| step | the node refuses it if | rejected |
|---|---|---|
| The forced closing of a range | The range has object lock, a stored date or an accepted loss, and the sender does not state `kDecidedClosingAttempt` | Refusing every forced closing of 0.5, which would break its deletion of plain buckets during an upgrade |
| The erase of a lost root with range shards | The verb's check is `pending` | Letting the ranges refuse later: their orphans would then need the operator's override on record |
| The erase of a bucket's shard | The check is `pending`, and a scan finds no record of the root | A check of the shard's content: a data shard does not know which blobs are locked, and an orchestrator of 0.5 must still delete orphans |

A node of 0.5 enforces nothing, and no later release can change that. A command of 0.5 can also still close a range whose locks 0.5 stored, after the
root has first lost the setting and then been lost altogether. It then deletes nothing, but the range no longer serves.
