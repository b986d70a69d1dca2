# Backups and clones of buckets

## Problem

A standby had the tenants' keys but none of their objects, and rclone lists every object on every run and loses version ids, dates and locks.
A stream must not depend on ranges or data shards, since the two clusters split at different times.

## Finding the changes

| option | verdict |
|---|---|
| Each range's changed rows, as for trees | Rows hold blob ids and locations. A slice gives every row a new stamp, so a split would resend half of a range. Not built |
| The union of all ranges' changed keys, each then read at both cuts | A key that moved and was then deleted has a tombstone only if the donor has trimmed it, or for ten minutes at the recipient. Not built |
| Stamps where one range had the key at both cuts, and a comparison of all rows elsewhere | Chosen. It needs nothing from slices, and the stream is in key order |

The unit is a version, identified by its key and its ordinal, and not a row. A put moves the previous version to another table, which as
rows would resend its bytes. The same comparison checks the standby against the base, so splits, reclamation and learned keys there do not count as writes.

## Writing

| option | verdict |
|---|---|
| S3's own commands | They issue version ids and dates, check quotas in an order that the source never had, and need leases. Not built |
| Rows built by the importer | A second implementation of totals, null versions and blobs. Not built |
| Import commands that share the handlers' functions | Chosen. An increment sends them under the restore's lock, and the restore is its rollback |

A full import runs the same commands in its own process, on a transaction that only collects writes for the claims. That keeps "it never appears" and
batches a megabyte per request. Ids derive from sequences, so the commands count from 1 and the bucket starts at 2^40. A clone is that import, fed by the exporter's reader.
Copying the shards between nodes would be faster, but a clone would have to undo slices in transit, allowances, keys and blob leases.

A first plan gave all objects of a batch one blob id, since the id of a small object only names its version. But a slice with a lost sector
turns that id into the key of a blob record. So a mutation stores at most one object above 1 KiB.

Requests overlap, so the changes of one key must commute. A new current version moves its predecessor to the other table, where that one's change finds it.

## Decisions

- **Settings and keys are those at the export**, not the snapshot's, and change in the mutation that commits. A rollback keeps settings, so they cannot be written earlier.
- **Locks.** Keeping a version that the source has removed would make the standby differ from every snapshot. Refusing without a way out would stop the backups for good after
  a legal hold was released and the version deleted within one interval. The import refuses, and `--bypass-governance` allows what a privileged client could do at the source.
- **Lifecycle rules pause** in an imported bucket, or the standby's gateways would expire objects and block the next increment. A flag in each range that its first write clears would never
  resume the old ranges of a log. A delay of some days would conflict with an unchanged source later. The pause is a setting, which the gateway removes at the first write.
- **Readers do not block an import**, unlike a disk's. S3 clients hold no state, and one health check would otherwise stop the backups.
- A policy names its bucket, and a gateway refuses every request if it cannot apply a setting. An import under another name therefore drops the policy.

## Speed

`bench/standby bucket --nodes 3`, on loopback and tmpfs, on 32 shared vCPUs. 1% of the objects were put again, spread over all keys.

| objects | load average | full export | increment | share | full import | increment |
|---|---|---|---|---|---|---|
| 100,000 of 8 KiB | 130 | 5.4, 5.5, 5.7 s | 75, 94, 100 ms | 1.7% | 2.1, 2.3, 2.4 s | 0.20, 0.21, 0.28 s |
| A million of 100 bytes | 307 | 3.7, 4.1, 4.2 s | 0.70, 0.74, 0.98 s | 17 to 26% | 2.6, 2.7, 2.8 s | 0.35, 0.42, 0.51 s |

The second misses the target of 5%. It was not profiled, but it runs the same scan of stamps as [a tree's](tree-backups.md).
