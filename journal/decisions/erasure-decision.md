# One decision that nodes can be erased

## Problem

In 0.4.0 the command ended a drain with `prepare_erasure`, and the API and the dashboard with `check_drain_end`. The three also differed
in which unresponsive nodes they took to be part of a drain. Four reproductions showed a rack as empty that was not:
[an undrained node that was down, and a node that an orchestrator's restart had forgotten](../bugs/operations/api_reports_undrained_rack.md),
[a volume with lost records](../bugs/membership/uncounted_lost_records_hide_volume.md) and [a misspelled rack](../bugs/operations/invisible_character_splits_rack.md).

## Decision

`check_erasable` is the only source of success. `prepare_erasure` does the work that it lists, scans again and returns its result.
`list_drain_members` alone says which nodes a drain covers. An unresponsive node needs a stored drain, and the name index.

## How a stopped node is known to belong to a drain

| option | result |
|---|---|
| Any unresponsive node in a rack with draining ones | Wrong for `drain --node` beside a dead host, which a dashboard test covers |
| Store every drain on all peers from its start | Rejected by calculation: a rack of 800 nodes adds about 32 kB to each of 8,000 statuses a second |
| The orchestrator stores the drain on the peers when a node stops answering | Misses a node that stops while none runs, and has the same cost once a drained rack is switched off |
| Each draining node stores the drain's scope: node, host or rack | Chosen. One byte |

The scope shows only that a node is covered, not that it has stored its cordon, so the state is `blocked` until the node returns or a
repeated drain stores it on the peers. An orchestrator does not act on the scope: one node of a drained rack can be back in service
with a new disk, and its crash must not drain it. What an orchestrator saw in a node's last answer still counts, unless the peers
store a cancellation. Otherwise every drained rack would turn `blocked` when it is switched off.

## Counting lost records

A volume is hidden if all its records are on unresponsive nodes or lost. 0.4.0 estimated the lost ones from retirements and audits, and
each fix added a case. Lookups and listings keep that estimate as their fallback, because a fleet of three would otherwise fail them
after one restart and one crash. What erases data no longer uses it.

A drain also rebuilds the index unless the remaining registrars are a quorum even after restarts. That differs from a plain majority
only for an odd number, and keeps a fleet of three hosts able to rebuild after a disk's replacement and one more failure.

## What the simulator found

Its drain step erases nodes up to 10 s after a success. In its first 700 runs, with 10,408 erasures, no write was lost and no deleted
volume returned. Four runs failed a check at the erasure, and four more in a later campaign of 1,500:

| case | verdict |
|---|---|
| After the drain, the mirror returned with an old disk and the owner crashed. The drained node's undeleted copy took over (R12) | Kept and documented. Without it the volume stops, and had the node been erased at once, the same data would be missing. Waiting for each former copy's deletion would cost up to 10 s, and cover no stopped node |
| All three holders of a deletion were stopped, cut off or rolled back (two runs) | No drain can see such a record, and the name index refutes the residual ones. In one run, a member's new disk had put two holders into one rack, so a replacement now gets no preference |
| A stopped node whose disk was already empty started after its drain, and became a witness | Taken for correct at first, but [a bug](../bugs/membership/new_disk_ends_drain.md) |
| A configuration listed an earlier disk under the drained name (two runs) | The check compared names instead of ids |
| The node was a member of an orphaned shard whose state was unknown | Intended: no volume needs that shard |
| A creator with an outdated view claimed a name on an erased node. The claim's witness stopped, and was drained while the mirror was cut off | Open, in one of 1,500 runs. The drain cannot see a claim that is not registered. No data is involved, but the mirror lists the claim as `unknown`, and keeps the name, until `fhv node retire` names the two erased nodes. The step now leaves such a node unerased |

A third campaign of 1,200 runs had 6,280 erasures, and none failed a check at the erasure. In one run the fault injector erased a
move's destination just before the handoff and then the witness, so the complete owner waited for `retire --powered-off`. One run with
over 70 shards exceeded the CPU limit, and the fault phase was halved for it. That hid the cause, so the phase has its length again. Without the copying of deletion
records, 9 of the 58 runs in `simulation_test` failed.

A later run found a drain that succeeded 7 ms after two nodes had received a deletion from an audit. Its scan had counted both records, although their
syncs were still running. A node now syncs before it answers a scan of all records that lists a deletion, and a record on a hung disk does not count. Syncing
before every scan was rejected, since a slow disk would then make a node look unresponsive to the orchestrator.

## Cases in which the simulator does not erase

Each exclusion was removed in turn, or tested by a directed scenario. The campaign had 2,000 runs and 15,792 erased nodes.

| exclusion | result |
|---|---|
| The drained nodes have a deletion's last record | Removed. No run reached it |
| A drained node has an empty or old disk | It gained a role 5 times, which [could lose a volume](../bugs/membership/new_disk_ends_drain.md). Removed with that fix |
| It is a member of a claim or an orphaned shard | Kept. Erasing the orphans' members left a shard that never ended in four runs. A final retirement resolved two. In a third, the lone witness deleted the shard from an outdated generation, which the oracle reports as a second successor |
| It has taken over by R12 | Kept. No run reached it. In a directed scenario, its erasure up to 3 s later lost no write once the crashed owner returned. Without that owner, reads failed |
