# A tenant's bucket with the name of the operator's next disk

## Problem

Buckets and disks share one name space, and tenants choose their buckets' names. `s3 mb s3://vm2-root` made the operator's
`volume create vm2-root` fail.

## Options

They were compared on paper; only the last was built.

| option | why not |
|---|---|
| Prefixes that the operator reserves | It helps only those who foresaw the names, and not against existing buckets. |
| A prefix on the volume of every bucket that S3 creates | Scripts that find a bucket in `fhv scan` by its name break, and old gateways do not see it. Existing buckets still block. |
| A name space for each kind | Every command, credential and metric that takes a name becomes ambiguous. A repeated `volume delete` would delete the bucket after the disk. |
| Rename the bucket's volume when the operator needs the name | Chosen. Nothing changes until there is a conflict, and volume names stay unique. |

## Details

Former members keep records under the first name for good. Nodes therefore index both names under one key, so that a query returns
the later generation too. The shards are renamed as well: a credential names volumes, and the disk's would have opened them.
A program of 0.2 takes any record that a query returns for the named volume, so the renamed bucket needs a feature level.

A lookup of a bucket that does not exist now asks the nodes twice.
