# The calls of a failover

## Problem

A rack's loss makes over a thousand volumes fail over within two seconds, so their calls delay every tenant. In the simulator's
first 8 s of such an outage, `keep_position` was 7,153 of 31,033 calls. On real processes it was as frequent as I/O: 238,945 calls against 234,870.

## Options

| option | result |
|---|---|
| A position goes to four of the nine keepers, in turn. A ballot asks the rest after 200 ms, and any failed request does so at once | Chosen. Any three refute an old disk. 3,761 calls instead of 7,153, and 1,190 calls a second instead of 1,423 before the drain |
| No second publication after a ballot that has published its vote | Chosen, and included in those figures |
| The first recorder is a keeper outside the members' racks | Chosen. One call on an open connection replaces two probes, two records and up to two connections. Not measured by itself |
| A failover among the same three members publishes no location hint | Chosen. Not measured by itself |
| Delay or batch `report_commit`, which is one call per sparse write | Not built. It would widen the window in which two old disks lose a write unnoticed |
| Share verdicts between nodes | Not built. In a large fleet, an idle volume's first request still waits 2.2 s for its own |

[drain-start-rate.md](drain-start-rate.md) has the resulting times.

## The calls of a move

A simulated drain of 750 idle volumes on 60 nodes made 35 calls per role change: 8.7 `exchange`, 7.7 `keep_position`, 2 `subscribe`, about 2 each of `scan`, `get_node` and `probe`,
and 3 for the data. Most of the first two are votes, announcements, the checks before a copy's release (R6) and the positions that refute a reverted disk (R28),
so each saving needs a proof. [move-calls.md](move-calls.md) has the later savings.
