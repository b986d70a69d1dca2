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
