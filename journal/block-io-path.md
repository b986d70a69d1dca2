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

Short jobs overstate the write rate. Four prefilled volumes took 81,133 writes/s for 2 s on 1 GiB, but 42,214 for 2 minutes
on 4 GiB, with a p99 of 14 ms instead of 3.4 ms. Checkpoints, reclamation and the larger index all differ between the two,
and their shares are not known.

Not yet tried: writing a depth-1 request as 5 KiB instead of padding it to 8 KiB, moving checksums and copies of large
writes off the event loop, and scheduling a node's volumes fairly instead of in arrival order.
