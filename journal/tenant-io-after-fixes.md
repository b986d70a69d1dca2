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
