# Shards

## Problem

A volume lands on one link. A full 5 TiB disk takes 73 minutes at 10 Gbit/s, in a drain and after a failure alike, and
cannot outgrow a node.

## The map

| decision | alternatives, and why not |
|---|---|
| The map is in the root's `VolumeProperties` | In its keys: scans read only records, and an accepted loss rewinds keys. In `Configuration`: executors and scans already get the properties |
| One group per growth: generation, random seed, end index. Ids are derived | A list of ids is 128 KiB at 16,384 shards, in every status and refusal. Ids from the root's id and the index alone: a failed attempt's tombstone would block the retry |
| Only generation g+1 of the root adopts what g created (R22) | A timeout after which a shard is an orphan needs a clock. The two minutes only decide when an orchestrator ends g, which is always safe |
| `shard_size` 0 means the default | Storing 64 GiB would make every new volume undecodable for 0.2 |
| `is_kept_whole` is omitted from statuses | Otherwise `--owner`, an option of 0.2, would lock old gateways out of a whole disk |
| Shards keep the root's name | Credentials work unchanged, and one query by name finds all shards. Lookups and creators must skip them |

Old clients are refused by construction: they cannot decode a sharded root's configuration, so they never name its
generation. The price is a poor error message, and that an old scan loses every node with a shard.

## Attachments

The root issues attachments. A write carries the attachment to a shard that may lack it, so the first write there takes one
round trip. Only a takeover needs every shard. Three cases shaped it:

- A takeover that crashes halfway would let the new holder write beside the old one. The root keeps `unspread_epoch` until
  all shards have it, and whoever attaches finishes the job first.
- A client that learned of a new shard later could attach it with an epoch that a takeover has superseded. So a client keeps
  the map of its opening, which NBD's fixed size needs anyway.
- An accepted loss rewinds the root's epoch below the shards'. Epochs of a sharded disk start with the generation.

While reading that loop: a connection whose whole disk was rewound resent its write for ever, since it adopted only higher
epochs. It now attaches again.

A pipelined write before an orderly close needs a base in a shard that the connection has not used, so a handshake asks every
shard for its position, for at most 1 s.

## Limits

The first design, in commit bc6486d, gave each shard an equal share. A disk of 40 shards with 400 IOPS then allows 10 in a hot
range. Shares by demand were rejected on paper: at a few requests per second and shard, random arrivals stall in one bucket while the
others are full. Asking the root before each request adds a round trip. Instead a shard reports afterwards, at most every 2 ms, and the
root's bucket answers with a delay. In simulation, 40 shards, 3, one or the root alone get 400 IOPS within 5%, at depths 1 and 64. The equal
share remains for a shard that cannot reach the root, and the root [reserves it](../bugs/limits/k27.md).

## Measurements

`bench/shards` with 80 shards, in `/dev/shm` on a 32-vCPU VM that had other load, three alternating runs each.

| measure | whole | sharded | target |
|---|---|---|---|
| Random 1 MiB reads at depth 32, 20 hosts at 400 Mbit/s (47.7 MiB/s), in MiB/s | 45, 45, 45 | 486, 505, 478 | 3 links: met, with 10 |
| Two copies of 800 MiB after the loss of the host with most of them, same links, in s | 17.9, 18.4, 18.8 | 0.96, 0.53, 0.70 | a tenth: met, with 0.04 |

The median latency of 4 KiB at depth 1, in µs, misses its target of 5%:

| load average | shards | reads: whole; sharded | writes: whole; sharded |
|---|---|---|---|
| 41 | all, on 8 nodes | 412, 289, 136; 578, 561, 432 | 198, 169, 196; 700, 545, 627 |
| 62 | all, on 8 nodes | 134, 86, 116; 528, 473, 436 | 191, 191, 155; 913, 840, 848 |
| 55 | the same with `FHV_POLLING=off` | 112, 114, 127; 569, 522, 502 | 157, 191, 148; 725, 709, 774 |
| 41 | one | 142, 114, 132; 132, 146, 144 | 212, 177, 185; 194, 159, 185 |
| 38 | all, on one pair of nodes (`--same-nodes`) | 255, 210, 367; 230, 399, 163 | 194, 179, 709; 194, 237, 651 |

The first guess was polling, which only a busy node does. It was wrong here: the gap stayed without polling. It vanishes in the
noise when the same two processes serve all shards, so it is neither routing nor a cost per shard, but that of waking another process
for each request on a machine without a free CPU. Separate hosts do not pay that, but they will not poll either, so some gap should
remain there. An idle machine was not measured.

A disk of 1 PiB, 16,384 shards on 6 nodes, is created in 1.0 s, scanned in 0.4 s and deleted in 1.4 s. Its takeover took 31 s
while each batch of searches asked for the name and got every shard, and takes 8.7 s by ids. With 40 nodes and 4,000 volumes, 2,000
further shards raise a scan from 0.12 to 0.18 s, and from 3.59 to 3.62 s with 5% of the nodes silent.

S1 at its stated size with 10 sharded disks, S2 with 200 moves on 30 nodes, and S3 with 495 moves on 30 nodes broke no promise.
S3's check first failed: the added shards made the orchestrator even out the senders before the drain, and those moves counted as
repeats.

## Wake-ups

On an idle machine the gap stayed: 1.7 times for reads and 2.1 for writes. With `FHV_POLLING=off` it was 1.01 and 1.15, at 330 and 470 µs,
so there the first guess was right. A trace shows one receive, one submission and one send per node and request: no system call is left
to remove. The cost is that the owner wakes, then the mirror, then the owner again. Medians of the sharded disk in µs, alternately, on a
VM whose host was busy at times:

| variant | read, depth 1 | write, depth 1 | read, 300/s | write, 300/s |
|---|---|---|---|---|
| One polling score | 305, 522, 317 | 481, 618, 498 | 498, 594, 498 | 684, 856, 635 |
| A score per kind of message, so that a node polls during a request | 301, 338, 399 | 473, 481, 627 | 461, 514, 553 | 602, 528, 807 |
| The gateway also wakes the mirror | 268, 241, 210 | 297, 444, 309 | 420, 856, 408 | 537, 627, 514 |

I expected the scores to remove one wake-up of three. By themselves they gain nothing beyond the noise. They stay because a woken mirror
needs them to poll until the owner's message arrives. The wake-up gains about 30% at depth 1, and costs a frame and a connection to the mirror.
It is sent only for a volume that was idle for 1 ms, and at most every 100 µs.

The final version, on a quieter day, took 195 µs against 108 for a read and 241 against 124 for a write, so the ratios are still 1.8 and 1.9. The
whole disk was faster that day too, so only the alternating runs above show a gain. At 300 requests a second, where both disks' nodes sleep,
the ratios are 1.49 and 1.44, and the nodes use 420 to 550 µs of CPU per request against 240 to 390. Each of 20 nodes then sleeps ten times as
long as each of two, so colder caches and deeper idle states are the likely cause; that was not measured. The rest is one wake-up, which only polling
on idle nodes would remove.

## The scan of 150,000 volumes and shards

On 1,000 nodes it took 3.7, 3.3 and 3.4 s, and 5.05, 5.13 and 4.97 s with 5% of them unresponsive. The process used 3.3 s of CPU, of which the JSON is a
third and follows the timeout of 2.5 s. Formatting on eight threads gives 2.9, 3.1 and 2.7 s, and 4.4, 4.9 and 4.5 s. Resolving the reports, a seventh,
could still overlap the timeout.

## Loss and availability on the real fleet (extrapolated)

Assumed: 600 hosts at 10 Gbit/s; a host loses its disk at λ = 4% a year, and is down 4 times a year for 10 minutes; the grace
period is 60 s. A pair of copies is lost at the rate 2λ²T, where T is the time with one copy.

| a full 5 TiB disk | whole | 80 shards |
|---|---|---|
| T | 60 + 4,398 s | 60 + 55 s |
| Some loss, per year | 4.5e-7 | 9.3e-7 |
| The same without the grace period | 4.5e-7 | 4.5e-7 |
| Expected bytes lost per year | 2.5 MB | 64 kB |
| Failovers per year, of up to 3 s each | 8 | 640, each in 1/80 of the range |
| Some range lacks two of its three members, per year | 0.5 s | 44 s |

Eighty times the pairs cancel an eightieth of the copy time exactly. What remains is the grace period, which each shard
pays: some loss becomes twice as likely, and is 80 times smaller. If each repair shares a link with one other, the factor is 3.
For a fleet of 633 such disks (50,000 further shards) and 99,000 volumes of 5 GB, loss events rise from 9.3e-4 to 1.2e-3 a year,
and the expected bytes fall 36-fold. The real cost is in the last two rows: a guest that touches every shard pauses
about twice a day.

Confining a disk to p pairs of hosts gives a rate proportional to 60p + 4,400 s. That gains at most the factor of 2, and
multiplies the time of its drain by 80/p, so shards are spread instead.

A rack of 800 copies, 27 TB, takes 36 s on the other 596 links. With a whole 5 TiB disk in it, it takes 73 minutes. With shards
the floor is one shard's 55 s, or 82 s at a drain ratio of 1.5, if the disks keep up with the links.
