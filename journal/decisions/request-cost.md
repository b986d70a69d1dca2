# The cost of a plain request against 0.4.0

## Problem

A bucket or a tree that uses no new feature may be at most 5% slower than in 0.4.0. Each feature had been timed against the commit before it, and
each was near that limit. Against 0.4.0 itself, on an idle machine, puts and cached gets were 12 to 20% slower, and listings more.

## Method

The machine has no performance counters, and its load was 100 to 150. `bench/request-cost` therefore keeps one cluster per binary, loads them in turn for 1 s
each, and takes the median ratio of their CPU time per request. With 12 to 20 rounds, two measurements of one pair of binaries usually differed by 3%, and once by 7%.

## Profile

No function explains the loss. The read of the state record, which had been the suspect, is 4% of the owner's time and 1% of a get. The hottest instructions are the first of
each coroutine, which points at misses of the instruction cache: the features lengthened the path and enlarged its structures a little everywhere. So the time was won back elsewhere, from costs that 0.4.0 had too.

| removed cost | share in the profile before |
|---|---|
| Six nested coroutines and a validation of the name, to find a cached bucket | 3% of the gateway |
| An `ioctl` at each read and write of a body, as the base of the stall timeout. It now waits for a sixteenth of that timeout | 1.5% of a get there, and 2.4% of a put |
| Each request woke its connection's timer, which had forgotten its wakeup time when the deadline was cleared | 1.3% |
| Dates, hexadecimal digits and the request id through fmt, or one character at a time | 3%, and 20% of a listing |
| XML text, one character at a time | 34% of a listing there |
| The encoder's `std::string` and its allocation; a call per decoded number | The codec was 17% of the owner's get, and 30% of its listing |
| About twenty clock readings per put | 4 to 6% of the owner |
| A call of `has_overlap` for each recent write | 2% of the owner's put |

## Results

CPU time per request over that of 0.4.0. The first step is the first four rows and the last, and the second the other three. Single rows are below the noise.

| request | process | before | first step | second step |
|---|---|---|---|---|
| Uncached get of 512 bytes | gateway | 1.08, 1.12 | 1.00, 1.01, 1.08 | 0.99 |
| | owner | 1.17, 1.22 | 1.17, 1.16, 1.23 | 1.12 |
| | all | 1.10, 1.15 | 1.05, 1.05, 1.12 | 1.02 |
| Put of 4 KiB | gateway | 1.14, 1.11 | 1.04, 1.02, 1.05 | 1.03 |
| | owner | 1.14, 1.15 | 1.12, 1.13, 1.16 | 1.08 |
| | all | 1.13, 1.11 | 1.07, 1.04, 1.09 | 1.03 |
| Cached get of 4 KiB | all | 1.09, 1.10 | 1.04, 1.02 | 1.02 |
| Listing of 1,000 keys | all | | 0.90, 0.95 | 0.86 |

The owner is still above 0.4.0, and one bucket's put rate follows its event loop. Its profile is flat: the absent key's lookup in RocksDB 8%, the application of the mutation 8%,
sending 9%, and nothing else above 5%.

## Small trees

| through a mount, all processes | first step | second step |
|---|---|---|
| `stat`, 16 processes | 1.11, 1.04 | 1.04 |
| Durable overwrites of 4 KiB, 16 threads | 1.08 | 1.05 |
| Create, write 4 KiB, `fsync` and close, 16 processes | 1.24, 1.34 | 1.18 |
| Open, read 4 KiB and close, one process | 1.97, 2.21 | Not measured |

An open now stores a [capability](file-capabilities.md#cost), and its release follows. Those durable writes are the loss in the jobs that open files, and the target is missed there. The offload
adds only a comparison per commit to a small tree.

## Not built

| option | estimate |
|---|---|
| The owner decodes a command once, instead of two to five times | 1 to 3% of the owner. The classification, the recalls and the footprint would all take a decoded command |
| Bloom filters of 14 bits per key instead of 10 | 2% of a put, for 40% more filter memory |
| Profile-guided or link-time optimization | Probably the largest gain, on this profile. It needs a stored profile or a much longer link. The first was [built later](profile-guided.md) |
