# Profile-guided optimization

## Problem

A plain request cost a bucket's owner 5 to 12% more CPU time than in 0.4.0, and the limit is 5%. [Its profile is flat](request-cost.md#profile): the hottest instructions are the
first of each coroutine, and the cheap removals were used up. A move's calls and a mount's `stat` have the same kind of profile.

## Options

| option | judgement |
|---|---|
| Decode a command once; larger Bloom filters | 1 to 3% each, of one process |
| Link-time optimization | Not measured. Each of the test executables would repeat the code generation of the whole program at every link |
| Record a profile while the package is built | The tests and benchmarks would run another binary than the users, and building would need root and a cluster |
| A stored profile | Chosen. It takes 0.5 MB, and compiling takes about as long as before |

`make profile` records it from 1 s of each job of `bench/io`, `bench/vhost` and a small drain. Functions that never ran are left out, so that the compiler treats them as unknown and not as cold: repairs and
failovers keep their ordinary optimization. A function whose control flow has changed is compiled as without a profile, so a stale profile costs only its gain.

## Gain

`bench/request-cost` with 8 rounds, on a loaded machine. The figures are the CPU time per request over that of the same commit without a profile. The profile came from the same kinds of request, so other
traffic will gain less.

| request | nodes | gateway or mount | all |
|---|---|---|---|
| Cached get of 4 KiB | 0.87 | 0.94 | 0.92 |
| Put of 4 KiB | 0.90 | 0.93 | 0.91 |
| `stat`, 16 processes | 0.88 | 0.92 | 0.90 |

Copies, hashes and ciphers gain nothing, so neither does the bulk of a drain.

## What failed

mold 1.10 crashes when it links the instrumented objects. The guess was its folding of identical code, but it also crashes without that. That one build uses GNU ld.

## Against 0.4.0

At 21353153, on a loaded machine, all processes together took 1.00 times the CPU time of 0.4.0 for an uncached get of 512 bytes, 0.96 for a cached get and 0.94 for a put of 4 KiB. The nodes alone took 1.00, 0.96 and 0.91.
[performance.md](../../docs/performance.md#tenant-io) has the rates on an idle machine.
