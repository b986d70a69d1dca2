# Journal

`decisions/` has one file for each design decision: the problem, every option with its numbers, and the wrong guesses. `bugs/` has one for each bug of a
release: how it showed, its cause, its fix and its test. An entry describes the code of its time. The [manual](../docs/README.md) describes the present.

Some entries name commits that followed b8a1312f (0.5.0) and are not in the history. Their final state is 4d665263, which belongs to 0.6.0.

## Decisions

### Ownership and old disks

- [Why each volume has a witness](decisions/witness.md)
- [Why seeding precedes the detach](decisions/seed-before-detach.md)
- [Shortening the interruption of a move](decisions/handoff-interruption.md)
- [A node checks its own disk](decisions/old-disks.md)
- [What a lost disk may not change](decisions/lost-disks.md)
- [What reverted machines can still hide](decisions/reverted-machines.md)
- [How a loss of unknown extent is stored](decisions/unknown-loss.md)
- [A host that stays down after a power loss](decisions/missing-host.md)
- [Retirement of nodes that are only frozen](decisions/retirement.md)
- [One decision that nodes can be erased](decisions/erasure-decision.md)
- [Every node stores every drain](decisions/drain-table.md)
- [Records that only refute old disks](decisions/archived-records.md)
- [Deciding a volume's state from a scan](decisions/scan-resolution.md)
- [Silence is not absence](decisions/silent-scans.md)
- [Unknown fields in configurations](decisions/unknown-fields.md)
- [Earlier programs in a fleet with shards](decisions/feature-levels.md)
- [Refusing programs before 0.4](decisions/refusing-programs-before-0.4.md)
- [A clock for deadlines that remove data](decisions/volume-clock.md)
- [The clock that starts an age or a retention](decisions/period-starts.md)

### Drains and placement

- [The first drain of 800 copies](decisions/baseline.md)
- [One reconciler for the drain command and the orchestrator](decisions/reconciler.md)
- [Placement](decisions/placement.md)
- [Bounding what each host shares with each rack](decisions/sender-bound.md)
- [Balancing a drain's senders and receivers](decisions/drain-balance.md)
- [The tail of a drain](decisions/drain-tail.md)
- [Tenants' p99 during a drain at 25 Gbit/s](decisions/drain-tenant-tail.md)
- [The order of a drain's moves at peak load](decisions/drain-at-peak-load.md)
- [Brief outages during a drain](decisions/drain-outages.md)
- [The start and the end of a drain](decisions/drain-start-and-end.md)
- [The rate at which a drain starts its role changes](decisions/drain-start-rate.md)
- [Draining a rack in which one volume holds most of the data](decisions/huge-volume-drain.md)
- [Where the time of a drain goes in 0.5.0, at full size](decisions/time-table-0.5.md)
- [Where the time of a drain goes on 100 hosts](decisions/where-the-time-goes.md)
- [Where the time of a drain goes on one machine](decisions/drain-on-one-machine.md)
- [The CPU cost of the fixes of 0.6, and of a role change](decisions/cpu-cost-0.6.md)
- [Interrupted seeds](decisions/interrupted-seeds.md)
- [When a repair starts](decisions/repair-start.md)
- [Evening out the receivers of a repair](decisions/witness-balance.md)
- [Where the seconds of a host's loss go](decisions/host-loss-timeline.md)

### Transfers

- [How a copy knows what it lacks](decisions/stamps-and-gaps.md)
- [Transfers as streams](decisions/transfer-streams.md)
- [The CPU time of a moved GiB](decisions/transfer-cpu.md)
- [The network path of transfers: threads, records and cipher](decisions/bulk-network-path.md)
- [A checksum that follows a write](decisions/write-checksums.md)
- [Checksums for the parts of an extent](decisions/part-checksums.md)
- [A checksum for every write](decisions/small-write-checksums.md)
- [Checking moved bytes, and comparing copies](decisions/end-to-end-checks.md)
- [Moving keys off the event loop](decisions/key-transfer.md)
- [Pacing transfers](decisions/transfer-pacing.md)
- [One order for all copying on a node](decisions/transfer-classes.md)
- [One pull window per host](decisions/transfer-window.md)
- [One window and one measure of progress per peer](decisions/peer-links.md)
- [The pull window's signal](decisions/queue-delay-probes.md)
- [Delay that the link's own queue does not cause](decisions/external-delay.md)
- [Filling the links of many hosts](decisions/filling-the-links.md)

### Failures and large fleets

- [Telling a congested link from a failed node](decisions/failure-detection.md)
- [False verdicts on saturated hosts](decisions/saturated-hosts.md)
- [Hung disks, partial partitions, stale inventories and slow name servers](decisions/partial-failures.md)
- [Slow hosts](decisions/slow-hosts.md)
- [Resuming the replication stream](decisions/stream-resumption.md)
- [The calls of a failover](decisions/failover-calls.md)
- [The calls of a move](decisions/move-calls.md)
- [Bounding the work that a fault causes](decisions/admission.md)
- [The order of a restarted node's catch-ups](decisions/restart-order.md)
- [Returning roles to a host that is short of CPU time](decisions/role-returns.md)
- [What the transport sends after a timeout](decisions/transport-overload.md)
- [Connections to a host with long queues](decisions/slow-handshakes.md)
- [What a client sends for stalled volumes](decisions/stalled-clients.md)
- [How a client follows the owner](decisions/client-routing.md)
- [Location hints](decisions/location-hints.md)
- [Open leases that last as long as their connection](decisions/open-leases.md)
- [Names with six dead hosts](decisions/name-index.md)
- [Creation from a sample of the nodes](decisions/sampled-creation.md)
- [An inventory that spreads by itself](decisions/inventory.md)
- [Measuring at 1,000 nodes and on 100 machines](decisions/scale-measurements.md)
- [A rack's loss during a drain, on separate hosts](decisions/rack-loss-on-separate-hosts.md)
- [4,000 nodes and 2,200 gateways: the opens collapsed the fleet](decisions/full-size-run.md)
- [Waits that remain, and why](decisions/remaining-outages.md)

### The store and the event loop

- [Extent layout: redirect-on-write, not in place](decisions/store-layout.md)
- [Store format 2: damage costs only what is damaged](decisions/store-format-2.md)
- [A packed extent index](decisions/packed-extent-index.md)
- [Index reads that do not block the event loop](decisions/cold-index.md)
- [Scans over deleted keys](decisions/deleted-keys.md)
- [Removing a large volume in steps](decisions/large-removals.md)
- [Repair when both copies are damaged](decisions/double-damage.md)
- [Full disks: growth, garbage and the reserve](decisions/full-disks.md)
- [The space ledger](decisions/space-ledger.md)
- [The space of 600 local nodes](decisions/space-of-600-local-nodes.md)
- [Bulk disk I/O in background jobs, under one scheduler](decisions/background-disk-io.md)
- [Sustained 4 KiB writes](decisions/sustained-writes.md)
- [What blocked the event loop](decisions/event-loop-stalls.md)
- [The event loop polls before it sleeps](decisions/adaptive-polling.md)
- [A hot volume's excess requests wait at its owner](decisions/fair-share.md)
- [jemalloc instead of glibc's allocator](decisions/allocator.md)
- [Compiler, coroutines and encoding](decisions/runtime-choices.md)

### Disks

- [Small changes to the NBD path](decisions/block-io-path.md)
- [Fencing the writers of a block volume](decisions/block-attachment-fencing.md)
- [Writes from a closed connection](decisions/closed-connections.md)
- [Export names with an id](decisions/export-ids.md)
- [A resize that reaches a running guest](decisions/guest-resize.md)
- [Shards](decisions/shards.md)
- [vhost-user-blk in the gateway](decisions/vhost-user-blk.md)
- [What a restarted vhost gateway may assume](decisions/vhost-restarts.md)
- [A kernel block device that survives its gateway](decisions/kernel-block-device.md)
- [A kernel device's write takes effect at most once](decisions/kernel-device-resends.md)
- [QEMU's resend takes effect at most once](decisions/nbd-resends.md)
- [A read-only raw target shares the writable device](decisions/csi-read-only-targets.md)

### File trees

- [File trees: keys, cookies and small files](decisions/file-layout.md)
- [File trees: no cache at the mount](decisions/file-coherence.md)
- [File trees: capabilities with recall](decisions/file-capabilities.md)
- [File trees: the order of a mount's waits](decisions/mount-wait-order.md)
- [File trees: the calls that bypass direct I/O](decisions/file-page-cache.md)
- [File trees: making the kernel apply a truncation or a chmod](decisions/file-attribute-probe.md)
- [File trees: the kernel's permission checks without a cache](decisions/file-permissions.md)
- [Opening a file without a durable write](decisions/lookup-grants.md)
- [File trees: winning back the cost of the permission checks](decisions/file-request-cost.md)
- [File trees: sessions, locks and unlinked files](decisions/file-sessions.md)
- [Keeping a mount's renewals and releases apart from data](decisions/mount-renewals.md)
- [File trees: where the time of a write goes](decisions/file-throughput.md)
- [How the NFS gateway refuses a change](decisions/nfs-refusals.md)
- [Data shards of a file tree](decisions/tree-shards.md)

### Buckets

- [Where a small object's bytes live](decisions/small-objects.md)
- [Large objects, gets in progress, and reclamation without timers](decisions/bucket-blobs.md)
- [Data shards of a bucket](decisions/bucket-shards.md)
- [Splitting a bucket by key range](decisions/bucket-splits.md)
- [A tenant's bucket with the name of the operator's next disk](decisions/bucket-names.md)
- [Settings, and the authorization of strangers](decisions/bucket-settings.md)
- [The cost of a plain request against 0.4.0](decisions/request-cost.md)
- [Profile-guided optimization](decisions/profile-guided.md)
- [The layout of versions, and the clock of locks](decisions/bucket-versions.md)
- [The version id of a long copy](decisions/reserved-version-ids.md)
- [Compliance locks against a forced deletion](decisions/compliance-deletion.md)
- [The cost of lifecycle rules](decisions/bucket-lifecycle.md)
- [Access keys without a central store](decisions/s3-access-keys.md)
- [What "never ignored" costs with real clients](decisions/s3-compatibility.md)

### Snapshots and backups

- [Snapshot layers](decisions/snapshot-layers.md)
- [The cut of a snapshot across shards, and who leads it](decisions/snapshot-cut.md)
- [Snapshots of buckets](decisions/bucket-snapshots.md)
- [Clones](decisions/clones.md)
- [Backup streams](decisions/backup-stream.md)
- [Backups of file trees, and a standby site](decisions/tree-backups.md)
- [Backups and clones of buckets](decisions/bucket-backups.md)
- [An index of the keys that changed since a snapshot](decisions/change-index.md)
- [Backups yield to tenants](decisions/background-reads.md)
- [Deleting a volume that is backed up](decisions/backup-base.md)
- [A backup pass follows from the state of both sites](decisions/backup-convergence.md)
- [An import's rollback needs no space](decisions/staged-imports.md)

### Operators and tenants

- [What a new operator met](decisions/operator-review.md)
- [Provisioning and drains over HTTP](decisions/provisioning-api.md)
- [Tenants' tokens and repeated creations in the HTTP API](decisions/api-tenants-and-retries.md)
- [What a bucket policy tests, and what that may cost](decisions/policy-evaluation.md)
- [Billing, one quota and suspension](decisions/tenants.md)
- [Counting each request once](decisions/billing.md)
- [A quota over all buckets of a tenant](decisions/tenant-quota.md)
- [Quotas and suspensions outside plain creations](decisions/tenant-entry-points.md)
- [Where the audit log is stored](decisions/administrative-entries.md)
- [The rolling restart](decisions/rolling-restart.md)
- [Latency by volume and tenant](decisions/latency-metrics.md)
- [Credentials are derived keys, and TLS uses them as pre-shared keys](decisions/symmetric-credentials.md)

### Tests and measurements

- [How the simulation checks the promises](decisions/simulation-design.md)
- [What the simulation found](decisions/simulation-findings.md)
- [Checking the promises on real processes](decisions/fault-checking.md)
- [Checks that 0.5.0 had relaxed](decisions/restored-checks.md)
- [A rack's loss during a drain on 100 hosts, after the last fixes](decisions/final-fleet-run.md)
- [The audit of 0.5.0](decisions/audit-0.5.md)
- [Verdicts on the limits that 0.5.0 admitted](decisions/admitted-limits.md)
- [Closing the losses of 0.4.0 by their own scripts](decisions/reproduction-scripts.md)
- [Testing the disk store's crash behaviour](decisions/store-crash-test.md)
- [Addresses and throttled links of a local cluster](decisions/local-cluster-network.md)
- [Scheduling the checks of a commit](decisions/ci-schedule.md)
- [What the fixes of 0.3.0 cost tenants](decisions/tenant-io-after-fixes.md)
- [Measurements up to release 0.2.0](decisions/measurements-0.2.md)
- [Measurements from 0.3.0 to the development of 0.5.0](decisions/measurements-0.5.md)

## Bugs

A file has the name of the bug's test or script. Names such as `k8` are the numbers of an earlier list of known issues. Where most bugs of a subsystem had one
cause, the table names it and the design that removed it.

| directory | subject | common cause |
|---|---|---|
| [membership](bugs/membership) | Drains, erasure, retirement and names | Each command inferred by itself that a node was empty. Now [one decision](decisions/erasure-decision.md) serves all, and the [inventory](decisions/inventory.md) spreads by itself |
| [fuse](bugs/fuse) | Mounts | The mount guessed what the kernel had cached. Now the tree records [capabilities](decisions/file-capabilities.md) |
| [nbd](bugs/nbd) | NBD clients and in-use checks | A reconnection states only a name. Now there are [names with an id](decisions/export-ids.md) and [leases](decisions/open-leases.md) |
| [nfs](bugs/nfs) | The NFS gateway | A refused change returned under a new transaction id. Now it is [discarded](decisions/nfs-refusals.md) |
| [space](bugs/space) | Full nodes | Every owner was offered all of a mirror's free space. Now a [ledger](decisions/space-ledger.md) reserves it |
| [old-disks](bugs/old-disks) | Old disks and accepted losses | Only other members could reveal an old disk. Now a node [checks its own](decisions/old-disks.md) |
| [upgrades](bugs/upgrades) | Mixed versions | Three releases ran side by side. Now programs before 0.4 are [refused](decisions/refusing-programs-before-0.4.md) |
| [moves](bugs/moves) | Moves, maintenance and planning | |
| [failure-detection](bugs/failure-detection) | Failovers and partitions | |
| [s3](bugs/s3) | Buckets and the S3 gateway | |
| [snapshots](bugs/snapshots) | Snapshots, clones and backups | |
| [backup](bugs/backup) | `backup run` and the standby | A pass relied on earlier passes. Now it [follows from both sites' state](decisions/backup-convergence.md) |
| [connectors](bugs/connectors) | `fhv map`, vhost, CSI and Proxmox | |
| [tenants](bugs/tenants) | Quotas, suspensions and the API | |
| [limits](bugs/limits) | Rate limits and fairness | |
| [bad-sectors](bugs/bad-sectors) | Damaged data | |
| [store](bugs/store) | The log and the index | |
| [operations](bugs/operations) | Commands, the dashboard, the package, and others | |
