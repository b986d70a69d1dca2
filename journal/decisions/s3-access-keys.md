# Access keys without a central store

## Problem

A gateway must verify a signature, and learn of a revocation at once, with no database and no extra round trip. A tenant
key must work before the tenant has a bucket. The options below were compared on paper; only the last was built.

## Options

| option | why not |
|---|---|
| A key file in the cluster directory | It is a central store with copies that differ between gateways. |
| Keys in one volume, cached by gateways | Revocation waits for the cache, or every request pays a second round trip, and all buckets depend on one volume. |
| Self-validating keys with a deny list in each bucket | A tenant without buckets has nowhere to record a revocation, so a revoked key could create a bucket. Nothing lists the issued keys. |
| Lists on every node, as operator intent | A new node lacks them, and a revocation needs the whole fleet. |
| Derived secrets, an allow list in each bucket, a key volume per tenant | Built. |

## The race that shaped it

A bucket learns a tenant key on first use: the gateway checks the key volume, then adds the key to the bucket. A
revocation can run between those steps. So a revocation does not delete the entry: it writes `revoked` into every bucket
of the tenant, used or not, and a state never goes back. The gateway has opened the bucket before it checks the key
volume, and the revocation lists the buckets after it marks the key there, so one of them always sees the other.

The key volume is an ordinary bucket volume. Hiding it from `scan` was considered, and would have made a rack look empty
while it held one.

## Cost

The check is one lookup in the request's transaction. It was 9% of the owner's samples during cached gets, until the
store gained a cache of hot values.
