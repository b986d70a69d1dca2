# Deciding a volume's state from a scan

**Problem.** A scan is not a snapshot, and some nodes are silent. It must never present a superseded generation as
current (F27), and must finish in 5 s at 1,000 nodes and 100,000 volumes with 5% silent.

## When a generation is current

Three rules were considered on paper; only the third was built.

1. *Believe only an owner that is confirmed authoritative.* Correct, but a dead owner would make every one of its
   volumes `unknown`, although the mirror and the witness agree, and each background scan would cost a round trip
   between every pair of copies.
2. *Two members report the generation.* Wrong: an owner that has released and a witness that has not heard both report
   g, while the silent mirror may have committed g+1.
3. *Count the members that may have voted:* silent, sealed, or restarted and not caught up. Fewer than two cannot have
   chosen a successor. Otherwise the generation is current only if both copies answer, since only a copy declares a
   successor. The table in `scan_test.cpp` has the cases.

An `unknown` volume has null members in the output, so that a script cannot act on an old owner.

## How long to wait

A fixed timeout is too short when the scanning process is the bottleneck, and too long for one volume. A full scan waits
2.5 s, extended while replies are less than 500 ms apart. A query by name ends as soon as the three members have
answered: `volume show` took 0.05 s at 100 nodes and 0.31 s at 1,000, with 5% of the nodes frozen.

## Cost

All figures are from a 32-core machine that other jobs kept at a load average of 60 to 110.

The first run at 1,000 nodes and 100,000 volumes took 4.58, 4.81 and 4.61 s with no node silent, and 4.70, 4.87 and
6.09 s with 50 frozen. So the timeout was not the limit; the one scanning thread was. `perf` attributed 39% of its time
to building, printing and destroying one JSON tree. Printing volume by volume, timed alternately on 100 nodes with
100,000 volumes:

| user CPU seconds | run 1 | run 2 | run 3 |
|---|---|---|---|
| one tree | 1.79 | 2.35 | 1.90 |
| per volume | 1.28 | 2.17 | 1.76 |

I expected a third and got 7 to 28%: formatting each volume, not the tree's size, is most of that cost. Peak memory
stayed at 400 MB, because the 300,000 decoded records set it. Writing the JSON text directly would gain more, but would
define the document twice. At 1,000 nodes the next run took 3.51, 3.18 and 3.38 s, and 4.03, 4.38 and 5.16 s with 50
frozen; the other jobs' load differed, so that gain is not this change's alone.

## Creation

A name query for a large batch would send every name to every node: 100,000 names to 1,000 nodes is about 1 GB. Above
256 names the creator reads all records instead. 100,000 volumes on 1,000 nodes took 19.4 s.

Racing creators that see each other both cancel and retry. The first version cancelled the other's claim from its seventh
attempt on, to get past claims of dead creators. Under load that hit live creators, which then reported `wrong_state`
instead of `exists`. Now only a claim seen for 3 s is cancelled, its creator retries, and the backoff follows the
measured time of an attempt.
