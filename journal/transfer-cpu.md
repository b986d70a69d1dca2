# The CPU time of a moved GiB

## Problem

A drain cost 5.8 to 6.7 CPU s per GiB, against a target of 2.5. At 25 Gbit/s the links stayed half idle, and tenants' p99 tripled.

Unless stated, figures are single runs of `bench/drain --kinds block --data-size 6G --tenant-iops 1 --probe-count 1` under
`perf record -a -g`, on a 32-vCPU Zen 5 VM that other work shared. One binary varies by 15%, so only large changes are shown by the
totals. Small ones were read from their own rows of the profile.

## The benchmark's tmpfs

With 4 KiB pages, the kernel takes the memory cgroup's LRU lock when it allocates a page and again at its first read. All local nodes
share that lock. It cost 1.6 s per GiB, and held the cluster at 4.5 GiB/s. The benchmark now mounts a tmpfs with huge pages (7dff41b).
**That corrects the measurement, and is no gain of the product.**

| 4 nodes at 25 Gbit/s, with tenants | ratio | the jobs' CPU s per GiB |
|---|---|---|
| 4 KiB pages | 2.10, 2.39, 2.38, 2.27 | 2.9 |
| Huge pages | 1.84, 1.76 | 1.4 to 1.5 |

The first attempt was worse than before: 3.4 s per GiB for new pages alone. The reserved files grew by appends, so they had small pages,
and the nodes got huge pages that the hypervisor had not mapped. For the same reason jemalloc's `thp:always` raised the cost of page
faults from 0.25 to 0.44.

## Each change

| change | gain | kept |
|---|---|---|
| No latency window on a tmpfs (8e3ca4b) | One node's writes had waited 20 ms for one of two permits; now under 1.5 ms, apart from one interval at the start. No gain in the ratio, which the LRU lock then limited | yes |
| A lead of 8 bulk segments instead of 2.5 | None: writes wait for a file only in the first 250 MiB | no |
| Prefetching 4 KiB ahead in the jobs' copies (f8194e4) | In a microbenchmark, packing fell from 0.24 to 0.13 s per GiB, and unpacking from 0.16 to 0.13 | yes |
| AVX-512 for XXH3 (f8194e4) | There, a further fall to 0.09 and 0.10. Both together in a drain: 0.2 s per GiB | yes |
| Waking the worker that finished last (6938b83) | The jobs' reads and writes fell from 0.41 to 0.33, which is within the noise | yes |
| Encrypting from the payload, without the copy into the record | None. The cipher's time rose by what the copy had taken, since both wait for memory: 0.52 before, 0.60 after in a slower run | no |
| Prefetching between 2 or 4 KiB steps of the cipher | None in a microbenchmark | no |
| One bulk thread per node instead of four | Their CPU time fell from 14.9 and 15.1 s to 12.8 and 11.8 for 5 GiB, and their context switches from 73,000 to 40,000 | as the next |
| Further threads only above 85% load (82a4e16) | With tenants: 18.4 and 17.8 s become 15.5 and 15.8, with 76,000 switches instead of 122,000, and half the time in run queues. p99 during the drain: 17.6 and 17.0 ms become 15.8 and 12.4 | yes |
| No lock between the loop and its workers (2b66905) | Not timed by itself. A trace had shown the loop blocked for 5 to 30 ms behind preempted workers | yes |
| Tenants' I/O on a tmpfs as copies on the loop (b69817a) | Removes io_uring's threads: 1.5 s and 40,000 switches per drain. The effect on p99 was within the noise. **A disk gains nothing** | yes |
| Creating the next log segment at a quarter of the current one (b69817a) | Not timed by itself. A bursting tenant had a p99 of 74 to 93 ms in three runs without a drain, probably behind the allocation of a segment | yes |

A thread that sleeps is expensive here twice: the wake-up needs the hypervisor, and the thread then runs with cold caches. The same
drain cost 4.0 s per GiB while other work kept every vCPU busy, and 5.1 on an idle machine.

The 800 moves cost 10 ms each, or 1.3 s per GiB at this data size. In a drain of nearly empty volumes, half of that was polling between
the moves' messages. The rest was flat, with no function of ours above 2%, so it was left.
