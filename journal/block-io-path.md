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
