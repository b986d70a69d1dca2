# Verdicts on the limits that 0.5.0 admitted

The manual and the journal of 0.5.0 described losses and wrong answers as limits, and some suspected bugs had no reproduction. Each needs a fix, a failed attempt, or the reason why none is possible.
"By reading" marks a verdict for which nothing was run anew.

## Lost data

| limit | verdict |
|---|---|
| Two reverted machines lose a write | [No fix is possible](reverted-machines.md#two-reverted-machines-lose-a-write-silently) |
| An old generation or a deleted volume serves again | [No fix is possible](reverted-machines.md#an-old-generation-serves-again) |
| A returning higher generation erases later writes | [Fixed](../bugs/old-disks/forgotten_generation_erases_later_writes.md), with [three cases left](reverted-machines.md#what-remains) |
| A move spreads bytes without a checksum | [Fixed](../bugs/bad-sectors/small_write_has_no_checksum.md) for new writes. No fix is possible for old ones |
| A deletion removes compliance locks | [Fixed](../bugs/s3/compliance_lock_removed.md), also [for commands of 0.5](../bugs/s3/previous_command_deletes_locked_versions.md) |
| An erased node loses its cordon | [Fixed](../bugs/membership/erased_node_loses_cordon.md) |
| A drained node's leftover copy takes over | No loss. It needs an old disk and a crash after the drain, and then that copy is the only one that runs. A [directed scenario](erasure-decision.md) lost no write |
| Damage to the last write passes for a torn tail | [No loss](../bugs/store/damaged_last_write.md): the position file shows it, and the other copy supplies the write |
| `retire --powered-off` or `node skip` with a false assertion | No fix is possible. The survivors see the same messages whether the others are off or cut off, and the same disks whether a machine lost power or was reverted by under a second. The command exists to decide what they cannot. The model has both counterexamples (`RetirementForksIfItRunsWithAFalseAssertion`, [`skips_with_reverted_copy`](missing-host.md)) |
| A proxy hides its client's close | No fix is possible without `--proxied`: until the proxy closes, the gateway receives the same bytes as from an open client ([options](closed-connections.md)) |
| A reverted NFS client repeats a call | [No fix is possible](../bugs/nfs/k3.md) |
| Two NFS clients' appends overwrite each other | No fix is possible. An NFSv3 `WRITE` has an offset and no append flag, so it equals an intended overwrite |
| Direct I/O into a shared mapping | [No fix is possible](../bugs/fuse/read_into_mapping_is_lost.md#buffers-that-no-mount-can-find) |
| An evicted mount loses mapped stores | See [file-capabilities.md](file-capabilities.md) |
| A vhost gateway crashes between a store and its dirty mark | See [vhost-restarts.md](vhost-restarts.md) |

## Wrong answers

| limit | verdict |
|---|---|
| A deleted volume is listed again | [Fixed](../bugs/old-disks/old_data_disks_list_deleted_volume.md) for old data disks. No fix is possible if no disk has the deletion |
| A cancelled drain revives | [Fixed](../bugs/membership/cancelled_drain_revives.md) |
| Dates stay ahead after a fast clock | [Fixed](../bugs/fuse/file_times_stay_in_future.md) for modification times and other keys. A change time, and the dates of one key's versions, must increase, since clients detect changes and order versions by them. After a date in the future has been given out, no later one can be both right and higher |
| `aws s3 sync` skips a file | [No fix is possible](../bugs/s3/copy_hides_changed_file.md) |
| Linux's NFS client reads stale data, or skips a truncation | No fix is possible ([k10](../bugs/nfs/k10.md), [truncation](../bugs/nfs/nfs_open_skips_truncation.md)) |
| Locks on a directory or a FIFO are local | [No fix is possible](../bugs/fuse/k9.md) |
| Concurrent appends leave a wrong offset | See [its file](../bugs/fuse/append_leaves_wrong_offset.md) |
| Zeros beyond the end during a truncation | See [its file](../bugs/fuse/zero_page_outlives_truncation.md) |
| Stale kernel state under a covered mount point or a lost session | See [file-attribute-probe.md](file-attribute-probe.md) |
| A vectored write of over 256 pages is interleaved | See [its file](../bugs/fuse/small_writev_not_atomic.md) |
| Bills omit writes in flight | See [tenants.md](tenants.md) |

## Suspicions that could have lost data

| suspicion | verdict |
|---|---|
| An owner of 0.4 commits an increment without its punches | Gone: [0.4 is refused](../bugs/upgrades/previous_node_gets_roles.md) |
| A backup pass clears or replaces a bucket's tenant | [Fixed](../bugs/backup/standby_accepts_revoked_key_after_set_tenant.md) |
| A pass after a failback leaves an idle volume without a shared snapshot | By reading, no loss: R42 overwrites only content that equals a snapshot, so the next pass is refused or copies in full |
| An import accepts records that form no tree | [Fixed](../bugs/backup/import_trusts_tree.md) |
| A closed connection's CORS, website or tag setting overrides a later deletion | [Fixed](../bugs/s3/closed_setting_put_overrides_later_deletion.md) for every setting |
| A range that missed a withdrawal runs the old lifecycle rules | [Fixed](../bugs/s3/withdrawn_lifecycle_rule_deletes_after_outage.md) |
| A suspension of over 7 days aborts open uploads | [Fixed](../bugs/s3/lifecycle_deletes_objects_of_suspended_tenant.md), unless no hourly scan sees the suspension |
| A second drain skips the handover of counters and audit events | Fixed, by reading: the end of a drain resets `has_queued_all_` ([disk replacements](../bugs/operations/disk_replacements_erase_usage_and_audit.md)) |
| A tenant's client sends commands beyond its role | [Fixed](../bugs/tenants/owner_ignores_tenant_role.md) |
| `node retire` of a witness prints "yes" while both copies have old disks | By reading, no loss: the old disks had lost the writes, a witness holds no data, and the copies stop by their own positions. Not reproduced |
| A killed `remove-node` takes effect much later | See [inventory.md](inventory.md) |
| A resize of a mapped device repeats writes; a vhost source replays requests; a late unpublication fences a host | See [kernel-device-resends.md](kernel-device-resends.md), [vhost-restarts.md](vhost-restarts.md) and [the CSI bug](../bugs/connectors/csi_late_unpublish_fences_new_host.md) |
| A mount without its capability, on a full node, trusts a stale size | See [file-capabilities.md](file-capabilities.md). Not reproduced |
