# A quota over all buckets of a tenant

## Problem

A tenant's key creates buckets, and each got a fresh `--default-quota`, so nothing limited a tenant. Its buckets have different owners, and
no transaction spans two.

## Options

They were compared on paper, and only the last was built.

| option | cost |
|---|---|
| Gateways add up the buckets' usage periodically | A tenant exceeds the quota by whatever it writes in a period, through every gateway |
| Every put also writes to the tenant's key volume | Twice the replicated writes, one hot volume per tenant, and a leak at each crash between the two |
| Bucket quotas must add up to the tenant's | Exact, but a tenant cannot move space between its buckets through S3 |
| The key volume grants allowances, which each bucket enforces in its own transaction | Three further writes per grant; near the quota, a visit of every bucket |

A grant adds an eighth of the free quota, so one bucket that fills 10 TiB with 1 MiB objects needs about 100 grants.

## Crashes

An allowance is two totals that only grow: the key volume raises the granted bytes, and the bucket the returned ones. Each side keeps the
highest value that it has seen of the other's. A lost or repeated message therefore leaves the bucket with at most what the key volume has set
aside, and the next exchange repairs the difference. A deleted bucket's allowance ends when a gateway finds the quota short, so the deletion
itself needs no step.

A new bucket is subjected to the quota before it learns its first key. The command that sets a quota writes the key volume first and then visits
the buckets, so one of the two always sees the other, as with a revocation.

## A wrong guess

The first version only cut an allowance to the used bytes when the quota was lowered. A tenant above its quota could then delete and refill for
ever. A bucket whose allowance was collected now asks again before it grows.

## What remains

A refused put visits every bucket of the tenant, with a write to each that has something to return. Nothing limits the number of buckets.
