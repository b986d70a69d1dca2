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
