# What the simulation found

Each entry gives the seed, the check that failed and the cause. A seed reproduces only at the commit before its fix:
any change to the code or the scenario changes the random stream.

## Bugs in the product

| seed | check | cause | fix |
|---|---|---|---|
| 57 | two successors | A status with history appended the record's aborted moves to the configuration, and a destination installed that edited value. | Aborted moves have their own field. |
| 7 | silence taken for absence | Two members were down and the third had an empty disk. The client tolerated two silent nodes and marked its handle deleted for good. | A search for a known volume needs every node's answer. |
| 1, 441 | members share a machine | Members were compared by id, and a node with a new disk keeps its name. A move landed on the dead witness's machine, or a witness on the dead mirror's. | Compare names. |
| 513 | I/O does not resume | The owner returned with a disk older than its role, so it started no catch-up, and it answered polls, so no client reported it. | The client reports an owner that answers from another boot with an earlier generation. |
| 235 | I/O does not resume | The owner's disk was lost after a failover and before the new mirror had started. A backfill source held everything, but the mirror required that its own log reach the start sequence. | The source may become owner. See the next section. |
| 4198 | I/O does not resume | A copy reported an unacknowledged tail in phase 1, and then returned with an old disk that lacked it. No node could supply the start sequence. | See the next section. |
| 3287 | CPU limit | Two nodes in maintenance and no spare rotated each other in: 1,656 generations in one run. | A planned failover needs a node that can host the mirror. |
| 501 | I/O does not resume | The owner had a corrupt block and the mirror was incomplete. The backfill retried the owner first every time and never reached the superseded copy, and the repair needed a complete mirror. | After a checksum error the backfill tries the other sources. |
| 8904 | I/O does not resume | As before, but the mirror waited out the maintenance grace period of up to 30 minutes. | A refused takeover ends the grace period. |
| 16003 | no convergence | The destination lost its move with its disk. The owner listed it permanently, which blocked swaps and hid the node from repair. | The owner asks a destination that has stopped subscribing, and aborts. |
| 6673, 39017 | no convergence | A delayed reply from the witness's listed boot overwrote its new boot at the owner, so the generation was never bumped. | The listed boot never replaces another. |
| 6842 | no convergence | The owner's old disk had no record of an idle volume, and the orchestrator informed only witnesses without a record. | It informs any such member. |
| 29126 | copy deleted early | A new owner logged its gap before its record. After a crash between the two it learned an intermediate generation, seemed to be ahead of it, and dropped its copy. With the old owner's disk gone, that copy is the only base of the merge. | The gap follows the record. |
| 29509 | CPU limit | A retired witness still answered probes, so a maintenance failover was accepted, ended as a plain recovery, and was retried at once: 4,300 generations. | The failover is refused. |
| 1831 | no convergence | A mirror split its gap at a superseded copy's position, below the owner's tombstone horizon, and the owner could not supply the rest. | No split below the horizon. |
| 1622 | I/O does not resume | An owner on an old disk had a base below the horizon of the only complete copy. | It starts again from nothing. |
| 10491 | I/O does not resume | As 1622, but the source held only the base, and the mirror the rest. | Any source that holds all of the owner's data suffices. |
| 11944 | no convergence | Network jitter had lowered the paced rate to about 25 kB/s. A source without the data took over the slow chunk every 3 s and failed, and each takeover discarded the partial fetch. | A source whose last pull failed takes over nothing. |
| 1502229, 1900767 | name owned twice | Both copies were silent, and the witness had an empty disk. | The audit of records (`lost-disks.md`). |
| 1300326 | no convergence | Both copies of a claim were retired, and a witness cannot propose. | The witness cancels the claim, as a deletion of a lost volume does. |
| 3604280, 3622579 | two successors | A retirement did not inform a survivor on an old disk: the owner still listed it as a destination, or it missed the scan. It then continued a superseded generation alone. | Both are informed, and the survivor asks the fleet itself. |
| 3621109 | wrong content | A destination pulled a discarded mutation from a retired node. | A discard is a generation (`lost-disks.md`). |
| 3439219 | two successors | `volume delete` found a former member's record whose copies were retired, while the witness that knew better was silent. | The witness must answer. |
| 36029142 | members share a machine | The witness had promised and then lost its disk, and its machine answered as the spare. | Compare names here too. |
| 35121084 | I/O does not resume | An owner that was being retired chose 33 generations in half a second, and every second one listed the absent mirror. The history kept the entries for that last listing, so the mirror cut an acknowledged write from its tail. R18 stopped the volume; before it, the write would have been lost silently. | The history keeps the last generation that listed a node and logged a mutation, for the current copies too. |
| 36048284, 36109861 | I/O does not resume | An owner had merged a part of an unacknowledged tail when its only holder was lost. It could neither complete nor discard it. | An owner first fetches a tail as whole mutations. |
| 35123710 | I/O does not resume | A detached owner was partitioned for longer than its successor was announced. Clients that found it first were refused for ever. | A detached owner that refuses a client asks its mirror or witness. |
| 186209114 and others at `24788bf` | I/O does not resume | The fix before the last fetched the tail first. An owner on an old disk then seemed to hold more than its source, and did not start again from nothing. | The tail is fetched after the committed data. |
| 189216509 | acknowledged write lost, after two lost disks | A write that arrived while the last report to the witness was in transit, and was logged after its reply, was never reported. | The report is scheduled after the write. |
| 34210387 | I/O does not resume | The request for the tail failed once, so the owner merged it after all, from a mirror that was being retired. | The request is repeated until each holder has answered. |
| 186224088 | I/O does not resume | The owner had a corrupt block, and the superseded copy held all but the gap's last mutation. The owner planned every attempt, so the gap was never split. | Every second attempt leaves the other copy out. |

Seeds 1831 and 1622 appeared only once the retention of tombstones became an option. At its fixed 10 minutes per generation,
no simulated generation under faults lasted long enough to remove one, which the surviving mutation
`R17-missed-deletions` revealed.

## A start sequence that no node holds

A successor's start sequence includes the survivor's unacknowledged tail, because a surviving mirror cannot tell which
part of its tail was acknowledged. Until the new mirror has logged it, that tail is on one disk, so one lost disk
stopped the volume permanently although no acknowledged write was missing. The options:

- Lower the start sequence in the next successor. Every returning copy cuts its tail by the history of start sequences,
  and an owner that has recorded a gap cannot move its applied sequence back. Both would need new cases.
- Send the tail with the vote. That covers only a failover to the witness, not a restart of both copies.
- Keep the sequence numbers and declare the missing mutations empty. This was chosen. The owner does so only after the
  mirror and every backfill source that is not retired report that they hold no part of them, and only if it has merged
  no part itself.

The first version also required a retired source. Seed 4198 showed that an old disk causes the same state.

The rule was also too wide, which the simulation could not show because it never lost both copies; `lost-disks.md` has the
general fix. When both were retired
during the 60 s before a new mirror's backfill, that mirror declared the whole older content empty and served zeros for it,
as an `attached` volume. A gap from sequence 0 is now kept if two backfill sources are retired, so the volume stops until
the operator deletes it.

A review of this rule found one way for a single lost disk to lose an acknowledged write. A mirror applies a write only when
it learns the commit, so after a crash its last acknowledged writes are in its tail. On its return it cuts that tail by the
history entry that follows its record. If 32 generations had passed, that entry was gone and it cut the whole tail. With the
new mirror still incomplete and the owner's disk lost, no node held those writes, and the rule declared them empty. No seed
had reached this; `SimulatedFleet.ReplacedMirrorKeepsItsAcknowledgedTailAfterManyGenerations` does. The history now keeps two
entries for each backfill source. A longer history would only have moved the limit, and no limit would let the record grow.

## Errors in the checks

- The linearizability search exceeded its CPU limit on about one seed in 1,200 (455, 587). Pending writes with unknown
  outcomes multiplied the states. Merging the values that nobody observes, and trying only the earliest of equal
  operations, fixed seed 455. Conditional puts now expect the last confirmed value instead of the last attempted one;
  after that, none of 52,155 seeds exceeded the limit in the search.
- "One lost disk at a time" was too weak a budget (seeds 272, 432, 2653). Nothing replaces a lost tombstone, so three
  old disks in turn, with full redundancy between them, erased every record of a deletion, and a fourth revived the
  volume. The budget then covered the members of each generation that an old disk revives, until the product was fixed.
- Seeds 3078 and 4505 created a name twice while two members were down and the third had an empty disk. R16 tolerates
  two silent nodes only while the third member has its record. The check exempted this until the audit of records fixed
  it.
- Seed 3226 delivered an abort without a move id twice, and so ended two moves. Such an abort means "the current move".
- Injected corruption was an unsynced modification, so the budget briefly allowed a second loss (seeds 5601, 8216). Seed
  3636274 did so again, with both the damage and its repair unsynced. The injection is now durable at once.
- Seeds 3461387 and 3569988 showed a zeroed block that returned after a repair. The simulated store removed a tombstone
  during a merge, which the disk store never does. The contract of `Store` now says so.
- The oracle took a mutation into the history when any node applied it, even one that a discard then removed (seed
  3521378). A mutation that only one node holds now stays undecided until an owner starts a generation with it.
  It also joins the history when that generation acknowledges a request (seed 34019667).
- Seed 187418748 opened a name through a node that had missed a deletion, and got the earlier volume. Its I/O was correctly
  refused, and the availability check never opened the name again.

Seed 1707 reported `adopted shard is not live` at commit `e60b392`. Both copies of the new shard had activated it before the
adoption, but they were the pair that a false `--powered-off` retired, so the oracle had stopped observing it at generation 0. The
check now skips such shards, and therefore misses a wrong deletion of one in that ending.

## Mutations that survived at first

- Dropping the inherited detach passed 1,500 seeds: no check tied a successor to a confirmed detach.
- Ignoring client epochs passed 1,500 seeds. A client reuses its most recent slot, whose request number fences most
  late writes by itself. Clients now cancel one request in twenty, and the epoch is checked at the node.
- Not adopting votes in the catch-up failed only one progress check in 1,500 seeds. Two successors need a further
  partition and a delayed reply, so a check now fails as soon as a member votes without a majority's earlier vote.
- Ignoring silent nodes in the name query passed 3,000 seeds, even with a fault that isolates a volume's three members.
  The likely reason is that volumes move often and leave tombstones elsewhere. A scripted test covers it.

## Campaigns

| commit | seeds | interrupted moves | time on 10 shared cores, unless stated | failed seeds |
|---|---|---|---|---|
| `f79e6cd` | 52,155 | 1,000,289 | 1,451 s | 6673, 6842, 29126, 29509, 39017, all in the table above |
| `5f1d488` | 13,185 | 250,840 | 266 s | 10491, 11944 |
| `b8a504d` | 53,051 | 1,004,756 | 55 s on 160 vCPUs | 1300326, 1502229, 1900767 |
| `6e4cb74` | 75,000 | 1,424,570 | 24 vCPUs, not recorded | 3408670, 3521378, 3604280, 3606249, 3619888, 3621109, 3622579 |
| `0d4057d` | 75,000 | 1,431,477 | 428 s on 24 vCPUs | 3439219, 3636274, 3651602 |
| `0efde3e` | 90,000 | 1,705,364 | 566 s on 24 vCPUs | 3461387, 3569988, and nine after an accepted loss (`lost-disks.md`) |
| `986de99` | 150,000 | 2,855,426 | 924 s on 24 vCPUs | 34019667, 36029142, 36048284 |
| `a60f42a` | 120,000 | 2,300,710 | 676 s on 24 vCPUs | 35121084, 35123710, 36109861 |
| `24788bf` | nearly 200,000; two VMs were stopped early | not summed | 64 vCPUs | 189216509, 34210387, 186224088, and ten like 186209114 |
| `6c569e2` | 160,000 | 3,036,179 | 376 s on 64 vCPUs | 187418748, an error in the check |
| `bbc5822` | 120,000 | 2,296,192 | 288 s on 64 vCPUs | none |
| `20a85ad` | 50,000 | 955,078 | 464 s on 16 vCPUs | none |
| `abaccb0`, with damage on both copies | 80,000 | 1,522,731 | 840 s on 16 vCPUs | 242211617 (`double-damage.md`) |
| `096ae75` | 100,000 | 1,909,577 | 1,159 s on 16 vCPUs | none |
| `5b35b03` | about 145,000; one VM was stopped early | at least 2,767,352 | 16 vCPUs | 242405099, 243427684 (below) |
| `778cb45` | 30,000 | 571,510 | 331 s on 16 vCPUs | none |
| `e66aa29` | 134,400 | 2,642,549 | 150 s on 448 vCPUs | 710450158, 711022266 (below); 710630549, an error in the check; 710480882, 710730347, 711050135: damage on both copies with nodes of 0.2.0 |
| `73caafa` with `ae27730` and `c5da8fc` | 54,000 | 1,066,017 | 146 s on 180 vCPUs | 720340256 exceeded the CPU limit of 120 s, and passes in a replay |

## A write base from a generation that never served

In seeds 710450158 and 711022266 a closed connection overwrote a later write (R11). An owner and a witness, cut off from the rest, had chosen a
generation that started after unacknowledged writes, and waited for a recorder. A gateway took that start sequence as its base. The pair was
retired, and the surviving copy chose the same generation number with a lower start (R21), so the base covered writes that came later.

A node now reports the start sequence 0 to clients while a generation may be unrecorded. The serving owner reports the true one.

## The grace period outlived its reason

A displacement stays in the configuration if its node never takes its role back. In seeds 242405099 and 243427684 a mirror
started from nothing long afterwards, and waited for that node's grace period, which is up to 30 minutes after a
maintenance. The volume served, but with one complete copy. Both seeds pass now that `Volume::get_backfill_start` skips the grace
period when the displaced node is no longer a backfill source.

## Three errors in the checks

Of 6,000 seeds at `01b6c4b8`, four failed. One was [a bug](../bugs/moves/displaced_node_polls_former_owner.md).

| seed | violation | cause | change |
|---|---|---|---|
| 5007 | wrong content of the restored bucket | A restore rightly removed the first part of an open upload. The simulated client then completed the upload with whatever parts were listed. An S3 client names its parts, and gets `InvalidPart`: `test_upload_cannot_be_completed_with_a_part_that_a_restore_has_removed` shows that on real processes | The client gives up if a part is missing and a restore has overlapped its upload. Any other missing part still yields a malformed object |
| 3269 | two successors | A node crashed between writing a chosen deletion to its position file and saving its record, so the oracle first saw the restated one | The oracle takes the original from the votes, if two hosts have stored the same one with that generation and time |
| 1799 | idle nodes send requests | Two of four nodes were marked as slow, and the others shared a host. The orchestrator was stopped after 1 s, before it could clear a mark, so a slow node kept asking to be replaced | A slow node that keeps a copy counts as pending work, which the orchestrator must end |

The requests of seed 1799 stay, every 2.5 to 5 s per copy: nothing else tells a slow node that another has gained room, and a longer interval would keep tenants on the slow host.
