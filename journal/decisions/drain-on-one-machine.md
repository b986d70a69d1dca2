# Where the time of a drain goes on one machine

One 32-vCPU Zen 3 VM runs 4 hosts of 4 nodes, their links, tmpfs disks, gateways and tenants. The code is 15873609. The limit is the rack's bytes over the rate that tenants leave to the three
receiving links. With three hosts, the time of 90% is that of the last. [where-the-time-goes.md](where-the-time-goes.md) has the table of 100 hosts.

## The table

From the fields `phases`, `node_threads` and `busy_cores` of `bench/drain`. Each column is one run of the series below.

| | 25 Gbit/s, fresh | 25 Gbit/s, aged | 10 Gbit/s, aged |
|---|---|---|---|
| Seed; GiB | 1303; 10.0 | 1322; 10.1 | 1313; 7.9 |
| **Time; limit; ratio** | **3.12 s; 1.19 s; 2.63** | **3.60; 1.19; 3.02** | **2.83; 2.34; 1.21** |
| *Seconds until half; the last of the receiving hosts had* | | | |
| Its first move | 0.06; 0.06 | 0.05; 0.05 | 0.07; 0.07 |
| Its last witness role | 0.68; 0.68 | 0.80; 0.80 | 0.73; 0.73 |
| Its last move | 0.65; 0.66 | 3.28; 3.30 | 0.72; 0.73 |
| Its last byte | 2.84; 3.06 | 3.32; 3.48 | 2.75; 2.77 |
| Its last handoff | 2.85; 3.07 | 3.33; 3.55 | 2.77; 2.77 |
| The command's confirmation after that | 0.05 | 0.05 | 0.06 |
| *Median; slowest 1%, ms* | | | |
| A move | 2,029; 2,776 | 2,167; 3,035 | 2,064; 2,546 |
| Its queue, transfer, comparison and handoff | 1,548, 304, 5, 6; 2,523, 2,555, 25, 23 | 1,497, 230, 8, 7; 2,836, 2,766, 39, 26 | 1,559, 336, 6, 8; 2,259, 2,381, 36, 42 |
| A steady tenant's request before, and during the drain | 0.8, 2.9; 3.0, 14.5 | 0.7, 2.9; 2.3, 13.5 | 0.9, 3.0; 3.5, 11.1 |
| *Use* | | | |
| Hosts' time with a transfer running; waiting for the planner; finished | 89%; 2%; 8% | 89%; 5%; 4% | 97%; 3%; 0% |
| Receiving links, typically | 45% | 41% | 95% |
| Busy CPUs of 32; of those, gateways and generators | 24.3; 4.5 | 24.9; 4.1 | 23.0; 2.4 |
| Seconds running + waiting for a CPU: event loops | 28.8 + 8.6 | 33.8 + 10.5 | 22.8 + 5.3 |
| Receivers; senders | 15.3 + 13.4; 13.2 + 10.4 | 14.4 + 14.1; 14.3 + 11.6 | 14.6 + 8.6; 14.2 + 6.5 |
| Jobs, mostly the comparison | 4.4 + 6.5 | 9.5 + 12.9 | 6.8 + 7.5 |
| Why the last host was last | A lower rate, by 0.2 s | A lower rate, by 0.9 s, with fewer bytes | None was late |

A disk is a tmpfs here, so its time is CPU time: 4 s of the senders' and receivers' 34 in a profile of b8a1312f.

## What stands in the way

**At 25 Gbit/s the machine is busy.** The vCPUs share cores: OpenSSL's cipher takes 0.27 s per GiB on one, and 0.51 on all. So the eight idle ones are worth little.
Tenants take about 10 of the 24.5 busy CPUs. Twice the limit therefore needs moves of 3.4 s per GiB, and a ratio of 1.3 needs 2.2. They take 4.5: without tenants, the ratio is 1.69.

That profile has these passes over each byte, in CPU s for 10 GiB. The rest is flat.

| pass | s | why it remains |
|---|---|---|
| Cipher | 9.5 | [Libgcrypt](bulk-network-path.md#the-cipher-without-avx-512) removes up to a third. OCB is not TLS |
| TCP and the emulated links, in the transfers' threads | 6.7 | A NIC and a switch would do the links' half |
| The kernel's five copies, and new tmpfs pages | 7.2 | A disk has only the two of the sockets. A veth link copies `MSG_ZEROCOPY` data anyway |
| Six hashes; four copies in user space | 3.5; 2.6 | Sending stored frames unchanged would save at most 4 s, or 5% of the machine's time. It was not built: an aged piece's partial frames add a tenth to the links, and carry other tenants' bytes |
| Event loops, without tenants | 11 | About half is the 1,200 role changes. Its largest handler has 4%. A move still makes 26 calls |

**At 10 Gbit/s the links are full.** Headers take 5%, and the start and the end about 0.3 s. Both final runs are within 4% of the target.

**The tenants' p99** is waits for CPUs that the emulated hosts share. [The idle class](drain-tenant-tail.md#the-idle-class-with-a-way-back) removes two thirds of the loops' waits, and still leaves 10 ms.

## Against 0.4.0

Alternating runs on new seeds, with all three kinds, the wait for balancing and the read-back. None had an error or a wrong block. Each cell is this version; 0.4.0.
**The hypervisor spoiled the first four pairs,** and the time ended before the last run of 0.4.0.

| setting | seed | stolen s | ratio | p99 of steady tenants, ms | of moved volumes | CPU s per GiB |
|---|---|---|---|---|---|---|
| 25 Gbit/s, fresh | 1301 | 539; 994 | 30.3; 56.7 | 3,490; 171 | 1,708; 553 | 31; 56 |
| 10 Gbit/s, aged | 1311 | 50; 40 | 2.44; 3.29 | 37; 29 | 37; 35 | 10.0; 13.2 |
| 25 Gbit/s, aged | 1321 | 25; 89 | 3.66; 8.83 | 21; 27 | 21; 126 | 7.4; 14.7 |
| 25 Gbit/s, fresh | 1302 | 34; 56 | 3.84; 6.40 | 30; 18 | 243; 18 | 7.0; 11.2 |
| 10 Gbit/s, aged | 1312 | 0; 0 | 1.17; 1.57 | 12; 16 | 12; 16 | 6.9; 9.6 |
| 25 Gbit/s, aged | 1322 | 1; 2 | 3.02; 4.70 | 14; 24 | 14; 23 | 7.5; 11.6 |
| 25 Gbit/s, fresh | 1303 | 3; 2 | 2.63; 4.27 | 15; 23 | 14; 26 | 6.3; 10.3 |
| 10 Gbit/s, aged | 1313 | 2; 0 | 1.21; 1.65 | 11; 15 | 11; 18 | 7.6; 10.3 |
| 25 Gbit/s, aged | 1323 | 1 | 3.05 | 15 | 177 | 7.6 |

Steady tenants are better off than with 0.4.0 in all four undisturbed pairs, and worse off in three of the four disturbed ones. The ratio of 2.63 is above the 2.35 of the tuning run, which had
another seed, chunks of 4 MiB, less steal time, and no waits in its threads' load. One run cannot tell which of these matters.

One large volume and a drain without tenants were measured only with the tuning's switches, at 3.4 and 4.5 CPU s per GiB. A drain on a real disk has still not been run on this machine.
