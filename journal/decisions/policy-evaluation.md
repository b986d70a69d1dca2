# What a bucket policy tests, and what that may cost

**Problem.** Five kinds of condition could be bypassed, since conditions read the raw request while the handlers read something else. One policy could also block a thread for 100 s.

## The values

| option | verdict |
|---|---|
| Correct each key's reading | Leaves every later key open to the same mistake |
| Parse all headers into one structure before the routing | Not built. It rewrites every handler, and most headers have no key |
| **Refuse ambiguous headers once, and record the router's conclusions** | Chosen. Every reader then sees one value. The payload hash and whether the request is a copy are fields, not headers |

A value that the operator cannot read meets a Deny, and no Allow.

## Statements that can never apply

Amazon S3 refuses a condition key that no action of the statement supplies. That alone accepts a Deny of `GetObject` and `DeleteObject` on a tag, which protects no object from deletion.
So a Deny is also refused if an action that it names lacks the key, or if it covers a put or a deletion under `s3:ExistingObjectTag`. An Allow with some actions that lack the key is accepted, since it
only grants less than its author may think. Only a Deny is checked against its resources, for the same reason.

## The cost

| option | verdict |
|---|---|
| A matcher in linear time | Not built. With `?` it needs convolutions or bit sets, and 2,000 evaluations of 20 KiB against a header of 2 KiB would still take seconds |
| A limit on the wildcards of a policy | Stored policies must still load, and one `*` suffices |
| A budget for each evaluation | A batch multiplies it by 2,000 |
| **A budget for each request** | Chosen: 32 million steps. Only the steps after a `*` and the bytes of the values count, since the policy's size bounds the rest |

A first version evaluated a batch with a denied key three times, and so denied one within the documented limit. It now takes two evaluations, and newer settings renew the budget.

Counting all steps would have denied a batch under a full policy of plain prefixes. The two tests of the budget, one of which uses it up, take 0.14 s together on a loaded machine.
