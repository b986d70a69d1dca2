# Closing the losses of 0.4.0 by their own scripts

## Problem

Each lost write or wrong answer of 0.4.0 had a script that exits 1 if its bug shows, 0 if it does not, and 2 on an error of its own. The README of
170f430 names 32, which are in `tests/known_bugs/scripts` of that commit. The fixes replaced mechanisms, so seven scripts now end with 2, which proves nothing.

## Results

The scripts ran unchanged from a checkout of 170f430, with `FHV_BINARY` set to the program of 0.5.0, and `FHV_PREVIOUS_BINARY` to that of 53698ab. Each one's file in
[bugs/](../bugs) names its test in CI.

| scripts | exit status | meaning |
|---|---|---|
| `append_leaves_wrong_offset`, `contained_mount_loses_groups`, `fragmented_overwrite_blocks_loop`, `idle_client_predates_upgrade`, `k5_stale_writer`, `k7_silent_rollback`, `k8`, `k20_old_generation_revives`, `locked_pwrite_fails_fsync`, `mapping_zeroes_appended_data`, `parent_of_moved_directory_is_stale`, `refused_lock_fetch_keeps_size`, `revival_while_successors_are_down`, `shared_page_fails_writeback`, `small_writev_not_atomic`, `stale_attributes_without_probe`, `tcp_reader_reads_next_export`, `two_old_registrars`, `uncounted_lost_records_hide_volume`, `uncounted_nfs_mount` | 0 | Fixed |
| `copy_hides_changed_file`, `k3`, `k9`, `k10`, `nfs_open_skips_truncation` | 1 | Limits of Linux's clients or of the protocols. The manual has them, and `tests/known_bugs` their expected failures |
| `k34`, `k23_false_position` | 2 | They stop at the [refusal of a program before 0.4](refusing-programs-before-0.4.md), which `security_test.cpp` asserts |
| The five NFS scripts of the next table | 2 | Their set-up requires `NFS3ERR_JUKEBOX` for a change, which the [fix](nfs-refusals.md) removed |

## Scripts whose set-up needed the old mechanism

A copy of each NFS script accepts either refusal, and then acts as Linux does: after `NFS3ERR_JUKEBOX` it retries under a new transaction id, and after a close it resends
under the same one. The history is unchanged, and the final check as strict. `k23_false_position` writes its own hello, and its copy differs only in announcing the level of 0.4.

| copy of | against 0.4.0: exit 1 | against 0.5.0: exit 0 | test |
|---|---|---|---|
| `refused_late_resend_runs_twice` | The retry removes the later file | The file stays | `test_late_resends_that_meet_a_detached_tree_run_once` |
| `equal_late_resends_share_alias` | The second retry removes the later file | Both get their first statuses | The same |
| `shared_alias_fails_new_nfs_call` | A new REMOVE gets `NFS3ERR_IO` | It succeeds | The same |
| `first_nfs_retry_fails_the_others` | The retry of a replaced WRITE gets `NFS3ERR_IO` | All eight succeed, and the later data stays | `test_discarded_resend_of_a_replaced_write_gets_its_first_reply` |
| `overtaken_nfs_call_leaves_alias` | A new REMOVE gets `NFS3ERR_IO` | It succeeds | `test_call_that_its_resend_overtakes_does_not_fail_an_equal_new_call` |
| `k23_false_position` | The volume stops | It serves | `LostWrites.WitnessAndOwnerIgnoreAPositionWithTheMacOfAnother` |

The first test had been named for all five, but has neither a WRITE nor an overtaken call, so the other two were added.

A first version of the copies saw up to 36 closes in a row. That was their own fault: they took a short read for a close, and the gateway sends a reply's first byte
early, as its [probe](closed-connections.md).

## The later finds

The 21 scripts of the bugs that were found after 0.4.0's README exit 0. One, for the [retransmitted NBD writes](closed-connections.md), imports a harness that only 170f430 has,
and so runs from that checkout. It also exits 0 with `--exclusive`, `--two-gateways` and `--older-writer`.

## fsx

xfstests' `fsx` ran for 20 s with each set of options, on a default mount, and on one with `--retry-timeout` while the owner moved 30 to 35 times. All but the last set include mapped
reads and writes. No run found an error. The machine was loaded.

| options | operations without moves | with moves |
|---|---|---|
| The defaults | 16,290 | 9,094 |
| `-A` | 17,016 | 9,932 |
| `-U -l 4000000 -o 500000` | 9,112 | 5,513 |
| `-e 1 -X` | 7,381 | 4,611 |
| `-Z -R -W -r 4096 -w 4096 -t 4096` | 10,929 | 10,198 |

An earlier series, before [lookup grants](lookup-grants.md), passed too, and included `-c 20`. With that, fsx drops the whole machine's page cache at each reopen, so do not use it on a shared machine.

## The outside suites of the drivers

`csi-sanity` of csi-test 8212101b passes its 64 applicable specs with trees, with ext4 and with raw disks; the disks need a guest, where a run takes 6 minutes.
The tests of `test_proxmox.py` pass with pve-storage 9.1.26 and pve-common 9.2.15 in place of the stand-in. So does an image's life through `PVE::Storage` itself, from the parsing of
`storage.cfg` to a template, its clone and their deletion. The modules of Proxmox's other packages, such as its cluster file system, were empty stubs.
