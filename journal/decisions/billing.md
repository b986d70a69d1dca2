# Counting each request once

## Problem

Owners count usage ([tenants.md](tenants.md)), but they see commands, not requests. Three scripts showed wrong bills. A test that compares the counters with
the clients' own counts, operation by operation, then found that every protocol was wrong somewhere:

| operation | billed | sent or received |
|---|---|---|
| A disk's write after another client attached | 2 requests, twice the bytes | 1 request |
| A disk's request across two shards; a trim of 600 MiB | 2; 3 requests | 1 |
| A read of 3 MiB from an offloaded file with small local ranges | 3,272,704 bytes | 3,145,728 |
| A read of a file of up to 4 KiB | 0 bytes | Its size |
| A write that gets EDQUOT, a put that gets BadDigest | Its bytes | Refused |
| A 304 or a 412 | Up to 1 MiB | 0 bytes |
| A part, a completion, an abort, a change of tags, a copy | 2 or 3 requests | 1 |
| A page of a listing, a batch deletion | A request per range | 1 |

## Options

| option | outcome |
|---|---|
| The gateway counts, and reports to a node | Rejected by reading: a gateway's crash loses the counts, and mounts run with a tenant's credential |
| A get reads the attributes first, and the data only if its conditions hold | Rejected: a further round trip for every conditional get |
| The gateway marks each command, and the owner evaluates a get's conditions | Built. `RequestBill` lets the first billed command of a request count it, so no handler needs to know how many it sends |
| Chunks count when they arrive | The former rule. A refused put was billed, and so was a chunk that was redirected or sent again under a new id |
| The publication states the bytes of its chunks | Built. It states only those whose results confirm the omission, since an owner of 0.5 has already counted them |

Only an operator's credential is trusted with a bucket's marks. A hypervisor has a tenant's credential, so a disk's owner accepts `is_continued` only on a
command that ends at its shard's end, or is a trim of the greatest length. A tenant's own client can thus omit only the requests for a shard's last bytes.

A listing was billed with the size of the owners' replies, which grows with the number of ranges and which no client can check. It now counts its names and
ETags: 5,700 instead of 8,567 bytes for 150 keys.

## Writes in flight at a failover

The successor answers a resent write from its log, as a repetition, and the former owner never saw the commit. An earlier attempt concluded that this needs the
fact "was counted" in the log. That was wrong: the former owner learns the successor's start sequence, which says exactly which of its mutations were kept.

| option | outcome |
|---|---|
| The successor counts the repetitions in its inherited tail | Rejected: the former owner can have committed and counted some of those without telling the mirror |
| The owner counts when it logs | Rejected: a frozen owner that wakes logs the writes in its socket, which the successor has executed again |
| The owner notes the usage when it logs, and counts it at the commit, or when it installs a generation that keeps the sequence | Built. It needs no field, and also counts a write whose connection closed before the commit |

## Cost

No round trip is added, and a 304 no longer moves the first chunk from the owner. Each billed write adds an entry to a vector until its commit. An owner decodes
the result of each billed read of a tree or a bucket once more. The wire has appended fields, which 0.5 ignores.

## What remains

A get or a copy that ends early counts what the gateway had read ahead. So does a get whose object is replaced while its first reply is over a second late. A
read whose reply is lost is served and counted again. A crashed owner's writes in flight are lost with its last 5 s.
