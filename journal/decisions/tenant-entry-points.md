# Quotas and suspensions outside plain creations

Only creations and resizes opened a tenant's account. Imports, bucket clones, restores and snapshots did not: a tenant's own token stored 320 MiB
under a quota of 100 MiB with clones, and 208 MiB under 32 MiB with snapshots. Only the chosen options were built; the others were rejected by reading.

## What a snapshot counts

A quota must never fail a VM's write, so a snapshot has to be charged in advance with what it can come to hold.

| option | result |
|---|---|
| What snapshots hold now | It is 0 at the creation, and grows with writes that cannot be refused |
| The disk's allocated bytes, if it has a snapshot | Counts 48 MiB where a 16 MiB disk can reach 32, changes with every write, and charges the operator's backups |
| The allocated bytes at the request | Tight, but writes before the cut escape it, and deleting an older snapshot changes it |
| **The volume's size, per snapshot of a tenant's token** | Constant and safe, like the charge of a thin disk. It overstates snapshots that share their data |

A bucket's snapshot is charged its used bytes, since it has no size. The charge is in the catalog, so a deletion or `set-tenant` cannot leave it behind.
A list in the key volume would have saved the recount's one call per volume, but would need its own reconciliation, and a key volume before any quota.
A recount takes an unavailable volume's stored snapshot bytes instead of failing, so that one dead disk does not block a tenant's deletions.

## Who corrects overstated sizes

| option | result |
|---|---|
| Each orchestrator polls every key volume | Thousands of calls per pass, and nothing without an orchestrator |
| The key volume asks for a recount after a hold has expired | Misses a claim that outlasts the hold, a killed deletion, and a deleted snapshot |
| **A gateway recounts before it refuses a put, at most every 10 s per tenant** | Covers every cause, and costs nothing while no put is refused |

## Where imports are checked

The account needs the S3 layer, which the backup layer may not include. So an import calls an `ImportAdmission` twice: with the volume's properties before any
change, and with the bytes of its content before the commit. A locked bucket cannot report its usage. Measuring the tenant before the lock made
parallel increments fail, so a locked bucket counts with its base snapshot instead.
