# Why each volume has a witness

## The problem

A volume has two copies and there may be no coordinator. Cut the link between the owner and the mirror, and let each
recruit a new partner. Both pairs reach generation g+1, share no node, and acknowledge writes. Comparing generation numbers
cannot reveal the fork afterwards. The model's `no_witness` switch reaches two successors in 149 states, in two steps.

## Options

| option | safe | I/O after one copy fails | cost |
|---|---|---|---|
| Each copy decides alone | No | Resumes | |
| Both copies must agree | Yes | Stops until the copy returns or an operator intervenes | Every dead host is an outage of 200 volumes |
| The orchestrator decides | Only with one orchestrator and durable state of its own | Needs the orchestrator | The coordinator that the design excludes |
| Leases | Only if a frozen machine's clock keeps running | Waits for the lease | Scenario: a paused VM wakes with an unexpired lease |
| Three full copies | Yes | Resumes | 50% more disk and write traffic |
| A witness per volume | Yes | Resumes | One small record on a third node |

Only the first and the last were run, in the model. The others were rejected by argument.

## The decision

The witness is a full Paxos acceptor that stores no data. The same ballot serves moves and failovers, so they compete for
one successor and need no rule of precedence.

It is also the natural replacement: it is in a third rack, it has just answered, and it needs no placement decision. So a
failover rotates the roles and involves no orchestrator.

## What differs from the first design

- The handoff's vote goes to the mirror and the witness at once, and the first reply commits. The first design asked only
  the copy that stays. Sending both costs the witness one durable write, and a frozen mirror then cannot leave the move
  undecided.
- One request type carries every step, with the sender's whole configuration. A member that is behind, or has no record,
  installs it and can vote in the same round trip. There are no separate messages for learning.
- A new witness cannot be a node with the name of a copy. Ids were compared at first, and the simulation put a witness on
  the machine of a mirror whose disk had been replaced (`simulation-findings.md`).

## What it costs

A drain must move witnesses too: 400 of them beside 800 copies. Each is a generation change, so it interrupts a volume whose
data does not move. A handoff can replace the witness in the same step.
