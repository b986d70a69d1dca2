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
