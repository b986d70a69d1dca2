# One reconciler for the drain command and the orchestrator

**Problem.** The drain's wall time is the headline figure, a drain must work with no orchestrator or with two, and the
control traffic shares throttled links with tenants.

## Who drives

If the command only stored the intent, a drain would need an orchestrator and start up to a poll interval late. So the
command runs the same reconciler in its own process. Planning is a pure function of the view, and sizes are rounded up
(to 256 KiB or 1/64), so two planners mostly send the same seed and the nodes refuse one. Ties between destinations are
broken by copy counts and a hash, not by allocated bytes, which every write changes. An orchestrator that sees a new
drain waits 500 ms and scans again, because a scan in the middle of the command's seeds gives a different plan.

## Noticing completion

Rescanning everything is simplest, but reads every record of every node. A long poll per move has the least latency,
but needs an outstanding call per volume and reports no progress. I built neither. Each pass asks only the destinations
about their moves, and asks the members about a volume only when that answer changes. The interval is 0.5 ms per pending
volume, between 20 and 200 ms. One full scan confirms the end.

The fixed cost, measured by draining a rack of empty volumes (100 nodes, 4,000 volumes, 1,200 to 1,256 roles in the
rack, data on tmpfs, load average about 95 on 32 cores): 0.41, 0.52 and 0.60 s. The scan and the plan alone, as
`--dry-run`, took 0.09, 0.18 and 0.26 s.

## Balance

Largest first, to the node with the fewest incoming bytes. The witness's rack is not avoided, since that would exclude
destinations; the handoff replaces the witness instead. The share to pull from each copy comes from coordinate descent
on the squared load of the senders. On the 100-node population of `drain_plan_test.cpp`, no destination is planned more
than 1.03 times the mean, and no sender more than 1.3 times it. Those are the test's bounds, not transfer times.

## What went wrong

- **The end of an outage caused the storm.** Repair waits longer while three or more members are silent (F29). In the
  simulation, a rack of three was frozen for 90 s and resumed one node at a time. The first return left two silent
  nodes, which counted as isolated failures past their grace period, and their volumes were failed over at once. A
  node's return now restarts the silence of the nodes that went silent with it.
- **A dead destination cost 5.8 s** before its moves were aborted, in a `bench/drain --fault kill-node` run with a 13 s
  roofline. Silence counted from the start of the failed probe, so the timeout had to exceed a probe's 2.5 s. It now
  counts from the failure, and the timeout is 1.5 s.
- **Rebalancing stopped short.** Moving each volume at most once guaranteed an end, but in a fleet that had doubled it
  left one node with 27 copies against a mean of 20, since some volumes need both copies moved. The limit is now one
  move per copy, in rounds.
