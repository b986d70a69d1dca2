# The network path of transfers: threads, records and cipher

## Problem

A node's event loop read, decrypted and copied every moved byte between tenants' requests. A pull of 1 MiB over TLS held
the receiver's loop for 0.7 ms, and cost both ends 1.5 CPU s per GiB, of a budget of 2.5 for the whole move. Plain TCP
costs about 0.5.

All figures are from a 32-vCPU AMD EPYC VM with AVX-512 and VAES, at a load average of 20 to 50 from other work. Runs of one
binary differ by up to 30%.

[transfer-cpu.md](transfer-cpu.md) has the later changes, among them the sharing of threads by load.

## The cipher

CPU s per GiB in one direction, for records of each size, one run:

| library | 128 bytes | 4 KiB | 16 KiB | |
|---|---|---|---|---|
| Debian's OpenSSL 3.0 | 3.34 | 0.48 | 0.43 | Kept for CPUs without VAES |
| conda-forge's `libopenssl-static` 3.6.4 | 1.59 | 0.16 | 0.11 | Rejected: the set-up would need a second package manager, and TLS would get no Debian security updates |
| Debian's `libipsec-mb-dev` 1.3 | 0.49 | 0.09 to 0.10 | 0.09 to 0.11 | Chosen |

The last is only a cipher, so it needs a record layer outside OpenSSL. That was wanted anyway: OpenSSL's copies a record into
its own buffer and out again, and the BIO added two more copies. OpenSSL still performs the handshake, and discloses the
traffic secrets through its key log callback. The library's dispatcher links 12 MB of code for every algorithm and CPU, so
the four VAES functions are called directly, which adds 0.55 MB. This kernel has no kernel TLS.

## Each change

`rpc_benchmark --tls` on loopback, with 1 s per job and a temporary switch per change. Each row adds one change to the
previous row. Median (minimum to maximum) of three alternating runs, in µs per call; 1,000 µs per MiB is 1.02 s per GiB.

| change | CPU of both ends, 1 MiB | 256 KiB | the receiver's event loop, 1 MiB | MiB/s, 1 MiB |
|---|---|---|---|---|
| As in 0.2.0 | 1,449 (1,432 to 1,602) | 361 (352 to 395) | 723 | 1,265 |
| Background threads | 1,550 (1,405 to 1,690) | 471 (446 to 492) | 42 | 1,245 |
| Own record layer: 256 KiB per system call, decryption into the frame | 1,369 (1,207 to 1,453) | 418 (404 to 424) | 32 | 1,350 |
| VAES | 665 (652 to 739) | 223 (216 to 257) | 26 | 2,685 |
| Reading 4 KiB ahead of a header instead of 64 | 617 (584 to 677) | 208 (170 to 230) | 26 | 2,742 |
| `SO_RCVLOWAT` of up to 256 KiB inside a body | 738 (568 to 814) | 236 (235 to 272) | 33 | 2,320 |
| All of these without the threads | 601 (541 to 637) | 160 (157 to 161) | 275 | 3,056 |

- The threads save no CPU. They cost 50 to 110 µs per call, for four more wake-ups, and take 90% of the work off the loop.
  Fragments should therefore be as large as the link allows.
- The guess that the copies mattered as much as the cipher was wrong: they were about a tenth, and the cipher half.
- The low watermark gains nothing on loopback, where a sender delivers 256 KiB at once. In a drain over 10 Gbit/s links, with
  the former pacer, the bulk threads used 3.4 s per GiB with it and 4.6 without (one run each). It is kept for that.
- A buffer pool was not built. Page faults are 2% of the bulk threads' time, since jemalloc reuses freed pages.
- One connection carries 2.3 to 3.3 GiB/s, and a move has two sources, so a peer has only one.
- Tenants' connections use the same record layer: 4 KiB calls at depth 32 rose from 185,000 to 238,000 per second to 378,000
  to 473,000, and an idle connection fell from 57 to 31 kB for both ends.

## Requests on the event loop

In a drain, wake-ups are a large part of the threads' profile. Commit 70cd469 therefore left only the replies to the threads,
which saves two of six wake-ups per call, and is 60 lines shorter. `bench/drain --kinds block --no-aged --data-size 4G
--copies 64 --tenant-iops 500 --probe-count 2`, under `perf record`, two alternating runs:

| design | ratio | CPU s per GiB of all nodes | of the bulk threads, second run |
|---|---|---|---|
| Both directions in the background (kept) | 2.09, 2.10 | 4.50, 4.65 | 1.57 |
| Only replies | 2.28, 2.25 | 4.57, 5.07 | 1.53 |

The guess was a gain of 0.4 s per GiB. A system call on the loop costs as much as the wake-up that it replaces, at least
where the kernel delivers the packet inside the sender's call, as on emulated links. Commit bc9b966 removes it.

Of the 1.57 s, `sendmsg` and `recv` are 0.70, with 0.32 of the emulated network's packet processing inside them. The cipher
is 0.23, sleeping and waking 0.24, and gathering a record's content 0.12. That last copy was a loop, since libstdc++ 12 does
not turn `ranges::copy` of constant characters into `memmove`. Replacing it made no difference beyond the noise in `rpc_benchmark`.

With all of this, `bench/move --directory /dev/shm --only contiguous` at a load average of 44 moved 1,363, 1,704 and
1,594 MiB/s, for 2.7, 2.6 and 2.8 CPU s per GiB. Each source used 0.5 of them, and the destination the rest.

## Priority

`SCHED_IDLE` and nice 19 leave a thread 0.3% and 1.5% of a CPU that it shares with a busy one, so a drain would stop on a busy
host. Those two are the scheduler's weights, not measurements. At nice 5, on two CPUs beside two spinning processes, pulls
of 1 MiB kept 327 of 1,371 MiB/s (one run), which is the expected quarter. The queues between the loop and the threads
have no lock, which a preempted thread of low priority could hold while tenants wait.

## The cipher without AVX-512

On a Zen 3, OpenSSL's cipher was the largest item of a drain's profile: 0.9 of the transfer threads' 3.5 s per GiB. That CPU has VAES and VPCLMULQDQ on 256 bits,
which OpenSSL 3.0 and Multi-Buffer 1.3 use only together with AVX-512, and the kernel has no kernel TLS. Commit b73412a0 has an own implementation for such CPUs, which agreed with OpenSSL in its tests.
**It was removed:** a cipher without independent review, on by default, is the wrong risk for a tenth of a drain's time. Libgcrypt, below, has a part of that gain.

| 32-vCPU Zen 3 VM | OpenSSL | own |
|---|---|---|
| Records of 16 KiB on one idle CPU, s per GiB | 0.26 | 0.14 to encrypt, 0.12 to decrypt |
| `bench/drain --no-aged --link-rate 25gbit --data-size 10G`, without the wait for balancing: ratio | 2.62, 2.71 | 2.30, 2.43 |
| Its CPU s per GiB, with the tenants' requests | 6.7, 6.9 | 5.9, 6.1 |
| Of that, the sending and receiving threads | 3.1, 3.2 | 2.7, 2.7 |
| The same with `--load none`: ratio; CPU s per GiB | 1.76; 4.9 | 1.79; 4.9 |

The last row is one run each, and shows no gain; its threads took 2.9 and 2.7 s per GiB, and other work as much more.

That comparison used one idle CPU. The VM's vCPUs share cores, so a later one also ran on all 32 at once. Seconds per GiB in records of 16 KiB, one run each:

| Debian 12's library | one CPU | all CPUs | |
|---|---|---|---|
| OpenSSL 3.0, GCM | 0.27 | 0.51 | Kept for CPUs without VAES, and for kernels in FIPS mode, where Libgcrypt refuses the caller's nonce |
| Multi-Buffer 1.3, GCM with AVX2 | 0.26 | 0.46 | |
| Libgcrypt 1.10, GCM | 0.25 | 0.32 | **Chosen** for VAES without AVX-512. It uses VAES for the counter mode, and the records do not change |
| OpenSSL; Libgcrypt, OCB | 0.14; 0.08 | 0.24; 0.10 | Rejected: TLS 1.3 has no such cipher suite, so the records would follow no standard. It would save 0.4 s per GiB more |

By this table Libgcrypt saves 0.4 s per moved GiB. A drain shows less, and only together with other changes: one large volume fell from 3.6 to 3.4 s per GiB. The run that had the cipher as its only change was lost to steal time.
