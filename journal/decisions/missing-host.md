# A host that stays down after a power loss

## Problem

Two confirmed copies [resume without the witness](old-disks.md). A volume with a copy on the missing host stayed stopped, and the only remedy was the
irreversible `fhv node retire --powered-off`, which discards that host's data.

## Options

| rule | result in the model |
|---|---|
| A confirmed copy and the witness continue by themselves | An acknowledged write is lost in 13 steps (`skips_with_reverted_copy`). The keepers' position lags, so they confirm a machine that lacks its last writes |
| Only the witness may have been reverted, if its keepers confirm it | Two successors in 12 steps (`skips_with_reverted_witness`). A witness does not publish its promises |
| **The operator asserts that neither was reverted** | Chosen (R33). No violation in 3,102,493 states with one ballot and two restarts, in which the third member may run or be reverted |

The assertion is a verb with a generation, and is kept in memory. A stored intent would also cover later boots, about which the operator has said nothing.

## Result

23 of 24 nodes were started again, with 1,800 open volumes (`bench/outage restart`, one run). The 1,639 volumes with both copies answered within
0.95 s of the last start. `fhv node skip` resumed the other 161 in 0.2 s.
