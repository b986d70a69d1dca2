# Retirement of nodes that are only frozen

## Problem

`retire` lets one copy continue without a majority, so the two retired members still are one. With the owner and the witness
frozen, retired and resumed, they elected a generation of their own, and a gateway with an old route read the old data
(`test_retired_members_that_resume_serve_nothing` fails that way at `8336441`). The reverse was as bad: a pair that had failed
over and served before it died left no trace, and the outdated mirror continued without those writes.

## Options

The model (`retired=2`) came first. Each rejected option is one of its switches.

| option | result |
|---|---|
| Nothing (`no_recorder`) | A fork in 11 steps |
| The pair asks a third node whether it is banned (`recorder_only_answers`) | A fork in 12 steps: the answer comes before the ban |
| A third node stores each generation that a failover chose (`no_recorder_after_move`) | A fork: the witness's vote also completes a move to the witness |
| The same for each generation that changes the copies (`recorder_not_inherited`) | A fork: the pair chooses a second generation, with unchanged copies |
| A third node stores it, until some generation of that pair has served | No violation in 3,466,882 states, nor in 96,025,089 with five nodes. Chosen |

With four generations the search filled its table at 120,795,950 states, without a violation. `retired=3` forks, as expected.

The model also showed that any path on which a configuration leaves a banned node breaks the rule (`learns_from_banned`). The
code had three unchecked ones: a seed, `inform`, and a scan between the ban and the commit.

## Choices

- **The need for a recorder is derived from the history**, not stored. A new field of the configuration would have made it
  undecodable for released nodes. The cost: a volume that has had no write since its failover is recorded again at each
  generation, normally by its witness. The request is an ordinary exchange, so released nodes are recorders too.
- **Only the sender's ban is checked**, not each voter's. A survivor continues alone only after both are banned.
- **The recorder is optional where one host, or one of three racks, holds all candidates.** Requiring it there would turn the
  loss of that rack into an outage in a fleet of four nodes.
- **A retired node is no candidate.** The first version waited for one that was still in the inventory, and stopped a fleet of
  four at its next failure (`test_move_pulls_from_a_mirror_in_backfill`). A silent node shows no id, so nodes now store the names
  too. A dead node that is not retired still counts: an owner cannot tell it from a partition.
- **No gossip.** Idle nodes send nothing, and the simulation checks that. Bans spread at a node's start, on a refusal, and from
  the orchestrator, which asks every node for its status each second anyway.
- **Bans spread, retirements do not.** A node that hears of a retirement stops waiting for the retired members, which is safe
  only after the retirement's scan has informed it. A node that returns with an old disk has lost that information.
- **A gateway distrusts its cached generation after each new ban.** Ignoring banned nodes was not enough: the pair's generation
  has the same number as the survivor's, so a gateway that had learned it from a refusal never moved on.

## A member that restarts after another lost its disk

After a failover of the mirror, the loss of the owner's disk and a restart of the old mirror, that node waited for the erased id
for good (R13). Retiring erased ids automatically was rejected: a node whose disk was merely not mounted would be banned, and
with it perhaps the only copy. But if the third member is a copy that has not restarted, it holds every acknowledged write, and
any successor that served without its vote now has a third record. The restarted member therefore asks the fleet instead.

## Retirement while other nodes are down

`retire` needed an answer from every other node, which a fleet of 600 hosts never gives.

| option | result |
|---|---|
| Ignore the missed nodes (`trusts_partial_scan`) | A fork in 10 steps: the pair's only third record is on one of them |
| Refuse if the scan shows a volume with fewer than two survivors (`only_operator_checks`) | A fork in 15 steps: a survivor learns of a generation with both retired members after the scan, from a missed node |
| Seven recorders for each generation that a copy has not seen | Not built: every failover would wait for seven hosts, and existing generations have one |
| Store the ids in a list that skips a catch-up but never makes a majority | No violation in 10,585,091 states. Chosen, with the refusal of the second option as a message |

So a lone survivor still needs every node that is not retired. The next retirement that reaches all of them completes the earlier ones.

## A claim with an erased member

A claim whose other members restarted waited for the erased one for good, and kept its name. Cancelling it as soon as a member has a new
id would only have shortened that window. A claim holds no acknowledged write, so its members now skip an erased peer even if both have
restarted, and ask the fleet for a successor as above.

That exposed an older fault, in 1 of 10,000 seeds: the query skipped the names of the members, although a new node under the erased
member's name held the only later record.
