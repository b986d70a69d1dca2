# Export names with an id

## Problem

An NBD reconnection states only the export name, so its handshake equals that of a new client. Release 0.4 inferred the difference
from process ids and addresses. One wrong answer and three needless refusals remained, each with two histories that send the same bytes:
[a reader in the next snapshot](../bugs/nbd/tcp_reader_reads_next_export.md), [a record that no close removes](../bugs/nbd/closed_writer_stays_recorded.md),
[an unplugged disk](../bugs/nbd/unplugged_disk_keeps_binding.md), and [a process that has not closed a deleted disk](../bugs/nbd/handshake_overtakes_close.md).

## Design

The client states the missing fact: `NAME/ID`. A snapshot already has an id. A disk's is its volume id plus the epoch of its latest
restore, so it needs no new stored state, and the disks of every release have one.

| question | answer | rejected |
|---|---|---|
| The separator | `/` | `#`: in `nbd://host/disk#ID` it starts the URI's fragment, which is no part of the export name |
| Whether a writer with an id is recorded | Yes, so that a deletion or a restore is still refused under an idle guest. The next connection of its address takes the record over. If that was another client, the command succeeds, and the guest's handshake fails | No record: after any gateway restart, nothing would protect an idle guest's disk |
| Whether a reader with an id is recorded | No. The record served only to reserve names | |
| Plain names | They keep every protection, and thus the three refusals | Dropping the records, which would weaken existing VM definitions |
| When a reused snapshot name needs the id | While a reader's record from before the deletion remains | Always: every nightly job over TCP would have to change, and each deleted name would stay stored. A list of snapshots in each record: that of an interrupted address would grow without limit |

## Cost

A disk's id changes with each restore, so a VM definition must be updated then. The plain name of a snapshot now needs a stored record
over TCP. The owner therefore accepts those records during a restore, and only an exhausted reserve refuses one.
