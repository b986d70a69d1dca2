# A drain waited for minutes while a host took its roles back

**Status:** fixed.

**Found by:** [drains on separate hosts](../../decisions/filling-the-links.md#packets-of-1500-bytes), and then a sweep in the simulator.

**Symptom:** A drain stayed at its last volumes with `0 blocked`. The sweep has 12 nodes and 240 volumes, whose drain takes 3 s. One node returns from a slow mark, a crash or a maintenance behind
a link of 100 KiB/s, with one of six faults, at one of three times. 28 of the 54 drains took over 30 s, and three had not ended after 400 s. Now the longest takes 28 s.

| cause | longest drain | fix |
|---|---|---|
| A return was recognized by its node's displacement. That can end before the owner has heard of the return, which then ran as an ordinary move | 149 s | The plan itself identifies a return. The owner refuses one without a displacement, and a drain aborts it |
| A drain ended a return only if its node answered and a member was draining | 65 s | It ends the return of every volume that it waits for and that has two complete copies |
| Placement preferred the same host for the drain's own move, for its outdated copy. That copy counted as copied, so the move looked finished and was never redirected | 207 s | The destination reports the age of such a move, and the limit of an overdue return applies to it |
| A node that failed after its maintenance counted as still in it | Over 400 s | Its returns show that the maintenance has ended |
| The bytes of returns counted as the drain's other work, during which no return is overdue | Not measured | They are omitted |
| Returns counted towards a node's 256 incoming moves, so it refused a drain's | Not measured | They do not count |

A return whose subscription fails now also pauses, since it cannot end and would keep one of the node's 16 running transfers.

On real processes, with 24 disks that return over 2 Mbit/s after a maintenance, a drain took 45 s and now takes 9 s. With that node frozen, it had not ended after 150 s, and now takes 10 s.

**Cost:** Seven alternating runs of `bench/drain` with 8 links of 100 Mbit/s, on a busy machine, took 1.10 to 1.21 times their limit before, and 1.09 to 1.16 after.
`MoveStatus` has a further field. A restarted move copies the whole volume, after waiting at least as long as that takes.

**Not fixed:** Why the returning host was unreachable on 100 hosts is not known. On [100 hosts](../../decisions/final-fleet-run.md), one drain ended beside 940 other moves.

**Owners of 0.5** refuse to end a displacement during any move, so the first fix left their copies in place for as long as the returning node was down. A tester of the upgrade found that. The planner now aborts
the return of an unreachable node after a refusal. The copies then move, but on real processes the command still reported them as blocked after 100 s, with that node as their witness. So does 0.5.0, after 170 s. That was not traced.

**Tests:** `StuckReturns.*` and `DisconnectedReturns.*`.
