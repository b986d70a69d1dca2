# The CPU cost of the fixes of 0.6, and of a role change

## Problem

The fixes since 0.5.0 (b8a1312f) added peer windows, a fair queue, part checksums and the spreading of drains, and each had been timed only on a loaded machine. Tenants' I/O and `bench/drain` must be no slower than in that release.
A drain of a large fleet is also thousands of small role changes, whose cost had been profiled only among 16 nodes.

*Quiet* is a 32-vCPU EPYC VM that ran nothing else, and *loaded* a Zen 4 with a load average of 20 to 50. Runs alternate, and are listed in order. None had a wrong answer.
The later binaries have [the optimizer's profile](profile-guided.md) and 0.5.0 has none. So these figures compare what users get, and the profile's tenth can hide as much added work.

## Against 0.5.0

### Drains

Quiet, with `--before 2s --seed 2101`. Each cell is b8a1312f; 53729afb. The hypervisor took 29 and 33 s from the last two runs of 53729afb, and at most 7 s from any other.

| setting | ratio | CPU s per GiB | p99 of steady tenants, ms |
|---|---|---|---|
| 25 Gbit/s, fresh, 10 GiB | 2.78, 2.94, 3.17; 2.77, 2.65, **3.94** | 7.0, 7.3, 7.6; 6.6, 6.4, 7.6 | 23, 21, 30; 20, 14, 31 |
| 10 Gbit/s, aged, 6 GiB | 1.49, 1.28, 1.34; 1.23, 1.24, **2.17** | 9.1, 8.3, 8.6; 7.6, 7.7, 9.3 | 14, 12, 13; 12, 11, 30 |

The undisturbed runs show no regression, also with the part checksums of the aged disks.

### Tenants' I/O

Quiet, with `bench/io --repeats 1 --duration 1s --data-size 512M`, per second. The handshake of 88af8fcd, since reverted, runs only when a connection opens.

| job | b8a1312f | 88af8fcd | ratio of the medians |
|---|---|---|---|
| `nbd_read_4k_depth_1` | 4,869, 5,258, 5,325, 5,081 | 5,816, 6,045, 5,942, 5,605 | 1.14 |
| `nbd_read_4k_depth_32` | 51,964, 47,409, 57,443, 51,433 | 45,388, 52,752, 48,541, 53,585 | 0.98 |
| `nbd_read_1m_depth_8` | 1,842, 1,991, 1,816, 1,708 | 1,596, 1,652, 1,801, 1,789 | **0.94** |
| The same for 4 s, on 3 GiB | 1,546, 1,730, 1,663, 1,912 | 1,411, 1,565, 1,628, 1,462 | **0.89** |
| `nbd_write_4k_depth_1` | 2,559, 2,467, 2,449, 2,575 | 2,455, 2,402, 2,726, 2,484 | 0.98 |
| `nbd_write_4k_depth_32` | 35,394, 33,177, 37,095, 36,836 | 32,213, 37,993, 39,186, 32,950 | 0.98 |
| `nbd_write_1m_depth_8` | 878, 903, 913, 1,343 | 1,286, 1,094, 1,106, 1,147 | 1.24 |
| `s3_get_4k_cached` | 168,165, 170,547, 160,820, 160,468 | 182,881, 187,803, 201,835, 177,895 | 1.13 |
| `s3_put_4k` | 38,117, 38,957, 40,620, 38,746 | 45,402, 44,463, 43,992, 44,434 | 1.14 |
| `s3_put_1m` | 1,985, 1,976, 2,119, 2,181 | 2,214, 2,239, 2,170, 1,958 | 1.07 |
| `s3_get_1m` | 3,323, 3,181, 3,024, 3,142 | 3,495, 3,138, 2,886, 2,731 | 0.95 |
| `file_create_fsync_16` | 3,278, 3,469, 3,660, 3,129 | 3,900, 3,921, 3,498, 3,944 | 1.16 |
| `file_stat_16` | 24,291, 26,420, 29,874, 26,707 | 32,698, 27,315, 27,426, 29,049 | 1.06 |
| `file_read_4k_1` | 1,602, 1,542, 1,520, 1,444 | 1,748, 1,664, 1,807, 1,715 | 1.13 |
| `file_write_4k_shared_16` | 19,154, 21,223, 18,208, 19,117 | 23,082, 21,845, 20,022, 18,928 | 1.09 |
| `file_write_1m_8` | 778, 800, 813, 788 | 911, 955, 934, 800 | 1.16 |
| `file_read_1m_8` | 1,446, 1,730, 1,561, 1,778 | 1,267, 1,480, 1,369, 1,506 | **0.87** |
| The same on 3 GiB | 1,305, 1,740, 1,627, 1,772 | 857, 1,500, 1,692, 1,416 | **0.87** |

**Reads of 1 MiB miss the target,** by 5 to 13%. The ranges overlap, but 14 of the 16 pairs through NBD and the mount are slower. The cause was not found. The diff of that path adds no work per byte.
Without polling, 53729afb takes 0.96 and 1.03 times the CPU time for such an NBD read, in tmpfs and on the disk. Three explanations are untested: the polling of the loops, the optimizer's profile, and
the commits between 53729afb and 88af8fcd. The old version also always ran first in a pair.

Loaded, `bench/io` could not tell the versions apart: one job varied sevenfold. `bench/request-cost`, which now has NBD jobs and large objects, could. These are the CPU times of 53729afb over b8a1312f, in 8 rounds with `FHV_POLLING=off`:

| NBD | 4 KiB, depth 1 | 4 KiB, depth 32 | 1 MiB |
|---|---|---|---|
| Read | 0.81 | 0.97 | 0.96 |
| Write | 0.89 | 0.88 | 0.84 |

Gets of 512 bytes, 4 KiB and 1 MiB had 0.96, 0.99 and 0.96, and puts of 4 KiB 1.01. Through a mount, a creation had 0.98, `stat` 0.94, an open and read 0.97, and shared writes 1.05.

## A role change

### Where its time went

Among 16 nodes, all connections are open and the profile is flat. In a wide fleet most pairs of nodes have not met: a role change opened 3 connections among 32 nodes, 5 among 48, and 13 among 96 with few changes per node.
They have many causes, of which the largest, the location hints, has a ninth. Among 48 nodes the handshakes' cryptography was **27% of all CPU time**, and most of that was not arithmetic: OpenSSL 3.0 looks algorithms up by name,
allocates for each step of the key schedule, and discloses the secrets only as hexadecimal text.

| option | result |
|---|---|
| Fewer signature algorithms, ciphers or registered names in OpenSSL | 475 to 511 µs per handshake in a loop, against 488 |
| No X25519 exchange | Not built: it gives up forward secrecy |
| Resuming a pair's earlier session | Not built. Most of OpenSSL's overhead would stay |
| The handshake's messages and key schedule in fhv, with OpenSSL's X25519, HMAC and SHA-256 | Built in 88af8fcd, and reverted. With one cipher, one group and no certificate it was about 550 lines, and the wire was unchanged |
| **OpenSSL's handshake, with SHA-256 and HMAC looked up once for fhv's own uses** | Chosen (ce1d8ff7) |
| Sending each side's hello and its first TLS message in one packet | 732, 641, 626 µs per connection against 714, 709, 676, and no higher rate, since the ends no longer work at once. Not committed |

**Why 88af8fcd lost.** It put an unreviewed implementation of a security protocol before every connection, by default, to save 6 to 12% of a drain's CPU time and none of its duration.
It was tested against OpenSSL in both roles, with 0.5.0 in the rolling upgrade, with every byte of every message altered and truncated, and by a fuzzer, but those tests do not show that a handshake is secure. Its interoperation cases remain in `tls_records_test.cpp`.
It sent no alerts, and checked the binder before any X25519 operation. The first version lacked HelloRetryRequest, which no release needs; the existing test's OpenSSL client preferred P-384, and showed that.

### Each change

| change | by itself, loaded |
|---|---|
| SHA-256 and HMAC are looked up once | A MAC takes 0.9, 1.1, 1.2 µs instead of 1.9, 1.8, 1.9, and a digest 0.13 to 0.18 instead of 0.46. Echoes, positions and NFS handles use them too |
| The handshake of 88af8fcd (reverted) | A connection and a call (`rpc_benchmark --tls`) take 482, 468, 577 µs instead of 778, 794, 810; without TLS, 167 to 191 |
| Both | In the profile of 600 role changes among 48 nodes, cryptography takes 1.5 and 1.3 s instead of 2.6 and 2.9, and the nodes 10.0 and 8.3 s instead of 10.5 and 11.2 |
| A node's status looks each copy up once | 102 and 73 ms of that profile instead of 112 and 106, which is within the noise. With 600 volumes per node, the status was 8% of the event loops |

Quiet, with about 900 role changes: `FHV_POLLING=off bench/drain --no-aged --link-rate 1gbit --data-size 100M --load none --copies 600 --kinds block --nodes 96 --racks 12 --scan-interval 3s --before 1s --seed 2102`.
The middle rows are 88af8fcd with the former `tls_stream.cpp`, and `crypto.cpp`.

| version | the nodes' CPU s | median | median move, ms | drain, s |
|---|---|---|---|---|
| b8a1312f | 17.1, 18.3, 18.7, 18.3 | 18.3 | | 2.1, 2.4, 2.8, 2.2 |
| Neither change | 14.0, 18.0, 15.3, 15.1 | 15.2 | 19.4, 20.8, 19.5, 18.3 | 1.7, 2.7, 1.4, 1.8 |
| **The lookups** (kept) | 15.2, 16.9, 15.6, 17.7 | 16.2 | 20.2, 20.0, 18.0, 20.5 | 1.1, 1.9, 2.1, 2.2 |
| Also the handshake (reverted) | 15.2, 15.8, 13.5, 13.5 | 14.4 | 17.9, 18.4, 17.3, 14.7 | 2.1, 2.0, 1.4, 2.4 |

So the handshake of 88af8fcd saved 6 to 12% of the CPU time, with overlapping ranges, and a tenth of a move's latency. The lookups are not visible. **The drain's time did not improve**: [the pacer](drain-start-rate.md) sets it.
On the loaded machine, 1,808 changes among 120 nodes on 100 Mbit/s took 47 s, of which the hosts waited for it during 87%.

## What remains

OpenSSL's handshakes still take about a quarter of a role change's CPU time among 48 nodes.

**The cost per moved GiB is unchanged.** Without tenants it was 4.1 s on the loaded machine:

| | s per GiB |
|---|---|
| The kernel's copies, and its zeroing of new socket and tmpfs pages | 0.54; 0.29 |
| The rest of the kernel in the transfers' threads: TCP, the emulated links and wake-ups | 0.9 |
| Cipher; hashes; copies in user space | 0.33; 0.28; 0.22 |
| Event loops: 600 role changes, and the chunks | 1.07 |

No function of fhv has more than 5%, and [earlier work](transfer-cpu.md) has tried the fusions. With tenants the loops are flat too.

A role change still makes about 39 calls, and the system calls that send and await them are 40% of the loops. Five are `keep_position`, five are for gateways' leases, and five are exchanges. [The rules](move-calls.md#the-floor) require most of them.

| not built | estimate |
|---|---|
| Looking up a volume's members instead of copying the inventory, several times per move | 2% of a move at 600 nodes, and growing with the fleet |
| A status request without the totals, for the owner's check of drains | 2% at 200 volumes per node |
| A hash table for `find_volume` | 1% of a node with many tenants. The request's second lookup, which a fix added, is not among its five largest callers |
| A faster X25519 key generation than OpenSSL's portable one | 4% of a role change, for a further library |
| One source for a volume of a few chunks | 1.5 connections per move |

## After the last change of the pull window

Quiet, b8a1312f against 05d3d492, which includes 98fc592a. Both are from `make build`, and run with their own `bench/` and `fhv-load`. So 05d3d492 has the stored profile of 4d665263, which omits the functions
that changed since, and b8a1312f has none. There were three pairs, and the old version again ran first in each. No completed drain had a tenant error, a wrong block or a failover.

### Drains

`bench/drain --data-size 8G --before 2s --seed 2201`, which is aged and has 10 Gbit/s:

| | b8a1312f | 05d3d492 |
|---|---|---|
| Ratio | 1.67, 1.81, 1.28 | 1.21, **1.39**, 1.25 |
| Seconds | 3.98, 4.30, 3.03 | 2.81, 3.15, 2.96 |
| CPU s per GiB | 10.0, 10.6, 8.3 | 7.6, 8.0, 7.7 |
| p99 of moved volumes before; during, ms | 10, 5, 3; 18, 38, 12 | 18, 3, 4; 14, 14, 12 |
| p99 of steady tenants before; during, ms | 9, 4, 3; 18, 20, 12 | 9, 3, 3; 13, 13, 12 |
| Stolen seconds during the drain | 4.4, 3.5, 2.5 | 0.4, 6.6, 1.7 |

The new version is faster in each pair, though the ranges overlap. **All three runs miss the target of 1.17,** and none is below the 1.17 and 1.21 that 4d665263 had on another VM with seeds 1312 and 1313 (0.4.0: 1.57, 1.65).
That commit was not in this series, so the window's own cost is unknown.

**25 Gbit/s was not measured for 05d3d492.** A timeout of 150 s covered all commands of a run, which was a wrong guess: the aged benchmark alone took 58 to 134 s with its fill and verification.
It ended `bench/drain --no-aged --link-rate 25gbit --data-size 10G --before 3s --seed 2202` in five of six runs, those of 05d3d492 after 44 to 58 s. The one complete run, of b8a1312f, took 73 s in all.
It had a ratio of 3.04, 7.6 CPU s per GiB, and a p99 of 25 ms for steady tenants.

### NBD

`bench/io --repeats 1 --duration 1s --data-size 512M 'nbd_*_4k_depth_1' 'nbd_*_4k_depth_32' 'nbd_*_1m_depth_8'`, per second:

| job | b8a1312f | 05d3d492 | ratio of the medians |
|---|---|---|---|
| `nbd_read_4k_depth_1` | 5,674, 5,041, 4,907 | 5,169, 6,805, 5,583 | 1.11 |
| `nbd_read_4k_depth_32` | 48,951, 47,074, 45,756 | 50,471, 51,535, 43,686 | 1.07 |
| `nbd_read_1m_depth_8` | 1,305, 1,600, 1,228 | 1,477, 1,735, 1,729 | 1.32 |
| `nbd_write_4k_depth_1` | 2,505, 2,122, 2,276 | 2,525, 2,485, 2,383 | 1.09 |
| `nbd_write_4k_depth_32` | 33,613, 30,065, 32,827 | 30,287, 37,216, 34,169 | 1.04 |
| `nbd_write_1m_depth_8` | 922, 848, 1,030 | 982, 1,190, 893 | 1.06 |

The ranges of every job overlap. The slower 1 MiB reads did not recur, but that shows no fix: the new version's rate is about that of 88af8fcd above, and it is b8a1312f that fell, from between 1,708 and 1,991.
One binary thus varies more between two series than the versions did within the first. The timeout left no time for the reads of 4 s on 3 GiB, and the mount and S3 were not repeated.
