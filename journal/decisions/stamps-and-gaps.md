# How a copy knows what it lacks

## The problem

A seed, a new mirror and a returning copy all receive old data while new writes arrive. Old data must never replace new
data, a deletion must not be undone, a 512-byte write into a block that has not arrived must not zero its neighbours, and
all of it must resume after a crash. A node that was away for 30 s may receive at most twice what was written meanwhile.

## Options

These were compared on paper; only the last was built.

| option | problem |
|---|---|
| A dirty bitmap per peer | It must be durable, kept for each absent peer, and handed on at each failover. It does not cover keys. |
| Replaying the log | The log must be kept for as long as a peer is away, and a block that was overwritten 100 times is sent 100 times. |
| Comparing hashes | It reads the whole volume on both sides to find a few changes. |
| Listing unchanged keys, so that absent ones can be deleted | It needs no tombstones, but sends every key of a bucket of 100 million objects. |
| A stamp on each key and byte range, with tombstones | 8 bytes per index entry, and tombstones need an expiry. |

## The decision

With stamps, merging is "the higher stamp wins", which is commutative. What a copy lacks is then a short list of sequence
intervals, each with a cursor. These followed with no further code:

- Data that a live write has replaced is not sent. Drains send 1.00 bytes per allocated byte.
- Any node can be a source, at the same time as others, if it holds the interval.
- The merge after a lost owner is an ordinary transfer: the old copy has the gap (its position, the start sequence], and
  the incomplete mirror holds exactly that interval.
- Repair after a checksum error is a transfer of one range, with equal stamps replacing.

Stamps are plain sequence numbers, without a generation. That is sound because only mutations that every successor keeps
are ever applied, so applied states lie on one history. Only the unapplied tail can diverge. Each configuration carries the
start sequences of the last 32 generations, by which a returning copy cuts it.

## What it costs

Finding a gap's changes scans the index of the volume. That would make a failover's duration depend on the volume's size,
so the unacknowledged tail is sent to the new mirror as log entries, from memory, and only the rest becomes a gap.

## When tombstones expire

The owner raised the horizon on a 10-minute timer that each generation restarted, so a volume that moved, swapped or failed
over more often than that never removed a tombstone. The timing decides only whether a returning copy can resynchronize.
Safety comes from the two conditions for raising it: the mirror is complete, and no seed is running.

| option | problem |
|---|---|
| Keep the timer in the node | A move takes the volume to a node that has none. |
| Store the pending horizon in the configuration or in a reserved key | A new stored field for something that is already stored. |
| Take it from the history, which has each generation's start sequence and time (chosen) | The history has 32 entries, so the retention is 10 minutes or 32 generations, whichever is shorter. |

The first draft raised the inherited horizon at the first commit. Reading it against `join_stream` showed a regression: a
destination whose move the new generation interrupted has not subscribed again by then, and a gap of its own from an
earlier interruption would make it drop hours of copying. The owner therefore waits 30 s, unless the generation came from
a move or a swap, which exclude another move. A volume that fails over more often than every 30 s, and never moves, still
keeps its tombstones until that stops.
