# Settings, and the authorization of strangers

## Problem

A policy must hold at every gateway once its request returns, and a plain get must not become slower. Gateways are stateless,
and do not know of each other.

## Options

Only the last was built.

| option | cost |
|---|---|
| Cache with a lifetime, and delay each change by that long | A round trip per bucket and lifetime, and a promise that rests on clocks |
| Evaluate policies on the owner | JSON, patterns and HTTP headers on the event loop that serves every other tenant |
| The gateway evaluates its cached copy, and each command states that copy's epoch | A get reads the range's state record. A refusal needs a read of the root first |

## Decisions

- The epoch must be **equal**, not merely as high. An accepted loss can remove the only setting, and a gateway would keep applying it.
  Equality also finds a range shard that lags, which the gateway then updates.
- Access keys do not change this epoch. A bucket without settings so has the default, and its gateways never read them. That also suits owners of release 0.4.
- A flag records that some object has a public ACL. Without it, a stranger's get is refused without a read that the tenant would pay for.
- CreateBucket writes its settings into the claim. A second step could fail, and the client's retry would get `BucketAlreadyOwnedByYou` for a bucket without its lock.
- A form does not state its file's size, because fields can follow the file. The blob is staged with an upper bound, and published shorter.
- Forms accept Signature Version 2, which is boto3's default for them.

## Wrong guesses

- "A version fixes the whole description of an object", on which the gateway's cache relies, ended with tags and ACLs. A revision is now part of the version.
- The read of the state record seemed negligible, but an uncached get of 512 bytes takes 7 to 11% more CPU, about 2.5 us, against a target of 5%.
  That read seemed the likely cause, but the owner's profile gives it 0.6 us, or 1% of a get. So the epoch was not moved into the access key's record or into memory.
  [request-cost.md](request-cost.md) has the rest.
