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

The figures are in [measurements-0.5.md](measurements-0.5.md#buckets-that-split). Those are from a loaded machine, and the [next section](#on-an-idle-machine) has later ones.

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

## On an idle machine

### The interruption

The benchmark had triggered the split by a resize, which is a generation of its own, and had observed it seven times as long as the move. Now the client's puts cause the split, and all three cases are observed for 2.3 s.
Each cell has the median, the 99th percentile and the longest put of one run, in ms. The rows ran on different hosts, and the second build also has the [recorded profile](profile-guided.md), so compare only within a row.

| | split | move | neither |
|---|---|---|---|
| Before the hint | 0.30, 4.1, 12.5; 0.37, 3.8, 13.7; 0.27, 3.7, 18.3 | 0.22, 1.4, 12.3; 0.25, 2.3, 8.0; 0.25, 1.4, 8.0 | 0.21, 1.0, 6.5; 0.25, 1.5, 22.3; 0.24, 1.1, 6.1 |
| With it | 0.17, 2.7, 8.2; 0.17, 3.2, 10.8; 0.19, 4.8, 13.9 | 0.15, 1.0, 5.3; 0.17, 2.3, 15.3; 0.16, 1.9, 11.0 | 0.15, 1.0, 6.4; 0.16, 0.9, 6.2; 0.17, 1.4, 6.7 |

The floor is the last column: even this VM delays some put by 6 ms, for a cause that was not traced. The medians of the longest puts are now 10.8 and 11.0 ms, but the split's was longer in two of three pairs, and three runs cannot resolve that.
Its 99th percentile is still about twice a move's. On the donor's event loop, the lookups that precede a mutation's application take 18% of the profile, the scans of a slice 14%, and the application 7%.

The simulator has no such noise, and counts round trips and durable writes. It showed that a put to a key which had just moved took four round trips, and longer than a handoff.
These are the longest puts over 12 or 24 random streams, in ms. A move's were 1.7 to 2.5, and 2.1 on average.

| design | longest put of a split | verdict |
|---|---|---|
| The gateway asks the donor, and then the recipient | 2.1 to 2.7, mean 2.4 | Replaced |
| The donor's refusal names the recipient, for keys that have arrived | 1.3 to 2.4, mean 1.9 | Kept |
| Also for the slice in transit, which arrives about as soon as the resent put | 1.3 to 2.3, mean 1.6; below the move's in 22 of 24 | Kept. `SplitInterruption` tests the mean |
| Poll the recipient three times before the donor again | Unchanged | Not kept: the first query always succeeded |
| The recipient publishes its bounds once a second instead of after each slice, which saves two mutations per slice (`68741de9`) | 6.0 in one stream, with a hint that ended with the split; otherwise no gain | Removed |

### Medians and the put rate

One run had 3 million objects in 55 ranges, since 30 million did not fit the time on that machine. Its host made the vCPUs wait for 74 s of the run's 193.

| | split | small | ratio of the medians |
|---|---|---|---|
| Get, µs | 284, 307, 269 | 145, 186, 159 | 1.8 |
| Put, µs | 546, 539, 464 | 237, 238, 262 | 2.3: missed |
| Listing page, ms | 2.4, 1.9, 2.5 | 2.2, 2.0, 2.0 | 1.2 |
| Puts a second | 66,000, 75,000, 87,000 | 38,000, 19,000, 32,000 | 2.4: missed. Ranges of 100,000 objects split throughout |

A tenth of the objects in as many ranges gives the same ratio of gets as 30 million, which points at the number of nodes that one client visits, and not at the index. That fits the wake-ups above, of which a put has more.
The control for it is a client that pauses between requests, so that the small bucket's nodes sleep too. It was not run on that machine, and no design against the wake-ups was tried.
