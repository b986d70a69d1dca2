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

## What remains

Single runs on 32 quiet Zen 3 vCPUs, with 10 GiB in 800 copies. That CPU has no AVX-512, so it uses OpenSSL's cipher; on Zen 5 the
cipher's row is 0.3. CPU s per GiB of all nodes:

| | aged, 10 Gbit/s | fresh, 10 Gbit/s | aged, 25 Gbit/s |
|---|---|---|---|
| Softirq and queues: the emulated links, and TCP's receive path | 1.29 | 1.22 | 0.58 |
| The rest of `sendmsg` and `recv` | 0.71 | 0.66 | 0.61 |
| Cipher | 0.89 | 0.86 | 0.84 |
| Reading and writing the tmpfs | 0.63 | 0.37 | 0.72 |
| Checksums, with the prefetching | 0.27 | 0.25 | 0.28 |
| Copies in user space | 0.33 | 0.29 | 0.36 |
| Waking, sleeping and polling | 0.50 | 0.51 | 0.37 |
| Page faults of buffers | 0.14 | 0.12 | 0.12 |
| New tmpfs pages | 0.01 | 0.01 | 0.01 |
| Other user code on the loops: index, scheduling and the 800 moves | 0.86 | 0.62 | 0.74 |
| Other user code on other threads, and other system calls | 0.54 | 0.45 | 0.49 |
| **Total** | **6.2** | **5.4** | **5.1** |
| Drain ratio | 1.17 | 1.14 | 2.41 |

**The target of 2.5 is missed.** The first four rows are the kernel and the cipher, and are 2.8 to 3.5 by themselves. With the faster
cipher they would be 2.2 to 2.9. The floor of 2.1 is one busy connection, with 0.48 for all of TCP; a drain pays 1.2 to 2.0 for it. At
10 Gbit/s the links are full, so probably more packets pass through the queues' timers and locks. The profile has no samples of freeing
the old copies, which happens after the drain. The former binary was not run on this machine, so the changes' sum is not shown.

At 25 Gbit/s, a ratio of 1.5 needs 5.8 GiB/s, which is 30 cores at this cost. So the machine's CPUs limit that ratio. The nodes used
about 19, and their threads spent longer in run queues than running.
