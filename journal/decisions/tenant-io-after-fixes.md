# What the fixes of 0.3.0 cost tenants

The closed-connection rule, duplicate log records, write pacing and the mount's permission checks each add work to a
tenant's request, and each was timed only on a loaded machine. The limit was 5% for any job.

`bench/io --duration 1500ms --data-size 1G` on an idle 32-vCPU VM, alternating, per second in run order:

| job | 8336441 | ae78515 | change of the median |
|---|---|---|---|
| `disk_read_4k_depth_32`, without fhv | 113,095, 97,714, 125,166 | 111,229, 108,550, 80,889 | -4% |
| `nbd_read_4k_depth_1` | 5,941, 5,838, 5,223 | 6,053, 5,582, 6,069 | +4% |
| `nbd_read_4k_depth_32` | 52,373, 46,554, 51,100 | 57,881, 55,070, 53,891 | +8% |
| `nbd_read_1m_depth_8` | 2,196, 1,402, 1,763 | 1,922, 1,740, 2,154 | +9% |
| `nbd_write_4k_depth_1` | 3,007, 2,229, 2,470 | 2,283, 2,193, 2,405 | -8% |
| `nbd_write_4k_depth_32` | 34,720, 32,991, 38,116 | 33,777, 35,059, 33,352 | -3% |
| `nbd_write_1m_depth_8` | 977, 934, 1,085 | 960, 912, 1,203 | -2% |
| `nbd_write_4k_4_volumes_prefilled` | 66,466, 55,678, 57,081 | 65,684, 59,328, 60,417 | +6% |
| `s3_get_4k_cached` | 149,789, 138,872, 162,501 | 149,832, 146,417, 122,815 | -2% |
| `s3_put_4k` | 32,929, 36,353, 33,778 | 35,780, 42,919, 35,400 | +6% |
| `s3_put_1m` | 1,238, 1,410, 1,520 | 1,510, 1,381, 1,506 | +7% |
| `s3_get_1m` | 2,171, 1,752, 2,222 | 2,217, 1,953, 2,372 | +2% |
| `nfs_create_fsync_16` | 3,871, 3,770, 2,915 | 3,159, 3,198, 3,949 | -15% |
| `file_write_1m_8` | 952, 924, 913 | 983, 916, 837 | -1% |
| `file_create_fsync_16` | 5,438, 5,310, 5,332 | 4,057, 3,616, 3,462 | **-32%** |
| `file_stat_1` | 7,409, 7,759, 7,076 | 6,238, 5,356, 4,179 | **-28%** |
| `file_stat_16` | 30,378, 31,477, 26,795 | 20,033, 18,526, 18,922 | **-38%** |

The mount's metadata jobs are clearly slower. With `default_permissions` the kernel sends one more request per directory of a
path, and [file-permissions.md](file-permissions.md) has what was already won back. [file-request-cost.md](file-request-cost.md)
has the later work. The ranges of depth-1 writes and of NFS overlap, so three runs neither show nor exclude a loss there.

Deep reads stay far from 80,000 per second. The disk alone gives 110,000 at this depth, which is 290 µs per read. The target
allows 400 µs, so fio, the gateway, the owner and their four messages would have 110 µs in all; they take 290.
[block-io-path.md](block-io-path.md) divides that time. Loopback connections use no TLS, so the new record layer has no part
in these figures.

## The complete comparison

`bench/io --duration 1s --data-size 512M` on an idle 32-vCPU VM, in three alternating passes, without the `file_cached` jobs. The binary was
51b968b with the switches of the experiment in [full-disks.md](full-disks.md) at their defaults. The ratio is that of the medians, with the range of the pairs.

| per second | 8336441 | 51b968b | ratio |
|---|---|---|---|
| `nbd_read_4k_depth_1` | 5,676, 6,438, 5,299 | 5,604, 5,191, 5,382 | **0.95** (0.81–1.02) |
| `nbd_read_4k_depth_32` | 58,376, 58,807, 46,289 | 45,735, 54,628, 50,330 | **0.86** (0.78–1.09) |
| `nbd_read_1m_depth_8` | 2,087, 1,953, 1,924 | 1,863, 1,638, 1,763 | **0.90** (0.84–0.92) |
| `nbd_write_4k_depth_1` | 2,759, 2,561, 2,149 | 2,512, 2,427, 2,566 | 0.98 (0.91–1.19) |
| `nbd_write_4k_depth_32` | 40,775, 34,345, 32,726 | 36,809, 36,219, 35,364 | 1.05 (0.90–1.08) |
| `nbd_write_4k_depth_32_zipf` | 37,534, 34,112, 32,740 | 34,930, 38,951, 30,926 | 1.02 (0.93–1.14) |
| `nbd_write_1m_depth_8` | 805, 954, 772 | 1,042, 1,112, 957 | 1.29 (1.17–1.29) |
| `nbd_write_4k_4_volumes_prefilled` | 70,176, 71,161, 67,950 | 62,051, 65,085, 65,262 | **0.93** (0.88–0.96) |
| `nbd_write_4k_4_volumes_thin` | 66,346, 70,311, 65,208 | 58,698, 61,555, 63,198 | **0.93** (0.88–0.97) |
| `nbd_write_4k_depth_1_beside_hot_volume` | 1,278, 1,302, 1,080 | 1,022, 988, 870 | **0.77** (0.76–0.81) |
| `s3_get_4k_cached` | 177,476, 192,228, 198,158 | 161,082, 165,865, 194,226 | **0.86** (0.86–0.98) |
| `s3_list_1000` | 392, 469, 588 | 581, 641, 538 | 1.24 (0.91–1.48) |
| `s3_put_4k_depth_1` | 1,982, 2,083, 1,899 | 1,942, 2,039, 2,169 | 1.03 (0.98–1.14) |
| `s3_put_4k` | 44,484, 48,668, 45,518 | 46,840, 49,461, 49,107 | 1.08 (1.02–1.08) |
| `s3_put_1m` | 2,321, 2,335, 1,818 | 2,252, 2,353, 2,171 | 0.97 (0.97–1.19) |
| `s3_get_1m` | 2,859, 2,601, 3,098 | 2,501, 2,869, 2,914 | 1.00 (0.87–1.10) |
| `file_create_fsync_1` | 743, 721, 852 | 763, 915, 750 | 1.03 (0.88–1.27) |
| `file_create_fsync_16` | 5,364, 5,516, 5,068 | 4,408, 4,683, 4,402 | **0.82** (0.82–0.87) |
| `file_stat_1` | 5,880, 7,526, 7,687 | 8,851, 11,082, 8,489 | 1.18 (1.10–1.51) |
| `file_stat_16` | 26,011, 28,704, 34,193 | 33,111, 35,037, 29,074 | 1.15 (0.85–1.27) |
| `file_read_4k_1` | 3,226, 3,427, 3,743 | 4,614, 4,998, 4,622 | 1.35 (1.23–1.46) |
| `file_untar` | 329, 364, 394 | 379, 470, 392 | 1.08 (0.99–1.29) |
| `file_write_4k_shared_16` | 20,626, 21,507, 19,771 | 18,966, 18,951, 20,867 | **0.92** (0.88–1.06) |
| `file_write_1m_1` | 279, 353, 294 | 304, 318, 383 | 1.08 (0.90–1.30) |
| `file_write_1m_8` | 962, 1,071, 973 | 918, 868, 831 | **0.89** (0.81–0.95) |
| `file_write_1m_unaligned_8` | 823, 834, 773 | 823, 818, 820 | 1.00 (0.98–1.06) |
| `file_read_1m_8` | 1,113, 1,384, 1,004 | 1,430, 1,174, 1,571 | 1.28 (0.85–1.56) |
| `nfs_create_fsync_1` | 571, 619, 575 | 523, 273, 642 | **0.91** (0.44–1.12) |
| `nfs_create_fsync_16` | 4,002, 3,596, 3,172 | 3,547, 1,255, 3,505 | 0.97 (0.35–1.10) |
| `nfs_stat_1` | 3,383, 3,917, 3,440 | 3,462, 423, 3,879 | 1.01 (0.11–1.13) |
| `nfs_stat_16` | 15,544, 14,289, 16,008 | 14,627, 8,053, 15,443 | **0.94** (0.56–0.96) |
| `nfs_untar` | 319, 336, 331 | 343, 78, 331 | 1.00 (0.23–1.08) |
| `nfs_write_1m_1` | 360, 309, 292 | 387, 228, 330 | 1.07 (0.74–1.13) |
| `nfs_write_1m_8` | 746, 974, 854 | 846, 902, 1,005 | 1.06 (0.93–1.18) |

The median interruption of a handoff was 3.7, 3.4 and 3.8 ms against 3.9 and 3.9, and its p99 8.4, 6.7 and 6.8 ms against 7.7 and 7.8. That job
takes 50 s with 8336441 and 17 s now, and one pass of 8336441 exceeded its limit of 55 s.

Twelve jobs miss the limit. For six, every run is slower than every run of 8336441: 1 MiB NBD reads, both jobs with four volumes, writes beside a
hot volume, 16 creators and the mount's 1 MiB writes to 8 files. Only the creators have a known cause, the permission checks; the others were
not profiled. The ranges of the other six overlap. In the second pass of 51b968b the VM waited 30 s for its host's CPUs, against 0.5 s in
the others, which probably explains that pass's NFS figures and with them the two NFS medians.

## Causes of the slower jobs

These compare 8336441 with c50b799, in which temporary switches disabled single changes. The 32-vCPU VM had 40 to 160 runnable threads
unless a row says idle. Under that load no loop polls, rates are noise, and the CPU time of identical code differed by up to 15%.

| job | finding | cause |
|---|---|---|
| `s3_get_4k_cached` | Idle, the gateway has 200 context switches per 1,000 gets against 3, and makes 123,000 gets/s against 159,000 and 189,000. With one `PollPolicy` score instead of one per `MessageEvent`, it has 3 and makes 146,000. Without the mirror's wake-up message it has 257. One run per variant. | The separate scores stop most polling. Their share of the loss is unknown. |
| `nbd_write_4k_depth_1_beside_hot_volume` | Idle, with `--data-size 64M`: 643, 768, 829 writes/s against 760, 812, 558, so the loss did not reproduce. Disabling duplicate records or the separate scores gained nothing. Loaded, the owner and the gateway take 4 to 26% more CPU time per write. | Unknown |
| `nbd_write_4k_4_volumes_prefilled` | 87 µs of CPU time per write against 80, and 83 without duplicate records. The profile adds the extent cache's page lookup (4.7 µs, against about 3.5 µs saved in the index), and about 1 µs each for the closed-connection rule and clock reads. | Probably the sum of these costs |
| `nbd_read_4k_depth_32` | 60 µs per read against 50, and 65 against 54. 0462de4 takes 57 against 50. No function adds more than 1 µs. | Probably more work per request, spread over the path |
| `nbd_read_1m_depth_8` | The owner and the gateway take 1,720 µs per read against 1,760. The AVX-512 hash is not consistently slower than the AVX2 one. | Unknown |
| `file_write_1m_8` | The mount reads `/proc/TID/syscall` once per extending write, to detect appends, and sends 574 replies against 437 for 256 writes. Disabling the read or the reply threads had no effect beyond the noise. | Unknown |
