# Returning roles to a host that is short of CPU time

## Problem

With [4,000 nodes](full-size-run.md), a volume that had just returned to a busy host waited for up to 9 s. With [800](saturated-hosts.md), a drain waited for over five minutes behind the returns to one host.

The simulator shows both. In `starved_host_test.cpp`, one of 12 nodes loses power, its 40 copies fail over, and it restarts with a cost for each message. Every volume is read every 1.5 s. The calls
by method showed three loops, none of which a slow node could brake:

| loop | rate |
|---|---|
| Each displaced volume polled its owner every 0.5 s during the hold-down, and repeated a poll that had timed out | Per volume |
| A catch-up left its window at the first timeout of 2 s, and was then repeated with that timeout | Per volume. With the polls, 30 calls a second on a node that could handle 25, for good |
| A return counted as running for at most 1 s, in a window of 16 | 16 returns a second, however long each took |

The check for a saturated host did not help: it needs two samples after a restart, and it gives up after 45 s.

## Options

| option | judgement |
|---|---|
| Postpone a return for as long as the host is saturated | Not built. A rack at peak load would be backfilled as a whole |
| Measure the queue of new connections | Not built. Each of a host's 20 nodes accepts only 150, so the queue is in the host's network stack, where a round trip sees it too |
| A catch-up doubles its timeout, up to 32 s | Chosen. A late reply then counts |
| A round trip to the owner of at most 250 ms, before a return's start and before its handoff | Chosen. It measures what the clients will get |
| One small window per node for those calls and the returns | Chosen, with 4 |
| The drain aborts a return | Not built. The node would start the next one at once |
| The drain ends the displacement, and with it the return, once both copies are complete | Chosen. Before that, the return still saves a backfill, which starts beside it after 60 s |

A return also no longer replaces a drain's move once the mirror is complete.

## Results

The longest read in two minutes, on the virtual clock, with one seed:

| design | 5 ms per message | 10 ms | `DrainOutages`: time; bytes per byte |
|---|---|---|---|
| Before | 10.9 s | 91 s | 58 s; 1.05 |
| The timeouts and the round trips, with a window for the calls only | 2.1 s | 6.6 s | |
| The timeouts and a shared window of 2, with no limit on the round trip | 0.6 s | 13.7 s | 73 s; 1.105 |
| The same with 1 s; 400 ms; 250 ms | 0.5 s each | 8.6; 3.4; 3.2 s | The same |
| 250 ms, and a window of 3; 4; 6; 16 | 0.7; 1.2; 1.8; 2.8 s | 4.4; 3.2; 3.9; 2.9 s | 70; 59; 58; 57 s, and 1.09; 1.04; 1.06; 1.05 |

So the window protects a host that is a little short, and the round trip one that is very short. A window of 2 was the first choice, and failed `DrainOutages`: on links of 200 KiB/s, the returns then came after
the backfills had begun. With 20 ms per message, the old node took no role back even after its CPU had recovered. The new one has all of them within 20 s of that, but its volumes waited up to 5 s before.

A drain behind a return on a slow link took 147 s, and now takes under 30 s (`StarvedReturn.DoesNotDelayADrain`).

The cost: behind a link that keeps every round trip above 250 ms, a node takes no role back. Its volumes are backfilled after 60 s, and the displacements end after 15 minutes.

On 100 hosts, a third of which had lost over a quarter of their CPUs to the hypervisor, 1,500 returns to two formerly slow hosts took over 8 minutes. A rack's loss there had no error, but 66 requests exceeded 3 s, and the longest
took 16.8 s. Whether those followed returns was not traced, so only the simulator shows the gain.
