# The audit of 0.5.0

**Problem:** Most bugs of 0.3.0 lay where new features met. The recorded campaign ran each feature of 0.5.0 with few others, and had no
client of vhost, object lock, billing, a standby or bucket snapshots. Its drains ended in an uncordon, never in an erasure. The simulation
did not reach imports, in-use checks, sessions or NFS. The tests marked `large` had not run for most of the release.

## Choices

- **Erasures run beside the other faults.** As a fault of its own, an erasure would follow its drain late and meet nothing else. A fault and
  an erasure now reserve their nodes, and wait only for each other.
- **Usage has only an upper bound during faults.** A crash may omit its node's last 5 s, and the campaign has a fault every few seconds, so a
  lower bound would be zero. The growth must be exact after the last fault.
- **A bucket's snapshot is read by restoring it**, with new keys in each round. A restore would otherwise break each key's linearizable history.
- **The simulation's new clients have volumes and fleets of their own.** Restores in the general workload would need a register model with
  restores, and would have changed every known seed. One operator who repeats each step until it succeeds knows the content exactly.

## What the simulation reaches

Line coverage of eight seeds with snapshots or a sharded tree, and of those with eight seeds of the two new fleets:

| files | before | after |
|---|---|---|
| Restores: `restore_commands`; `fleet/snapshots`; `restore_space` | 80%; 33%; 14% | 82%; 73%; 69% |
| Imports: `import_commands`; `increment`; `new_volume` | 0% | 78%; 81%; 87% |
| In-use checks: `fleet/usage` | 0% | 95% |
| Sessions; locks; capabilities | 5%; 0%; 27% | 91%; 88%; 94% |
| NFS: `service`; `resend_detector` | 0% | 81%; 79% |

Five new mutations of these files each fail within the first four seeds of their fleet. A sixth, which ignored the writers' records in the
command's check, survived: the root checks them again when the restore begins.

## Findings

| symptom | cause | outcome |
|---|---|---|
| One run of 30,000 random calls on two mounts got wrong bytes from `sendfile`, on a machine with a load of 200. A second run passed | After another mount's truncation, an append left the kernel's size too large. A page read beyond the end lowered that size to its own offset, and the next `RWF_APPEND` write was stored there, behind a hole | Fixed. Three of four runs with a log of their calls failed within 30,000 calls; afterwards 466,000 passed |
| The claim of a killed clone stayed `unknown` | Two successive faults destroyed two of its members. The campaign waits for redundancy between such faults, but no scan lists a claim | It has never served, so the campaign no longer waits for it |
| `fhv volume ranges` appeared in the audit log | A command counts as a change unless it is listed as a query | Fixed |

**Wrong guess:** The wrong bytes ended at a page boundary, which suggested a stale page left by the notification that raises the kernel's size.
They were the appended 4,096 bytes themselves.

## Runs

The machine had 32 CPUs and a load of 50 to 300, so no run measured a speed.

| run | result |
|---|---|
| The campaign with every feature and erasures, seeds 5001 to 5010; the last two at `e2dea83b` | No violation in over a million requests. Seed 5002 stopped at the claim above. Seed 5006 stopped because the harness allowed a second for reading an exited command's pipes, and passed once that was fixed |
| The upgrade from `170f430` during drains, seeds 5101 and, at `e2dea83b`, 5102 | No violation |
| 800 new simulation seeds at `e2dea83b`, with 14,884 interrupted moves | None failed |
| The tests marked `large`, at `e846d2f3` and just after, with S1 to S3 at their stated sizes | One failed, as above. Five did not run: the package from a Git URL, 1,000 local nodes, and three of the benchmarks |
| Mutations | Only the five new ones and five of moves and transfers ran. Each was caught |

## The second audit

The manual's promises on policies, lifecycle rules, quotas, rate limits, the audit log, bucket imports, `fhv map` and CSI had no check in the record.
Each now has one. In one run every such client was made to lie, such as by skipping a put of a policy, doubling a limit or dropping a write, and each check failed.
CSI's check has failed only on a constructed history, and on the bug below.

- **The settings are checked as intervals, not as registers.** One client makes each change and repeats it until it is acknowledged, so the time in which it may hold, and must hold, is known.
- **A quota is checked in both directions**: what is certainly stored never exceeds it, and a refusal needs all that may be stored to exceed it.
- **The audit log is read after each command**, since an event may be on one host, and a round destroys four disks.

| symptom | cause | outcome |
|---|---|---|
| A node aborted in RocksDB's `TableFileName`, 40 s after a full disk (seed 6007) | RocksDB 7.8 still counts as stopped after `Resume`, and then reserves no file number for an ingestion, without an error. No earlier campaign had a checkpoint of 1 MiB after a full disk | Fixed: such a store only flushes until its restart |
| CSI's DeleteSnapshot failed for good after a power loss (seed 6005) | A clone's command had exited before it could remove its reader's record, and Kubernetes cannot pass `--force` | Fixed, also for `fhv backup run` |
| A device's write was visible, was replaced by another client, and was visible again (seed 6001) | The kernel resends a write whose server has crashed. It had not completed | Documented. The record omits the reads of the first attempt |
| The same after a resize (seed 6008) | The server closed its socket with writes in progress | [Fixed](kernel-block-device.md): it answers them first |
| A command that reached no node had no event and no warning (seed 6002) | The warning is only for a request that may have had an effect | Documented |

Seed 6008 stopped because the client could not classify the error of a copy that had already answered 200. That is now an unknown outcome.

**Wrong guess:** Hundreds of refusals seemed to be below the quota. The checker had missed that an object counts at least 1 KiB.

### Mutations

All 133 of `b8a1312f` ran. 127 were caught by their own check, those of the simulation within 615 seeds. The other six:

| mutation | result |
|---|---|
| `R13-position-not-adopted` | No unit test failed, nor did ten minutes of the simulation. A new test loses an acknowledged write without the rule |
| `R14-repair-needs-whole-chunk`, `R14-moved-bytes-unchecked` | Their tests passed, since later code has a second safeguard. Other tests fail, which they now name |
| `R19-diverged-copy-kept`, `R19-restart-is-no-branch-point` | The first survived 300 seeds, and the second was stopped. Unit tests fail for both, which they now name |
| `R18-copy-not-rebuilt` | It survived 300 seeds, and fails seed 1074. No unit test fails |

### Runs of the second audit

The load was 30 to 300. "Every feature" is the large form of `test_campaign_with_every_feature_and_erasures` with one round, which erases each drained rack.

| commit | run | result |
|---|---|---|
| `b8a1312f` | S1, S2 and S3 at their stated sizes; every feature, seed 6004; the loaded upgrade from `170f430`, seed 6104 | No violation. S2 had up to 773 concurrent moves. S3 scanned 50,500 volumes in 3.8 s |
| Later ones | 1,500 simulation seeds | Seed 720259 showed blobs that an accepted loss had revived, and that never expired. Fixed |
| `15873609` | Every feature, seed 6201; the upgrade, seed 6202; 600 simulation seeds | No violation |
| `21353153` | Every feature, seed 6008 again | No violation |
| `a9106556` | Every feature, seed 6203; the upgrade, seed 6204 | No violation |
| `a9106556` | 400 simulation seeds from 740000 | 398 passed, and two were killed, as at the CPU limit |
| `7aa643d1`, the last fix | Seven faults with the new clients and erasures, seed 6205; the upgrade, seed 6206; seed 720259; 60 simulation seeds with splitting buckets | No violation |

The two killed seeds are open. In 740360, the linearizability search does not end, with over 200 unknown writes across shards. The campaign's zone test
finds no violation in that disk's trace. 740307 drains a disk of about 95 shards, and its virtual time still advanced after 35 s of CPU time; it was not run to its end.

S1 to S3, the mutations and the campaign with every feature were not repeated at the last fix, and `make test-large` was not run as a whole.
