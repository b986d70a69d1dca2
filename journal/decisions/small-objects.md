# Where a small object's bytes live

## Problem

A 4 KiB object can be a value in the index, or an extent that the same command writes. Either is one round trip. The
first design (commit 0afce37) stored up to 8 KiB inline, on the guess that only the index has a cache and that a second
lookup would dominate a get. All runs below shared the machine with a load average of 60 to 200 on 32 cores, so the
rates are noisy. The bytes written and the memory hardly depend on that.

## Inline or extent

`bench/io s3_get_4k_cached s3_list_1000 s3_put_4k`, two binaries that differ only in `kMaxInlineSize`, alternately:

| three runs of 8 s | inline | extent |
|---|---|---|
| disk bytes per client byte, put | 9.0, 6.7, 9.0 | 4.5, 4.5, 4.5 |
| puts per second | 5,577, 4,918, 5,862 | 5,279, 2,867, 1,898 |
| median page of 1,000 keys | 7.4, 6.9, 6.8 ms | 2.5, 3.0, 1.8 ms |
| largest process after the puts | 226 to 255 MiB | 58 to 90 MiB |
| gets per second | 22,452, 14,402, 10,181 | 12,275, 6,928, 8,833 |

Inline won on gets, and on put rate while other programs saturated the disk. It lost all the same: its write
amplification comes from compaction, so it grows with the bucket, and this bucket held under 300 MiB. Every listing also
read the objects. The limit is 1 KiB since 9fe7e3d. With the store's later changes, a 4 KiB put writes 2.4 to 2.8 bytes.

## Getting the cached get back

- Not built: a gateway cache that is valid while the bucket's sequence is unchanged. One check would cover a batch of
  gets, but any write would empty it, so it helps a read-only benchmark more than real traffic.
- Built: an extent's bytes never change under its id, so a get names the version that the gateway holds and the owner
  leaves out the data if that is current. Authorization and the R8 confirmation are untouched.

With the cache, 4-second runs from a cold start gave 13,700 to 26,200 gets/s against 8,800 to 24,200 for inline objects,
which is equal within the noise. The first profile still showed disk reads: at those rates the run ended before the
cache was full, so the job now warms it. Warm, the best run reached 65,900/s. About half of the samples of both gateway
and owner are in the kernel, in `sendmsg` and wake-ups. Batching several gets into one command was not tried.

## Moving ten million of them

The first move reached 52% of a 200 Mbit/s link. The destination's event loop was 74% busy, half of it looking up each
merged key in RocksDB to compare stamps. A seed's keys are sorted and nearly all new, so one seek now proves a whole
range absent (1b07014). On the same 2.0 GiB bucket, with only that change:

| order of runs | share of the link | CPU of the destination's event loop |
|---|---|---|
| with | 63% | 38 s |
| without | 39% | 77 s |
| with | 67% | 37 s |

The target is 80%. No event loop should be saturated at that CPU time, and the rest of the gap was not isolated. The
share counts allocated bytes only, so the framing of each 211-byte entry and the concurrent writer count against it.

## The same moves on a quiet machine

The shares above were the load's. On an idle 8-vCPU VM the unchanged code moved a 10-million-object bucket at 98% of the
link, 300,000 files of 1 KiB at 95%, and a directory of a million entries at 180%, since LZ4 sends 0.46 bytes per allocated
byte of it (0.93 for the bucket, 0.96 for the files, with the headers of TCP and TLS). A columnar encoding with zstd was
therefore not built: it would need a negotiation between versions, for objects of a size that is rare.

What remained was the tenant's latency. A source read, encoded and compressed 4,096 keys without a pause, for up to four
pulls in a row, and encoded each batch a second time to learn its size. A chunk now has at most 1,024 keys, its values
share buffers, and the size is estimated. With only those changes, two alternating runs, for a client that writes every
2 ms:

| move | p99 before | p99 after | longest before | longest after |
|---|---|---|---|---|
| a million entries at 50 Mbit/s | 12.1, 9.8 ms | 6.4, 6.7 ms | 23, 18 ms | 12, 13 ms |
| 2 million objects at 200 Mbit/s | 21.7, 16.0 ms | 11.8, 9.9 ms | 32, 31 ms | 22, 16 ms |

The share of the link did not fall. Lowering the budget of `read_changes` was the first draft. It would have made `fhv verify`
split the same keys six times, because verification splits a range anew after each short read.

Half of the destination's time was the search of its write buffers. Their B+ tree took its event loop from 3.8 and 4.3 s to
2.9 s for the 3 million keys of that directory.

## Checking cached objects in batches

A profile of cached gets showed the owner's one event loop 88% busy and each gateway thread about half. Only a small part
of the owner's time was the lookup; the rest was the frame, the dispatch and the coroutines of each request. A gateway
thread now collects the cached gets of one pass into a `CheckVersions` command, and keeps the attributes with the data. The
command is sent after each of those gets arrived and is confirmed like any read, so P3 holds. A stale entry costs a second
round trip, once.

On an idle 32-vCPU VM, three alternating runs of 2 s:

| | gets per second | CPU s per million |
|---|---|---|
| before | 146,100, 146,800, 139,600 | 94, 97, 105 |
| batched, 8 threads (the default) | 168,800, 178,200, 174,400 | 84, 80, 80 |
| batched, 12 threads | 145,100, 137,500, 159,300 | 130, 140, 124 |
| batched, 16 threads | 120,900, 127,100, 120,400 | 170, 174, 176 |

More threads were expected to help, and do not: the 64 connections then form smaller batches, each with its own system
calls at the owner.

A version used to be a volume and a blob id. A retirement that discards writes lets the volume issue those ids again, so
it now includes the modification time.

## Puts

Every new object loaded three empty pages of the extent cache, with a seek for each, and then needed a fourth seek: 9% of the
owner's event loop. A write at offset 0 now loads none, which leaves 4%. On the 8-vCPU VM, puts per second went from 26,594,
27,104 and 18,080 to 28,429, 26,719 and 21,802, which is within the noise, and the largest process from 70 to 85 MiB to 48 to
63 MiB. The rest of the owner's profile is flat: 20% sends, 16% index updates, 11% key lookups, 9% disk submission.

An owner also searched its index for each new key twice, to execute the put and to apply it. The second search now uses the
cached result of the first. `Table::find_value` fell from 13% to 9% of the samples in which the loop ran requests; the
machine was too busy to show a change in the rate.

## The 1 MiB put that seemed slower

Three runs on one 8-vCPU VM had given 742 MiB/s against 886 for 0.1.0. The suspects were the two changes that send a large
request before the next is read. On another such VM the loss did not appear, and one of them is a gain. Seven alternating runs:

| variant | MiB/s, median (minimum–maximum) |
|---|---|
| 0.1.0 | 1,192 (1,032–1,433) |
| e3471d8 | 1,491 (1,394–1,611) |
| a later build | 1,441 (1,267–1,572) |
| that, deferring every batch as 0.1.0 did | 1,472 (1,413–1,602) |
| that, without ending the node's pass after a large request | 1,245 (1,180–1,465) |

With the other S3 jobs before it, as in the first measurement, three runs gave 837 (757–966) for 0.1.0 and 1,210 (945–1,276)
for e3471d8. Nothing was changed. The first VM's disk was slower, so a loss on such a disk is not ruled out.
