# How a client follows the owner

## Problem

The interruption target is 10 ms at p99, so a client cannot sleep and retry. It also has to find a volume with no
orchestrator, in a fleet of 1,000 nodes, when thousands are opened at once or a whole rack of cached members is gone.

## Decisions

**Long polls, shared per volume.** A refused request waits for a `LocateRequest` that the owner, or the move's
destination, answers at the moment it serves. The destination is polled on the data channel, which opens the connection
that the resend needs. Resending optimistically to a new owner was considered and dropped: it saves one round trip, but
wastes a large write on a throttled link when the owner is not serving yet. The unit test holds every write across three
handoffs under 10 ms of virtual time.

**No deadline for a slow owner.** A request that is unanswered for 400 ms triggers a report to the mirror and a poll of
the owner. While the owner answers as attached, the request waits, so a rate limit or a full link gives no error.

**Only late requests are abandoned.** The first draft ended every request to the old owner as soon as a successor was
known. In a healthy handoff the successor's poll can overtake the old owner's refusal, which would turn a definite
refusal into `unknown`. Now only requests that have waited 400 ms are ended. A freeze takes longer than that to detect
anyway.

**One sweep for all searches.** Asking nodes for one name at a time until a member answers takes about 250 requests per
volume at 1,000 nodes, so 2,000 volumes would take about 500,000 (estimated). Searches now join one cyclic sweep, and each
node gets all pending names in one `FindNamesRequest`. The unit test finds 2,000 volumes with at most 1,000 requests, 32
at a time. A tenant credential may not send that request and falls back to one per name.

## Since 0.5

The polls are [batched per node](stalled-clients.md), and a sweep is the fallback of [location hints](location-hints.md).
