# The start and the end of a drain

## Problem

The headline drain lasts about 4 s, so each 100 ms outside the copying costs 2.5%. The command scanned twice before its first seed, polled
every 20 to 200 ms, and started its moves largest first, with weights that made all of them end together.

## Changes

| change | reason |
|---|---|
| The first plan uses the scan of the admission, with the cordon's replies put into it | A second scan took about 20 ms at 16 nodes. The drain still ends only after a scan that follows the cordon. |
| An orchestrator adopts a drain after 1.2 s instead of 0.5 s | The command spreads its seeds over a second. An earlier plan chose other destinations for the rest. |
| Moves above a sixteenth of their destination's bytes start first, and the others in random order | In order of size, half of the handoffs fall into the last tenth of the bytes. A destination runs eight at a time, and queued bytes add to the running moves' weights. |
| The poll interval is a quarter of the distance to the expected end, from 5 ms to 1 s | One rule gives few polls in the middle, prompt ones at the end, and a backoff if the end does not come. A copy of 30 s takes under 80 passes instead of 150 or more. |

These were not timed one by one. With all of them, on 16 nodes with 1,600 empty volumes and a loaded machine, the first seed was accepted 45 ms after
the command's start, and the 24 largest after 51 ms. The command exited 45 ms after the last handoff, of which a scan is about 20.

Holding the small moves back in the planner would spread the handoffs too, and would balance late hosts for free. A drain would then
stop when its command is killed and no orchestrator runs, so the destinations queue them instead.

## A hot volume

`hot_volume_test.cpp` drains a volume that 64 writers of 32 KiB write at 60% of a link, on a virtual clock. I expected the long gap at the handoff. Most
were earlier, while mutations were forwarded: whenever the stream's backlog fell below its limit, the owner admitted every waiting write, and
then none until those had crossed its link twice. The stream timed out behind them and restarted. Uncommitted mutations now count towards the backlog.

| longest gap between acknowledgements, owner and mirror moved | before | after |
|---|---|---|
| 10 Mbit/s | 6.3 and 8.2 s, with about 30 gaps above 0.4 s | 3.5 and 3.4 s, the only ones above 0.4 s |
| 35 Mbit/s | 0.8 and 1.1 s, with 11 above 0.4 s | 1.0 s each, the only ones |
| 1 Gbit/s | 17 and 25 ms | the same |

What remains is the handoff, and equals twice the time of the 2 MiB of queued writes on the link. The client sends them again, and the simulated queues hold them all.

`bench/drain --fault hot-volume` before this change, on a loaded machine, had longest gaps in the hot volume's acknowledgements of 265 ms at 35 Mbit/s
and 128 ms at 10 Gbit/s. A probe in the second run waited 2.7 s, probably on that volume, whose own requests queued for 5 s before the drain.
