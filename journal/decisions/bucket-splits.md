# Splitting a bucket by key range

## Problem

A root held the whole index and every object up to 128 KiB, so one bucket could outgrow a node and decide a drain's time.

## Options

Only the last was built.

| option | cost |
|---|---|
| Seed a copy under a new id, change the bounds in a generation, and trim both sides | Copies the whole parent, also for an appended range, and an oversized root several times. It cannot merge. No loss can rewind its bounds |
| Copy half of the keys, catch up, and hand them over at once | Needs change tracking, and interrupts half of the range |
| Pass slices of up to 2,048 records between two live shards (R31) | Each slice takes three replicated writes. The bounds are content, so an accepted loss can rewind them, and can take recently moved objects with it |

After a loss, a range therefore serves nothing until a repair has fenced all ranges, and has given each key to the one that had it last (R32).

## Decisions

- A blob's bytes never move, since a slice would then be refused for seconds. The donor becomes their data shard.
- The root still chooses data shards and issues their blob ids, so a data shard keeps one highest freed id.
- A slice stays charged to the range that stored it first, so no transfer involves the quota.
- A range does not know the deletions that preceded a slice, so the slice's arrival counts as a write of all its keys (R11).

## The size of a slice

A record costs about 12 µs in all: two scans and a deletion on the donor, and a put on the recipient, each on both copies. The profile is flat:
`memcmp` 5%, the value cache 5%, the write buffer 3%, and RocksDB's flushes and compactions 31%. These runs had 16-byte objects on a tmpfs, on 32 shared vCPUs.

| slices | under 1,024 connections that put random keys |
|---|---|
| 512 records, no pacing by count | Each of a slice's two mutations waits 35 ms behind the clients. The donor moved 7,000 keys a second and took 25,000, and reached 341% |
| The same, with puts paced at 125% | The fill stayed at 125%, but the donor spent its time on refusals, and kept half of the key space for the whole run |
| Four records per mutation during the previous slice, from 64 to 2,048; pacing backs off | The fill peaked at 104%, so nothing was paced. The backoff was not measured by itself |

With one client, slices of 512 records raised its p99 from 0.1 to 3.5 ms and its longest put to 10 ms, where a move's were 0.4 ms and 0.7 to 6 ms. That is the reason
for the lower limit of 64.

## Wrong guesses

- A forced deletion first erased the range shards, and then the root. The simulator showed that this breaks R22. It now closes them first.
- Closing the root like DeleteBucket made it deny its existence before its deletion was chosen, and a killed command left it closed for ever.
  The simulator found both. A forced closing now answers 503, and the root's owner finishes the deletion. A deletion without force closes nothing,
  since the owner's check can still refuse it.
- Each trim pinned the blobs of its page, which only a repair needs. If the recipient freed a blob before the donor's trim, the trim recreated it,
  and nothing referred to it: 4 of 600 simulated seeds.
- Gateways watch the ranges that they wrote to, so a replaced blob that arrived in a slice waited for the hourly scan. The range's owner now watches too.
- A connection needs a base in each range (R11), each proof takes two bytes of `HTTP/1.1 `, and so a DeleteObjects over six ranges failed.
  It now reads every range's position first, and obtains one proof for all. That still failed over 100 ranges, where the deletions
  caused merges and each arrival needed a further proof. The ranges now run concurrently, and wait for each other before a proof.
- That still failed in 15 of 24 deletions during a split, with 500. A part waited for the proof of its lowest keys, which had just moved, and further keys followed
  meanwhile. A part now runs in descending order, so it empties the donor first, and none of 24 failed.
- A range that could not split retried for ever, so an idle fleet never became quiet. Idle retries now back off to 15 minutes.
- Small parts counted as small objects, but no split moves a part. Objects of one small part each filled a shard to four times its size.

## Missed targets

The figures are in [measurements-0.5.md](measurements-0.5.md#buckets-that-split). The causes below come from reading, not from a profile.

- **Median get and put.** An earlier run, of 8 million objects in 33 ranges at a load of 60 to 100, had gets of 152, 142 and 128 µs against a small bucket's 63, 59 and 66,
  and puts of 258, 231 and 253 against 78, 102 and 73. The documented run, at a load of about 25, is mostly within twice. One client keeps the two nodes of a small bucket polling, but visits each of twelve nodes too rarely for that, so each request
  wakes two threads on a busy machine. The floor is the wake-up time. A network's round trip or a disk's sync adds the same to both buckets.
- **The put rate of new connections.** That run measured for 4 s instead of 15 s, and got 46,000, 25,000 and 21,000 puts a second against 32,000, 18,000 and 17,000.
  A connection's first put to each range needs a liveness proof (R11), and 1,024 connections sent about 150 puts each to 33 ranges.
  A base that the gateway knew before the connection's latest proof would be valid for any range, and would remove these. It is not built.
- **The interruption.** The longest put was about 10 ms with slices of 64 and of 512 records, against 4 to 8 ms in a move. The guess was the gateway's lookup of the new shard.
  A trace of every put, at a load of 120, refuted it: the longest puts lay anywhere in the split, and not at its generation change or its first slices.

  | one client, 70,000 objects, three runs | duration | median put | longest put |
  |---|---|---|---|
  | Neither | 1 s | 0.2 ms | 4.1, 8.4, 1.4; 6.0, 6.0, 4.3 ms |
  | Move | 0.2 s | 0.2 ms | 5.7, 9.2, 6.3; 7.0, 10.5, 9.6 ms |
  | Split | 1.5 s | 0.6 to 0.8 ms | 6.5, 7.5; 12.5, 9.4, 6.5 ms |

  The figures after the semicolon are with gateways that connect to new shards in advance, which was kept because it saves a lookup and a handshake, but shows no gain here.
  These maxima are waits for a CPU, of which a split samples more because it lasts longer. What a split does cost is the median: a put waits behind a slice's step.
- **Small buckets.** [request-cost.md](request-cost.md) has their cost against 0.4.0.
