# What a lost disk may not change

A disk can return empty or old, and its node cannot tell. The catch-up of R13 repairs every record that the disk still has
in some version. It cannot repair what nothing reminds the node of: a name, a deletion, or a write that both copies lost.

## Names

Seeds 1502229 and 1900767 at `b8a504d` created a name twice. Both copies were silent, and the witness answered from an empty
disk that it had no such name. The check exempted 24 further cases in that campaign as beyond the fault budget.

| option | result |
|---|---|
| Tolerate one silent node instead of two | Correct and simple. Two dead nodes would block every creation. |
| A starting node asks the fleet which volumes list it | 1,000 nodes that start together open a million connections. |
| A starting node is unaudited until some full scan finds three records of every volume | Chosen. The orchestrator scans anyway, and a creator scans once if every node answers. |

Only the first scan after a start is extra work, and two silent nodes are still tolerated in a steady cluster. The audit
has two races, and the model reaches a duplicate name if either rule is removed. A scan is no snapshot, so it confirms only
boots that had answered before it began. A claim can be in transit during the scan, so the creator's second query must find
its own claim on all three members.

The rule "two silent racks hide nothing" assumed that a volume spans three. Explicit placement, cordons and an outage at
creation all break that, and the simulation could not see it, because every node had its own rack. A claim now gets extra
records until it spans three racks, and a creator needs a majority of the racks. A cluster of two racks thus cannot create
during a rack's outage; with one side each, no rule could.

## Deletions and old generations

Members that lost their records one after another left an old disk unopposed. The simulation had avoided this with a budget
that knew which old disks were harmless. That budget is removed, and two rules replace it:

- The audit copies a deletion until three nodes store it.
- A catch-up asks the whole fleet unless the members' own records are evidence enough: all three original, or two with a peer
  in its listed boot. A record that was installed after a restart, without its predecessor, is not original.

The first version asked the fleet only below two original records. With two disks rolled back at once, a superseded
generation then held a ballot in 5 of 1,500 seeds. The second version skipped the query on a node that had seen any
retirement in its boot, and 5 seeds of a campaign of 75,000 failed. Two of those also showed that `retire` did not
inform every survivor. The query now always makes one pass, and a retirement only lifts its limit on silent nodes.

## Writes that both copies lost

The owner used to declare any gap empty that no node could fill (`simulation-findings.md`). That is right for an
unacknowledged tail, and silently wrong after two lost disks.

| evidence | detects |
|---|---|
| The committed sequence in each configuration | A rollback to an earlier generation |
| The copy that was silent at a failover is retired | The loss of a tail that may have been acknowledged |
| The owner's report to the witness, at most 5 s after a write | A rollback within a generation, such as two hosts restored from snapshots |

All three are used. Reporting before each acknowledgement would close the last 5 s, but it puts a third fsync on every write
and makes I/O depend on the witness. The report costs one message and one record per 2.5 to 5 s for a volume that is written.

Wrong guesses, each found by a check:

- The model: a copy that had adopted the witness's sequence did not pass it on to the other copy, which proposed.
- The model: a witness forgot its sequence when it installed the next generation.
- Seed 3621109 at `6e4cb74`: the owner closed its gap locally. A retired node that still ran had applied the discarded
  tail, and a move's destination pulled it from there. This was a wrong answer after one lost disk, and older than the
  other changes. A discard is now a generation, and every node that installs it removes the range.
- After an accepted loss, a mirror kept what it had merged into its gap, so the copies differed in 1 of 575 acceptances.
  It now starts from nothing, but only once the owner is complete, since it can hold the only copy of later writes.
- That covered only gaps. A copy that was pulled from a source ahead of it lacks whatever the source had already
  overwritten, and relies on the later mutations. If those are lost, the other copy still has the older data (4 of
  90,000 seeds at `0efde3e`). Every other copy is now rebuilt. For the same reason a node no longer applies a tail that
  may still be discarded.
- A holder whose range was unusable below a tombstone horizon kept the owner waiting, with no loss to accept (5 of those
  seeds).

## Disks that return late

After an unnoticed double loss, later writes reuse the lost sequences. A disk with the lost writes then looks like a copy
that is merely behind. The only evidence was the history entry after its record, which is trimmed after 24 to 32
generations. `UnnoticedLoss.DiskThatReturnsAfterTheHistoryWasTrimmedIsRebuilt` is that case.

| option | verdict |
|---|---|
| Rebuild every copy whose history entry is gone | Loses data after one lost disk. A superseded copy that went down while it was taking its role back has a record that no entry mentions, and can be the only base of an incomplete mirror. |
| Compare content with the owner | Needs an owner that is complete, which is what the returning copy may have to supply. |
| A hash of the history, stored with each mutation | Exact, but changes the log format, and a copy that was filled by a transfer has no chain. |
| The last generation at which both copies had restarted | One number, but any power loss then condemns every absent copy. |
| A list of those generations with their start sequences | Chosen. |

Only a generation that no copy entered with its memory intact can start below a committed sequence, so handoffs and
ordinary failovers add nothing to the list. Points with equal start sequences merge exactly. Beyond 32, the oldest two
merge into their later generation and the sequence 0, which can only condemn more. That is postponed while a superseded
copy is needed. An earlier version drops the field when it proposes, so an empty list means "unknown", not "none".

Writing the rule showed two more ways to the same wrong answer. The list of discards is trimmed too, so a copy that
missed 32 is now dropped. And after a rollback of all three members, generation numbers are reused: a copy is also dropped
if the configuration has a branch point that its own record should have had. The first version compared only the applied
sequence, and so kept an unapplied tail from the forgotten branch.

## The last five seconds

| option | cost to I/O | verdict |
|---|---|---|
| Report to the witness before each acknowledgement | A third fsync per write; I/O depends on the witness | Rejected, as above |
| Report every 250 ms | 10 to 20 times the witness's record writes | Narrows the window only |
| The client presents its last position to each owner | One integer per reply, two per request, one comparison | Chosen: it also covers an unreachable or lost witness |
| The client gives that position to the witness, in the poll that it already sends when the owner fails | One record write on the witness per failure | Chosen too: the volume then never resumes, so the right disk can still return |

When only the owner hears of the position, other clients may have written, and the lost sequences are taken. The loss
cannot be a gap then, so it is a count in the configuration, and the volume stops for everybody. Refusing only that client
was simpler, but an S3 or NFS gateway keeps its handle for ever, and the other clients would not be told.

The first version kept the position in each thread's client. A fault test reconnected to an S3 gateway, reached its other
thread and read the old value. The threads now share one position per volume, and lock it only when theirs advances or the
generation has changed.

What remains is a loss that no surviving process has seen: the gateway died with the two disks, or never sends another
request. Nothing short of a third durable write per acknowledgement can reveal that. A tenant can stop its own volume with
a false position. It could overwrite that volume anyway, and a bound keeps it from exhausting the sequences.

## A revival that the model found

`revival nodes=5` failed at first, in eight steps. A new witness never learns its generation, which ends without it. The
mirror returns with a disk that has no record, an orchestrator makes a pass and finds nothing outdated, and then the owner
returns with a disk of that generation. The witness is in its listed boot, so the catch-up counted it and the owner as two
original records and did not ask the fleet. The simulation had never produced this. One listed peer now suffices only if
the other is retired; without that exception, two retired nodes in the inventory would block the query.
