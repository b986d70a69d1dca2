# Small changes to the NBD path

Polling and the allocator have their own entries. Unless stated, figures are from `bench/io` on an idle 32-vCPU VM, three
alternating runs of 1.5 s.

| change | before | after | kept |
|---|---|---|---|
| Reno instead of the system's BBR on loopback; `rpc_benchmark`, 1 MiB calls/s, load average above 100 | 813, 1,334, 1,381 | 1,390, 1,822, 1,952 | yes |
| Submit a read at once if no other disk operation is in progress; depth-1 p50 in µs | 191, 206, 181 | 163, 181, 181 | yes |
| Also submit after every 8 queued reads; depth-32 reads/s | 54,114, 47,104, 43,946 | 47,321, 41,332, 54,345 | no |
| The same after every 2 | the same | 44,476, 49,797, 44,398 | no |
| 1 log write in flight instead of 2; depth-32 writes/s | 29,691, 27,114, 27,881 | 27,564, 27,010, 26,023 | no |
| 4 in flight | the same | 27,027, 28,481, 28,393 | no |
| Prewrite the log in 256 KiB instead of 1 MiB; depth-1 p99 in µs | 1,270, 1,417, 1,286 | 1,204, 1,139, 1,090 | no: depth 32 fell to 26,023, 24,751, 27,147 |
| Prewrite in 4 MiB | the same | 1,483, 1,450, 1,450 | no |

Two guesses were wrong. The first was that 32 requests travel as one batch, so that submitting parts early would overlap
the stages; it changed nothing. The second was that 4 MiB prewrites would be rare enough to leave the p99; it got worse.

The RPC layer is not the limit: it carries over 300,000 calls of 4 KiB per second on one connection. After the store's
caches, the owner's profile is flat except for the ordered write buffer (`Table::find_lower_bound` and `memcmp`, 12%).

Short jobs overstate the write rate; see [sustained-writes.md](sustained-writes.md).

## Second round

Three or four alternating runs of 1.5 to 3 s each, on an idle VM with 8 vCPUs unless stated.

| change | before | after | kept |
|---|---|---|---|
| Prewrite 128 KiB when a write completes, instead of 1 MiB when one starts; depth-1 p99 in µs | 856, 1,155, 962 | 692, 733, 749 | yes |
| Its cost; depth-1 writes/s | 2,834, 2,532, 2,422 | 2,623, 2,369, 2,514 | |
| The same with 64 KiB; p99 | the same | 741, 798, 806 | no |
| 64 KiB when a write starts; p99 | the same | 864, 995, 921 | no |
| No prewrite for batches above 16 KiB; depth-32 writes/s | 34,565, 33,214, 33,240 | 29,057, 30,833, 31,679 | no, although it halves the bytes written |
| The mirror updates its index after submitting the write; depth-32 writes/s on 32 vCPUs | 31,144, 30,385, 28,706 | 30,911, 30,164, 30,346 | no |
| A worker thread frames large writes; 1 MiB writes/s on 32 vCPUs | 632, 752, 666 | 672, 696, 696 | no |
| A worker thread sends 512 KiB or more; 1 MiB reads/s | 1,202, 1,630, 1,221 | 2,029, 1,631, 1,831 | for replies, then removed |
| The same on 32 vCPUs, with the read batching below | 2,144, 1,045, 1,770 | 1,815, 1,364, 1,837 | |
| The same; S3 1 MiB gets/s | 2,662, 1,579, 2,646 | 3,011, 2,383, 3,001 | |
| The same; their CPU s per million | 1,062, 1,655, 1,056 | 1,683, 1,723, 1,709 | |
| The same; 1 MiB writes/s | 1,062, 1,002, 1,135 | 1,043, 937, 955 | not for requests |
| Both workers; 1 MiB writes/s | the same | 953, 991, 1,009 | no |
| `IORING_SETUP_SQPOLL`; depth-32 reads/s | 53,056, 51,656, 43,518 | 58,922, 58,163, 58,464 | no: a further core spins whatever the load |
| Keep reads back while more are in progress; depth-32 p50 in µs, on a contended host | 790, 831, 757, 856 | 757, 847, 847, 708 | with the next |
| A confirmation waits for the previous one | the same | 733, 839, 864, 774 | with the last |
| Both | the same | 659, 651, 684, 675 | yes |
| Both on 32 vCPUs; depth-32 reads/s | 53,620, 36,611, 41,411 | 50,173, 48,254, 50,475 | |
| End the pass after each request of 256 KiB or more; 1 MiB writes/s | 789, 890, 1,084 | 962, 975, 1,145 | yes |

The sending worker's gain did not repeat on two other machines, and its CPU cost did. The commit "Send large replies on the
event loop again" removes it.

A log of each depth-1 write showed a slow one exactly every 128 writes, which is 1 MiB of log. That explained the p99.

The profile of 1 MiB writes showed the owner's loop as the busiest thread, so two changes moved work off it. Neither helped,
because fio is the limit: its one thread generates and checksums a buffer, and only then feeds the Unix socket. One binary
took 933 MiB/s with new data, and 1,045 and 1,267 when fio reused its buffers.

At depth 32 the owner's loop is 84% busy with reads: 41% of that is the submission to the virtual disk, and 28% is sockets.

Not yet tried: writing a depth-1 request as 5 KiB instead of padding it to 8 KiB.

## Third round

Alternating runs of 1 to 3 s. The 8-vCPU VM's host had slow and fast periods: one binary read 39,000 and 74,000 blocks per
second within ten minutes, with no stolen time. Only figures in one row are comparable.

| change | before | after | kept |
|---|---|---|---|
| `IORING_SETUP_COOP_TASKRUN`; depth-32 reads/s | 38,667, 37,617, 33,920, 34,530 | 44,075, 42,864, 43,360, 39,455 | yes |
| The same on 32 vCPUs | 53,521, 48,607, 47,936 | 54,067, 51,002, 43,001 | |
| A confirmation waits 50 µs after the previous one's reply; depth-32 reads/s, fast period | 69,396, 74,101 | 80,143, 82,189 | as an interval of 70 µs |
| No interval against 70 µs, on 32 vCPUs | 47,475, 53,895, 44,460 | 54,067, 51,002, 43,001 | |
| `IORING_SETUP_SQPOLL`, which takes all submission off the loop; depth-32 reads/s | 44,075, 42,864, 43,360, 39,455 | 47,699, 47,073, 43,544, 47,429 | no: it costs a core |
| The same on 32 vCPUs | 54,067, 51,002, 43,001 | 53,058, 47,712, 53,690 | |
| The same; depth-1 writes/s | 1,806, 1,903, 1,646, 1,758 | 1,150, 1,602, 1,412, 1,490 | |
| A second log write waits until it is half as large as the first; depth-32 writes/s on 32 vCPUs | 29,899, 30,260, 28,749 | 36,289, 30,422, 34,145 | yes |
| The same; four volumes | 54,606, 61,099, 56,479 | 59,079, 62,606, 59,823 | |
| Non-temporal stores into the log's buffers; CPU s per million 1 MiB writes | 2,844, 2,560, 2,883, 3,043, 3,140 | 2,530, 2,289, 2,669, 2,889, 2,311 | yes; no rate changed |
| Prewrites that are not durable; depth-1 writes/s | 3,859, 2,513, 2,926, 2,982 | 3,358, 2,487, 2,652, 2,850 | no |
| Estimated slots and prefetching in the extent cache; its share of a node's profile under sustained writes | 8.7% | 4.4% | yes; no rate changed beyond the noise |
| Prewriting only below a mean write of 48 KiB instead of 96; four volumes, writes/s | 49,371, 42,975, 55,377, 54,057, 52,042 | 53,835, 49,507, 53,757, 62,311, 58,621 | as 56 KiB |
| The same; their disk bytes per byte | 4.2 | 2.1 | |
| Sleeping 50 µs before each wait, to enlarge batches; four volumes | the same writes/s | 43,909, 44,055, 44,706, 50,761, 56,106 | no; it saved no CPU |
| Three or four log writes in flight; depth-32 writes/s, medians of six | 31,069 | 31,826; 29,421 | no |
| The write buffer on huge pages; p99 of four volumes in ms | 5.5 | 12.0 | no |

The encoder also reserves its buffer once; that was not timed alone.

The guess was that submission limits deep reads, since it is two fifths of the owner's time. Taking all of it off the loop
gained 10% on one VM and nothing on the other. Registered buffers and files (3% of the profile) and reads from the mirror,
which would relieve the same thread, were therefore not built. Timers in the code divide a mean read of 890 µs, in a slow
period, like this:

| stage | µs |
|---|---|
| The disk, as the block layer sees it | 316 |
| Waiting at the owner for a submission, or for the pass that takes the completion | 190 |
| The rest of the owner, confirmation included | 40 |
| The gateway and both ways over TCP | 175 |
| fio and the Unix socket | 170 |

Reads of holes, which use no disk, reach 92,000 to 112,000 per second with fio's one thread over 90% busy. Every stage is
thus near its limit at 80,000, and each batches, so none can be removed alone.

A kernel trace of a depth-1 write of 548 µs, in a slow period:

| stage | µs |
|---|---|
| From fio's send until both disk writes are issued | 74 |
| The writes | 103 |
| Kernel workers start the first flush | 32 |
| The owner's flush | 71 |
| The mirror's flush, which waits for it because the copies share one device | 101 |
| The replies, up to the gateway's send | 100 |
| fio wakes up | 67 |

### All changes together

`bench/io --duration 2s --data-size 1G` on an idle 32-vCPU VM, alternating, per second in run order. The disk was about a
fifth slower in the last run of 8cd001c for reads and large writes.

| job | e3471d8 | 8cd001c |
|---|---|---|
| 4 KiB write, depth 1 | 2,540, 2,406, 1,981 | 2,438, 2,306, 2,275 |
| depth 32 | 33,249, 31,684, 26,431 | 33,524, 31,786, 29,730 |
| its p99 in ms | 2.0, 2.5, 2.3 | 2.6, 2.8, 3.4 |
| depth 32, Zipf | 31,706, 32,920, 29,878 | 35,557, 37,881, 29,882 |
| four prefilled volumes | 73,100, 80,152, 72,650 | 66,371, 66,190, 63,137 |
| their CPU s per million; disk bytes per byte | 100, 94, 98; 3.2 | 50, 50, 51; 2.1 |
| 4 KiB read, depth 1 | 4,920, 5,120, 4,741 | 5,565, 5,340, 5,175 |
| depth 32 | 43,034, 43,548, 46,398 | 55,042, 50,465, 43,962 |
| 1 MiB write | 908, 966, 845 | 875, 924, 730 |

The CPU per write and the depth-1 reads are clear gains. The gains that single changes showed on one volume's writes did not
survive in the sum. The p99 at depth 32 and the 1 MiB writes were worse in each pair; the cause was not isolated.

Three more alternating runs of 3 s on another such VM, e3471d8 against 7508a68, did not repeat the worse p99 (medians of 2.5
and 2.0 ms). Their median rates were 2,443 and 2,578 writes/s at depth 1, 30,557 and 34,197 at depth 32, 56,523 and 55,982
reads/s at depth 32, and 972 and 927 MiB/s. The disk's own rates varied by a third. A suspected loss of 9% in cached S3 gets did
not repeat in four further pairs: 137, 145, 151 and 171 thousand against 137, 149, 142 and 181.

## Fourth round: the floor of deep reads

A minimal NBD server was written for comparison: one thread that polls its socket and an io_uring, with no index, checksum or mirror,
behind a polling relay from a Unix socket to TCP. Thousands of reads per second at depth 32, in four alternating runs on a quiet 32-vCPU VM:

| | aligned 4 KiB | 5 KiB at a multiple of 1 KiB |
|---|---|---|
| fio on the disk | 117, 93, 107, 102 | 97, 88, 90, 85 |
| fio through the relay and the minimal server | 99, 107, 104, 96 | 81, 73, 74, 78 |

A block of 4 KiB spans five frames, so fhv makes the requests of the second column. **With this format and this disk, even the minimal
server stays at about 76,000, below the target of 80,000.** Reaching it needs blocks that are aligned on the disk, with their checksums
elsewhere, which is a new store format. Buffers in huge pages did not clearly help that server (91, 43, 77, 80).

fhv made 57,000 on the same machine. Its settings were switched every 30 ms within one run of fio, 30 times each. The quartiles were
2,000 to 7,000 from the medians, and no change was kept:

| change | median, in thousands |
|---|---|
| None | 57 |
| Sending a batch of replies from 20 kB on, or without waiting for the end of the pass | 56, 57 |
| Sending small messages at most every 25 µs | 56 |
| Submitting in every pass; after six reads; whenever the loop is idle | 52, 53, 55 |
| Taking four completions per pass | 53 |
| Confirmations at intervals of 0 or 200 µs instead of 70 | 54, 53 |
| No `sched_yield` while polling | 57 |
| Prefetching the frames before they are verified | 56 |
| `IORING_SETUP_SQPOLL`, submitting each read or each pass | 56, 58 |
| No confirmation at all, which is unsafe and only a diagnosis; also with SQPOLL | 57; 61 |

Separate runs of 1.5 s had first shown 58,000 to 61,000 against 45,000 to 49,000 for the 20 kB batches. That was noise. The gap to the
floor has no single cause: removing the owner's two largest costs together gained 7%.
