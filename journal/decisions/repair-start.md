# When a repair starts

## Problem

A new mirror waited 60 s for the displaced node, so a dead host's data had one copy for over a minute, against a roofline of 4 s. After those
60 s the orchestrator replaced the node as the witness, which ended its displacement, so a longer reboot copied all its data again.

## Options

| option | result |
|---|---|
| The orchestrator replaces the witness after a few seconds | Not built. It costs a further generation per volume in every brief outage, and needs an orchestrator |
| Start at once, at the priority of moves | Not built. Each brief outage would take a share of a drain's links for bytes that are then discarded |
| **The mirror probes the displaced node and its rack** | Chosen. It needs no new message. The probes are shared by all volumes of a node |
| Keep the dead witness until the backfill ends | Not built. A failure of the new mirror would stop I/O during a long backfill |
| **The displacement outlasts the witness role** | Chosen. The orchestrator ends it once both copies are complete |

With four freezes of 5.5 s, the simulated drain of `DrainOutages` sends 1.05 to 1.07 bytes per byte, against its limit of 1.1.

Where the sources hold alternate gaps, the backfill's backoff grew to 5 s although each attempt filled a gap. It now restarts after such an attempt. That
cause is from reading: simulator seed 6367, which had shown seconds per gap, already passed before the change.

## Results

Ten hosts in five racks on one loaded VM, 200 Mbit/s links, 300 volumes and 4 GiB, seeds 1 to 3. The new version was built with `-O1`. Placement is random,
so each run has its own roofline. Times are in seconds.

| measure | 0.4.0 | new | its roofline | target |
|---|---|---|---|---|
| Two copies after a host freezes | 72.1, 73.7, 72.6 | 17.9, 19.2, 23.7 | 5.0, 6.0, 5.3 | 17.5, 19.0, 18.0 |
| A drain that loses a host | 27.3, 33.7, 34.2 | 23.7, 20.5, 24.4 | 10.3, 9.3, 10.2 | 22.0, 20.9, 22.0 |
| Copies in two racks after that loss | 80.8, 94.3, 79.2 | 19.7, 17.6, 21.7 | | |

**The repair misses its target.** Each volume has one source, and the busiest one needed 10.4, 11.9 and 13.9 s for its bytes, over twice the
roofline. The other 7 to 10 s are mostly the detection: an idle volume fails over about 6 s after the freeze, and its backfill starts 1.5 s later. A lower floor needs
a placement that evens out the bytes per pair of hosts. The receivers are the witnesses, which are balanced by count and not by bytes. Neither was changed.

**The drain misses its target in two of three runs.** Its links also carry the repair, which goes first. With those bytes the rooflines are 16.3, 13.5 and 15.5 s.

A host with 367 MB was down for 75 s, with a repair roofline of 183 s (five hosts, 4 Mbit/s). It received 1.9 MB, and every volume had two copies 6.9 s after its
return. 14 of its 24 copies had not been replaced, and it ended with 15. That is one run; the run of 0.4.0 gave no result within 400 s.

## An earlier check

The orchestrator reported a silent node only after its probe had timed out, and the partner's own check of 1.75 s followed that. It now also tells each partner once, when
a single host has missed half a second of a probe. The verdict is still the partner's. Alternating runs of `host-loss`, in seconds, with a placement that differs per run:

| seed | before: time; target; busiest sender | after |
|---|---|---|
| 1 | 14.8; 15.0; 7.9 | 11.1; 15.3; 6.0 |
| 2 | 17.6; 17.9; 9.3 | 15.5; 18.5; 9.9 |
| 3 | 18.7; 15.9; 9.5 | 16.5; 15.2; 11.7 |

The time beyond the busiest sender fell from 6.9 to 9.2 s, to 4.8 to 5.6 s. The remaining miss is that sender, at 3.4 times the roofline: only the surviving copy has
the data. The cost is that idle volumes fail over in a freeze of 3 s, as busy ones do. A witness could instead have passed on the failovers that it sees, but in a
large fleet it shares volumes with few of the failed node's partners.

## Copies in one rack

A move's destination is chosen apart from the other copy, and a failover can then make the witness a mirror in that rack. The planners separate such copies
at once, and recognize them by the displacement, since copies that an operator has put together get a grace period.

The first version ended the displacement at the witness's replacement if the copies were complete and apart. Of three drains, one then left a volume in one rack, and
in another the separation took 80 s; the drains took 24.5 to 29.0 s. The inferred cause is a handoff after that replacement. With the displacement kept during a move, none of three runs showed it.

In a fleet of two racks, half of the failovers would put both copies in one. There the survivor takes a spare, which saves the second transfer.
