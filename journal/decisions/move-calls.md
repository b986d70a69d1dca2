# The calls of a move

## Problem

A move cost about 36 calls and 7 ms of CPU time, and the target is half of that. A simulated drain of 224 roles on 60 nodes showed which calls
repeat another, and `move_calls_test.cpp` now counts them for one role change.

## What each change saves

The counts are per role change, on the virtual clock, so each is exact and independent of the others.

| change | owner moves | mirror moves | witness changes |
|---|---|---|---|
| Before, without the data and the keepers | 24 | 21 | 10 |
| A release request syncs by itself, so no exchange precedes it. A copy that is incomplete, silent or of 0.4 gets both | 2 | 2 | |
| The next owner informs its mirror and its witness. The former one does only if it has no answer within 100 ms | 2 | 1 | 1 |
| A move's id goes to the witness only if the mirror has not answered within 100 ms. A ballot spreads it from any two members | 1 | 1 | |
| The subscription that admits a move is not repeated at once | 1 | 1 | |
| The destination's handoff does not wait until the next owner serves | 1 | | |
| The reply that reserves a witness says that it is not cordoned, so no status is fetched | | | 1 |
| After | 17 | 16 | 8 |

A role change also costs the planner's request and four `keep_position` calls, and a move at least four calls for its data. So a move fell from
33 or 30 calls to 26 or 25. **That misses the target.**

The nodes' CPU time for a drain of 801 small copies and their witnesses, without tenants, was 7.3, 6.5 and 7.5 s before, and 5.5, 6.6 and 6.4 s after.
The runs alternated at a load average of 120 on 32 cores. That is about 8.9 and 7.7 ms per copy, and the ranges overlap.

## The floor

These 19 calls follow from the rules, and already exceed half:

| calls | for |
|---|---|
| 2 | The planner's request, and one subscription |
| 2 | The start of the stream, and the prepare (R4) |
| 4 | The split, pull, fetch and comparison of one chunk (R6) |
| 2 | The votes (R1). One would do, but its failure would then cost the tenant a timeout |
| 3 | The next generation for the mirror, the witness and the node that leaves |
| 2 | The releases (R6) |
| 4 | The keepers (R28) |

The profile is flat. The kernel has a third, of which `sendmsg` has 12%. The largest handlers are scans, installs and node statuses, with about 4.5% each, and the
threads that move the bytes have 16%.

## Not built

| option | reason |
|---|---|
| Publish positions to the keepers at most every 100 ms | Two reverted machines could revive a generation for that long. A node decides about ten generations a second in a drain, so it would save little |
| Request the handoff in the subscription that reports readiness | It saves one call. The reply to that subscription decides whether a slow disk postpones the handoff |
| Take the operator's limits from the first subscription | It saves half a call, since only an owner that is the source has them. The stream's start arrives before that reply, so the transfer would wait for a sync |
| Cache the mirror's list of drains, which the owner fetches before a role change | A list that is a second old could give a role to a node whose drain has just ended |
| Batch the calls of different volumes per peer | The transport already shares a `sendmsg` among the calls of one pass |

## Wrong guesses

- Keeper calls seemed the largest part, at 9 per role change. Over half of them replace the drained nodes as keepers, once per drain, and so do not grow with its volumes.
- Not waiting for the next owner first saved nothing. The verb's reply then overtook the announcement, and the destination asked for the successor. It now waits 20 ms for it.
