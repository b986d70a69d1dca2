# jemalloc instead of glibc's allocator

## Problem

Under 4 KiB NBD writes, `malloc` and `free` were about 10% of the owner's profile and 16% of the gateway's. While 512 MiB
were written in 1 MiB requests, the gateway took 51,113 page faults, because glibc returned and remapped its buffers.

## Options

| | idle node with 50 volumes: resident, of it anonymous | CPU s per million depth-32 reads; writes |
|---|---|---|
| glibc | 20,384 kB, 3,412 kB | 26, 29, 29; 54, 57, 53 |
| static jemalloc, 4 arenas (chosen) | 21,900 kB, 4,596 kB | 24, 25, 31; 52, 52, 48 |
| static jemalloc, 1 arena | 21,304 kB, 4,060 kB | not measured |
| mimalloc, preloaded | 21,504 kB, 5,088 kB | not measured on an idle machine |

The CPU figures are from `bench/io` without polling, on an idle 32-vCPU VM. The gain on small requests is 4 to 14% in the
medians, less than the profile suggested. The gateway's faults for the same writes fell to 3,404.

Debian has no static mimalloc. One arena would make a gateway's threads share a lock for every large buffer. A pool for
coroutine frames was not built: with jemalloc, `operator new` is 2% of the profile. `thp:always` changed no rate beyond
the noise (depth-32 writes 26,466, 27,474, 28,800 against 29,691, 27,114, 27,881).
