# The tail of a drain

## Problem

On [100 hosts](where-the-time-goes.md), 21% of a drain passed between the end of 90% of the destinations and that of the last. The moves were placed before any rate
was known, and [redirects](drain-balance.md) corrected little:

- A host above 45% of the typical rate counted as typical. The rates were averaged per node, and one that finished left its host's sum at once.
- Every abort was charged to a budget, even that of a queued move.
- A drain redirected no backfill, and waited 60 s for a return before the backfill began.
- The time left was the remaining bytes over the fleet's rate, which printed "3 s left" for 45 s.

## The model

`tests/unit/orchestrator/drain_model.cpp` drives the real planners and the rate meter over fluid links: 100 hosts of six nodes, 4,700 log-normal copies with a mean of 6.5 MB, and
45 s at the limit. Hosts differ by up to 15%, and vary by 15% over time. Each move pulls from both copies, the flows share links in proportional fairness, and a node runs its two largest
moves. It has no tenants, CPUs or packets, so it compares planners and predicts no real time.

Cells are the time over the receivers' limit, and the tail in percent: means of four seeds that no tuning used. "Receiving" hosts are slow in that direction only.

| design | no slow host | three receiving at 1/3 | at 1/10 | at 1/10 from second 30 | three at 1/3 both ways | at 1/10 | rates within 35% |
|---|---|---|---|---|---|---|---|
| No redirects | 1.27; 7 | 3.22; 64 | 10.45; 89 | 4.78; 75 | 3.22; 59 | 10.45; 86 | 1.69; 14 |
| The earlier redirects | 1.22; 3 | 1.29; 9 | 1.25; 8 | 1.40; 14 | 1.81; 11 | 2.62; 10 | 1.51; 6 |
| **Chosen** | 1.19; 4 | 1.16; 3 | 1.15; 3 | 1.39; 17 | 1.48; 9 | 1.71; 11 | 1.41; 6 |
| Holding moves back beyond 10 s of a host's link, without redirects | 1.17; 2 | 1.16; 2 | 3.07; 63 | 3.20; 64 | 1.42; 5 | 3.07; 49 | 1.38; 3 |
| Holding back, with the chosen redirects | 1.17; 1 | 1.14; 1 | 1.13; 1 | 1.24; 7 | 1.47; 7 | 1.72; 11 | 1.38; 2 |
| Chosen, if the rack's links served the latest senders first | 1.10; 1 | 1.08; 1 | 1.07; 1 | 1.29; 16 | 1.12; 1 | 1.14; 1 | 1.31; 4 |
| With all moves running at once: the earlier redirects | 1.30; 4 | 1.42; 13 | 1.43; 14 | 1.40; 9 | 1.81; 15 | 2.15; 14 | 1.55; 6 |
| The same: chosen | 1.23; 7 | 1.18; 4 | 1.18; 4 | 1.28; 9 | 1.46; 8 | 1.71; 12 | 1.52; 12 |

With senders twice as fast, the chosen design takes 1.04. Over ten scenarios it discards 0.5% of the bytes instead of 2.1%, and its estimate of the end is off by 7.5% of the drain instead of 16%.
One scenario is worse: 300 volumes of 60 MB, whose largest ones set the time, take 2.83 instead of 2.67.

Holding back was built in the model only. It needs redirects as well, and with them it gains 0.02, or 0.15 for a host that slows down late, with a third of the aborts. It was not chosen, because a drain
would stop when its command is killed and no orchestrator runs.

## The design, and what each part gains

The first four rows are from three tuning seeds of an earlier version, with the part switched off or replaced. The others are from the simulator (`slow_destination_test.cpp`, `drain_timing_test.cpp`).

| part | without it | with it |
|---|---|---|
| A host's rate is measured as a whole, while it has bytes left. Its queued moves go to hosts that finish sooner, largest first and without a budget | 3.22 with three hosts receiving at 1/3 | 2.05 |
| A started move restarts if its host would be late even without its queued ones, and the new one is 1.3 times as fast | 2.05 | 1.16 |
| That restart counts the sources' backlogs and rates | 1.99 with hosts at 1/10 both ways; 1.56 with rates within 35% | 1.69; 1.39 |
| A host is late beyond a share of the remaining time, so noise moves little until the end | With 10%: 932 aborts without a slow host, for 1.17 | With 20%: 536, for 1.18. It is 25% |
| An incomplete mirror on a late host is replaced. Its backfill continues meanwhile | 136 s, with three backfills on a link of 1/20 | 10 s |
| A displacement ends once its return has taken 5 s more than the backfill would, and the other moves are ending | 58 s | 7 s |
| A move stays the planner's own after a failed abort | 34 s, if each first abort fails | 16 s |
| A brief outage discards nothing, and a host is not measured while it lacks a source | 1.14 and 1.23 bytes per byte in `DrainOutages` | 1.12 and 1.20 |
| A backfill that waits for a return is no load, and a restart must save three quarters of the time that it repeats | 1.12 and 1.20 | 1.06 and 1.07 |

Both actions on a volume with one complete copy are existing ones: the move of an incomplete mirror, and `end_displacement`. The former copies stay backfill sources (R6), so a wrong estimate costs only bytes.

## What failed

| attempt | result |
|---|---|
| A second rate per host, from when it last had many moves, for hosts that are idle | A livelock, with ratios of 16 to 67: an idle host looked fast, and slow once it had the move, which was still queued and so moved on for free. A queued move is now free only behind a running one |
| Capping the new host's rate at the typical one | The typical rate falls as the hosts run out of moves, so a host that slowed late kept its moves: 1.60 instead of 1.34 |
| A restart that must save only 0.3 of the repeated time | 0.03 better if all moves run at once, and 1.08 bytes per byte in `DrainOutages` |
| Sampling the rates in every pass | Backfills are polled once a second, so their hosts seemed idle, and eight healthy mirrors were replaced |
| Measuring hosts that have only small moves | With volumes of 32 KiB the rates were near 0, and arbitrary. A host now needs 256 KiB left |

The first version (7260cb47) passed every simulated test, because the simulated network did not count bulk bytes: no simulated drain had ever redirected a move. With the count, six tests of outages failed.
On 40 hosts that version had a tail of 2%, but printed up to 43 minutes left after a rack's outage. The backfills that it counted without polling them are the suspected cause, and no longer count.

## With the pull window of 98fc592a

The redirects and [that window](filling-the-links.md) passed their tests separately, and failed three together.

| failure | cause | change | result |
|---|---|---|---|
| `DrainOutages` sent 1.23 bytes per byte | The window's allowance of 20 kB is 100 ms of queue at 200 KiB/s. Each return took 1.2 s, so three of a node's 14 had not ended when their other copy froze. Their backfills made two hosts late, and the planner restarted those hosts' moves | The 20 kB count as at most 6 ms, which changes nothing while transfers get 27 Mbit/s | 1.06 and 1.06 |
| A drain waited 60 s for a slow node's return | A repair's reserved 64 KiB are 2.5 s of that link, so the node's statuses timed out, and each timeout restarted the return's delay | The delay starts with the first reply or with the return's move, and a missing status does not restart it | 21.5 s from the first reply; 88 s from the move, see below |
| The drain then moved a copy to that slow node | The node retained the data, and with one move there is no rate to compare | After an overdue return, the owner's volumes avoid the node for 60 s | 14 s |
| A destination's slow disk was not marked | In 8 of 18 runs, the planner had redirected all its moves, and the drain had ended, in 3 to 4.4 s. A mark needs 4 s of evidence. No such run handed a copy to the host | None. The test accepts a run without a mark only if the host got no handoff | |

Wrong guesses for the first: without restarts of started moves the ratio was still 1.13, and the drain 5 s longer. Without held moves it was 1.20, and without reserved bytes 1.19.

| bound in ms | 0 | 4 | 5 | **6** | 8 | 10 | 12 | 16 | 20 | 40 | none |
|---|---|---|---|---|---|---|---|---|---|---|---|
| bytes per byte of the worse parameter | 1.07 | 1.10 | 1.07 | 1.06 | 1.07 | 1.08 | 1.10 | 1.10 | 1.07 | 1.21 | 1.23 |

So any bound up to 20 ms removes the step, and the rest scatters with the schedule, up to the test's limit. 6 ms was chosen from this table, and costs the undisturbed drain on those links 1% (48.6 s instead of 47.9).
With 8 ms, and none of eight other values, one of five restarts in `BusyMove.StreamRestartsAsSoonAsAStalledDestinationAnswers` came after its 300 ms. That was not explained.

Reserved bytes still delay the replies of a node whose link needs seconds for them. Limiting them to 0.1 s of the measured rate gave 6.6 s in the second test. It was not chosen, because
that rate is also low where tenants fill the source's link, which is the case that they exist for.

## On one machine

`bench/drain --nodes 20 --racks 10 --nodes-per-link 1 --link-rate 40mbit --copies 500 --data-size 1500M --kinds block --no-aged`, with one link outside the rack slowed by a scratch patch, beside compilers. The same nodes
ran both commands alternately. No run had a violation. Cells are seconds, for a roofline of 17 to 18.6 s that ignores the slow link.

| slow link | the earlier command | the new one |
|---|---|---|
| None | 25.9, 26.3, 25.7 | 26.0, 24.9, 25.6 (7260cb47) |
| 1/3 | 29.8, 31.7, 28.2 | 26.9, 32.1, 30.4 (7260cb47) |
| 1/10 | 30.4, 33.2 | 31.7, 30.9 |
| 1/10, with nodes that keep late moves queued | 29.2 | 28.0 |

So these runs show no gain beyond their noise. In the one whose log was read, of 32.1 s, all moves but one had ended after 25 s. That one had 64 MB, and its staying copy was on the slow host.

## What stands in the way

| obstacle | measurement | what would remove it |
|---|---|---|
| A slow host also has to send its share, which no planner can move | In the model, the last 13 moves of two runs with three slow hosts all had a slow source | The rack's links could carry it all, as the first table shows. The model weighs them evenly; the real destinations weigh sources by latency, which was not compared |
| A host that slows down late has mostly copied moves | 1.39, with a tail of 17% | A move that keeps its bytes when its destination changes |
| Only the process that started a move redirects it | After an orchestrator has adopted a drain, the row "No redirects" applies | An election that lasts for the whole drain |
| A full scan precedes the first move, and two follow the last | 3 s on 100 hosts; unchanged | The last two could be one. A view with the archived records also has volumes of which only former members remain, which the checks for an erasure would have to skip |
