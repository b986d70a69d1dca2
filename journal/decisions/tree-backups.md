# Backups of file trees, and a standby site

Only disks could be exported. An operator with thousands of trees had rsync, which lists every file on every run.

## The stream of a tree

| option | verdict |
|---|---|
| Walk the snapshot and write paths, as tar does | An increment needs a walk of the whole tree or of a second index. A renamed directory and hard links need path logic on both sides. Not built |
| The store's changes as they are | They contain sessions, locks and the addresses of data shards, so a stream would differ after an offload. Not built |
| The content records, and byte ranges by inode number | Chosen. The store's stamps give the change without a walk of the directories, a rename is a few records, and the bytes are read like a tenant's, wherever they are |

The price is that the records' encoding is now part of the stream's format. It already had to stay readable, and each value has a version.
The importer checks key types, order and sizes, but not that the records form a tree: the checksums protect against accidents only. ([It does now](../bugs/backup/import_trusts_tree.md).)

Inode numbers come from the mutation sequence, and an imported tree starts at sequence 1. Without `id_bound` (R43), its new files would
replace imported ones. The offset that already protected clones after an accepted loss carries the bound.

An increment reuses the disk's import: a restore of the base that waits for the importer. The comparison with the base cannot just ask
whether anything was written, since a rollback rewrites records with new change times. It compares the written records and ranges instead.

Zeros are not turned into holes as for disks, because each inode counts its allocated bytes.

**A surprise.** A test mounted an imported tree read-only in effect, and the next increment was refused. The mount had freed files that were
unlinked but retained in the snapshot. Tolerating that difference is wrong: a restore at the source can bring such a file back without
rewriting its data, which the standby would then lack. Dropping those files from the stream needs deletions of keys that the change list
does not contain. The comparison stays strict, and the manual says to mount the snapshot.

**A missed target.** After 1% of a million files of 100 bytes were rewritten, the increment's export took 1.2 s, which is 37% of the full one's
3.2 s and not 5%. The guess was that the stamps make the cost follow the change. They do so only per file of the index: the filter skips a file whose highest
stamp is old, and scans any other. A later run at a load average of 115 took 2.7 s of 6.1 s, and showed the cause. A compaction had merged the changes into all ten files of the
index's last level, so the owner read 350 MB through RocksDB's iterator, while the exporter used 0.1 s of CPU time. The profile is flat, with `memcmp` at 10%.
The floor is about 30 ms, 1% of the full export.
With 100,000 files of 8 KiB, whose data dominates, it is 2%. These remedies were considered, and [a later one](change-index.md) was built:

| remedy | estimate |
|---|---|
| A highest stamp per block of the index | Names and positions would be skipped, but a block of 8 KiB holds over 50 inodes or contents, so about half of those blocks have a change. Not 5% |
| A second index by stamp | Meets the target, and adds an entry to every write of a key, on the path of all tenants and moves |
| Each file lists its newest 2% of keys in a property | Costs only compactions and about half the memory of the Bloom filter. The 30,000 lookups would take about 150 ms, which is near 5% |
| Read the keys of the snapshot's layer | It has exactly the overwritten and deleted keys, but none of the new ones |

## The scheduled backup

The base of an increment is the standby's latest snapshot whose id the source has too, so there is no state to lose. Deleting every source
snapshot but the base looked simplest, but a second runner could then delete the snapshot that the first is committing. Only earlier ones are
deleted (R42). A later one, left by a failed attempt, is sent first, so a volume that keeps failing holds two snapshots and not one per pass.

An unchanged volume costs four reads and no write: two catalogs, and for each shard one list of changes since the base on each side.
A pass over 10,000 took 28, 30 and 32 s at a load average of 143. Before it listed the standby's changes, it took 3.3 to 3.8 s on a much less busy machine; the two were not alternated.

**Transfers did not yield to tenants** ([now they do](background-reads.md)). They are limited to four, and had a tenant's priority. `bench/standby tenant --nodes 3 --files 2000 --file-size 1048576` puts 4 KiB on four connections
beside the full backup of a bucket with the same owner. At a load average of 136, with both clusters on that machine, the tenant went from 3,800 to 4,800 puts a second to 1,600 to 2,300, and its
p99 from 6.5 to 6.9 ms to 9.8 to 15 ms. That does not separate the owner's queue from the shared cores. A smaller window than 32 MiB would slow a distant standby, and a
background class for reads would have to reach the owner's loop, its disk and its link. Neither was built.

## Access keys

A secret is derived from `cluster.secret`, so the standby needs that file and the lists of valid keys. A key's state only advances, which makes the copy
safe to repeat in either direction. A key of another system has a secret that nothing derives. A volume of such secrets would need a lookup before a signature is
checked, which anyone could trigger. They are in `cluster.secret` instead, each as a second name of an ordinary key, so revocation and scopes are unchanged. The price is one file copy per import.

## A review

A model that had not written the code read it, and wrote a failing test for each suspicion. The stream, the import and the tree's records
had no fault. These five were real, and none had reached a release.

| fault | cause | fix |
|---|---|---|
| A standby that had been written to was reported as current, with a lag of 0, for as long as the source did not change | Only the source's changes were listed | The standby's are listed too. They include a rollback's rewrites, so an empty increment and its exact comparison decide |
| After both copies had lost a sector, no later backup succeeded, even once the sector was overwritten | The snapshot of the failed attempt was always sent first | A snapshot that fails as `corrupt` is deleted |
| A bucket's keys opened any bucket of the standby with the same name and tenant, or with none | The name was taken for an identity | Keys arrive only in a stream. The separate copy carries only revocations |
| Revocations and lags stopped while 64 volumes waited for one of the four transfers | The same workers checked and waited | Two queues |
| `key import` reported success for a key whose bucket had been deleted, and `key revoke` could not remove it | Only `cluster.secret` was consulted | The import checks the listed key, and the revocation tolerates its absence |
