# Tenants' tokens and repeated creations in the HTTP API

## Problem

A portal could not manage keys, exports or attachments, every token covered the fleet, and a caller that lost the reply to a creation
could not tell its own volume from another order's with the same name. Orchestrators store nothing, and any of them may get the retry.

## Confining a token

The tenant is part of the token's text and of its MAC, so nothing is stored.

| option | outcome |
|---|---|
| Look the volume up, compare its tenant, then run the existing operation by name | Rejected. Between the two lookups the name can pass to another tenant's volume, and a tenant can repeat a request until it does |
| A transport that decodes every request and checks its target | Rejected. It must know every message, and shards have ids of their own |
| Authorize once, and bind the operation to that id; operations that take a client get one for which other tenants' volumes are absent | Built |

A route is closed to tenants unless its entry says otherwise, and the test takes its list of operations from the OpenAPI description, so
a new route is covered without an edit.

Three paths reached another tenant without naming its volume, and were found by reading the code:

- Creating a disk renames a tenant's bucket of the same name (R25). A tenant's creation now fails with `exists` instead.
- Keys resolve a bucket by its S3 name, so the keys of the disk `x` would have been those of the bucket that it had displaced.
- An attachment reset of an absent name frees the reservation that a deleted disk has left.

## Recognizing a repetition

| option | outcome |
|---|---|
| A table of idempotency keys | Needs replicated state and an expiry, and a crash between the creation and the entry brings the problem back |
| Compare the existing volume with the request | Two orders for the same name and size both succeed, and share a disk |
| Derive the whole id from the key | An id must never be reused, but a cancelled claim or a deletion followed by a retry would. A snapshot's id selects the base of an incremental import, so reuse corrupts a backup |
| A new field of the configuration | Undecodable for 0.4, so unusable during an upgrade |
| 31 bits of the id come from the key and the body, and the rest is random | Built. No format changes. A foreign volume passes for a repetition once in 2^31 name conflicts, and never across tenants |

An S3 key has no name that could conflict, so its whole id is derived, and a repetition stores the same key again. The state of a key only
advances, so that cannot undo a revocation.

The first version lost the tag where the creator copies the root's specification field by field, which the test showed at once.
