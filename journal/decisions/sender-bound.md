# Bounding what each host shares with each rack

## Problem

Each byte of a drain leaves one of its two holders. A host's **share** of a rack is the bytes of its copies whose other copies
are in that rack, and the largest shares set the holder limit. Placement evens out what it can see, but thin volumes grow
afterwards. The limit was then 1.09 to 1.27 times the roofline on 100 hosts, and 1.8 in a simulated fleet with small racks.
`rebalance --spread` corrected part of that, if an operator ran it.

## Options

| option | result |
|---|---|
| Run `--spread` periodically | Not built. It never changes a copy's rack, so it does nothing for racks of one host, and it copies a quarter of the bytes whether or not a drain would gain. |
| A bound for each rack, from that rack's own bytes | Not built. A rack that holds little would be balanced for no gain in time. In the benchmark, whose other racks are nearly empty, it would move the data out of the rack that is to be drained. |
| The bound as a constraint of `choose_node` | Not built. A fleet at its bound could then create and drain nothing. It is a score: it counts twice for a new copy, and breaks ties between equally loaded links for a move, which covers the first and largest move to each host. |
| One bound for all racks, from the fullest one, kept by the orchestrator | Kept. |

The bound is 1.05 times what one host receives in the fullest rack's drain, or the rack's largest copy if that is more. The
rack's own links send too, so some excess is free: half of their capacity in all, and half of one link for any one host. The
half is a guess at what sources that simply take the next chunk give to the hosts that need it.

A move changes four shares: two for the host that gives up or receives the copy, and two for the host of the other copy. It is
planned only if their total excess falls by a quarter of the copy's size. So balancing ends, and never trades one rack's drain for another's.

## Results

Plans on a simulated fleet, with log-normal sizes placed at random (`balance_plan_test.cpp`). The ratio is the longest time that
the links allow for a rack's drain, over the roofline.

| fleet | ratio before; after | stored bytes moved |
|---|---|---|
| 100 hosts, 10 racks, 2,000 volumes | 1.36; 1.01 | 21% |
| 120 hosts, 40 racks, 3,200 volumes | 1.80; 1.00 | 19% |
| 4 hosts, 4 racks, 1,600 volumes | no move | 0 |

In `bench/drain` on 100 hosts the holder limit fell from 1.09 to 1.27 times the roofline to 0.95 or 0.96 in five runs, for 19 to 28% of the
rack's bytes. The benchmark grows every volume at once and then waits for these moves, which a real fleet spreads over months.

A fifth of the stored bytes is the cost that made me reject an automatic spread before ([drain-balance.md](drain-balance.md)). It is
paid once, by a fleet that has grown unattended, at one move per host. The cost of keeping the bound under steady growth was not measured.

## What it does not respect

A copy that an operator placed is moved like any other, an hour after its last move at the earliest. A flag in the
configuration would say so, but nodes of 0.2.0 refuse a configuration with a field that they do not know, and `--owner` has to work during an upgrade.

## Destinations

`destination_limit_seconds` was 1.075 times the roofline on four hosts. The plan counted a host's largest move a tenth extra, and rounded every
size up to 256 KiB, which overrates a host with many small moves. Sizes are now rounded to the middle of an interval of 32 KiB or 1/128, and the
tenth is gone. The first plan is within 0.5% for each host, and 2% for each disk (`drain_plan_test.cpp`).

## Redirects

I expected to delete them. `bench/drain --nodes 100 --racks 10 --nodes-per-link 1 --link-rate 35mbit --no-aged --kinds block`, one run each on a loaded machine:

| transfers | redirects | drain ratio | destination limit / roofline | links' median use |
|---|---|---|---|---|
| The pacer, 3 GiB | on | 1.50 | 1.16 | 0.87 |
| | off | 1.60 | 1.005 | 0.86 |
| The first pull window, 4 GiB | on | 1.70 | 1.12 | 0.78 |
| | off | 1.67 | 1.004 | 0.78 |

These runs do not decide it. Redirects stay because nothing else relieves a destination with a slow link or a large backfill. The first plan and the holders
are at the roofline, so the rest is the links' use, the first half second, and a tail of about 2 s.

With the settings of `bench/scaling` at 100 nodes and the pacer, the ratio was 2.1. The links were busy for 1.4 times the roofline, so headers and control
traffic are large at 500 kbit/s. 1,000 nodes were not run.

## Shards

A shard prefers a host that has no copy of its volume. The first version preferred the fewest copies for moves too. A new
host would then receive every drained shard of a large disk until it had caught up, and its link would set the drain's time.
