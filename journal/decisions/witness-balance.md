# Evening out the receivers of a repair

## Problem

After a host fails, each of its volumes has one sender, the other copy, and one receiver, the witness. Witnesses were balanced by their count, and volumes
grow unevenly. In three runs of `host-loss`, two missed the target of 10 s plus 1.5 rooflines. In one of them, the busiest sender needed 9.9 s, but a witness received its
last four volumes 15 s after the first began, while the others had finished after 9 s.

The wrong guess, from [repair-start.md](repair-start.md), was that only the sender mattered. The benchmark did not report the receivers.

## Options

| option | verdict |
|---|---|
| Choose the witness by bytes at creation | Not built. A new volume is empty |
| The survivor takes a spare if its witness is busy | Not built. All failovers happen within 0.2 s, before any witness has started a backfill, and a spare lengthens the failover |
| The orchestrator moves backfills away from a busy receiver | Not built. The backfill continues beside that move, so the only sender would send the volume twice |
| Overlap the probe of the displaced node with the backfill's delay | Not built. It saves 0.5 s, and shortens the outage that costs no bytes as much |
| **The orchestrator replaces witnesses in advance** | Chosen. A change costs 13 calls and no data |

The bound is 1.25 times the mean that a host receives, or the largest copy, plus 32 MiB. A change must lower the total excess by a quarter of the volume's size, so balancing ends.

## Results

In a planned fleet of 100 hosts and 4,000 volumes, 100 changes lower the worst receiver from 2.01 to 1.18 rooflines (`witness_plan_test.cpp`).

`bench/outage host-loss --nodes 10 --racks 5 --nodes-per-link 1 --link-rate 200mbit --volumes 300 --data-size 4G --tenant-iops 100 --generators 2 --window 3s`, alternately, at a load
average of 120 on 32 cores. Placement differs per run, and the host fails 3 s after the fill, when the orchestrator has made about 25 changes. Times are in seconds.

| seed | without: time; target; sender; receiver | with |
|---|---|---|
| 1 | 12.4; 15.2; 7.7; 6.7 | 13.7; 16.8; 8.2; 6.6 |
| 2 | 11.4; 15.2; 6.6; 5.9 | **16.7**; 15.9; 11.0; 8.6 |
| 3 | **23.0**; 15.8; 20.9; 9.7 | 13.4; 18.0; 8.4; 7.2 |
| 4 | 12.2; 15.2; 5.8; 7.1 | 9.2; 13.5; 3.9; 3.9 |
| 1, 2 and 3, before those | 15.3; 15.8; 9.0. **18.7**; 17.1; 8.7. **18.7**; 17.1; 9.9 | |

The busiest receiver needs 1.4 to 2.2 rooflines, against 1.7 to 2.5 in the alternating runs without. These few runs do not show a gain in the total time.

The target now uses the larger of the links' time and the largest copy's, as the roofline of a drain does. That is a correction of the measurement. It raised three targets by up to 1.2 s, and decided no run.

**The target is still missed when one sender has over 11 s of bytes.** A run takes 4.7 to 5.7 s longer than that sender: 2.2 s to the failovers, 1.5 s to the backfills, and the rest for headers, tenants and the scan.
Only moving data lowers a sender's share. The [sender balance](sender-bound.md) does that per rack, one move per host at a time, and made two to six moves in these runs. A bound per pair of hosts was not built,
since it would copy a further share of all stored bytes.
