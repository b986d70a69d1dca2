# Provisioning and drains over HTTP

**Problem.** The API had only the raw verbs, so a provisioning system had to run commands. The checks of `volume create` and
`volume delete` (reserved names, open leases) and of `drain --cancel` were in the command line, where the API could not reach them.
They moved to `orchestrator/volume_requests` and `drain_control`.

## Who drives a drain

| option | result |
|---|---|
| Store the intent, and leave the rest to the orchestrator's loop | A dead node cannot store an intent, so its drain would do nothing until the grace period ends. |
| Run the command's function, and report its progress from memory | Two orchestrators would answer differently, and a restart would lose the result. |
| Run the command's function, and derive the state from a new scan (chosen) | `drained` has the meaning of the command's exit status 0 on any orchestrator. A poll costs a scan. |

Only a drain whose nodes are all dead is known to one orchestrator alone. The test drains a dead node in 0.5 s.

An unknown key or query parameter of a change is refused. `PUT drains/rack/r0?dry_run=true` would otherwise start a drain.

## The description

It is written by hand and served by the binary. The test validates every request and reply against it with unknown keys
forbidden, and compares its operations with the route table. Its first two runs found two keys that the description lacked.

## Moves that outlived a drain

Reported: with a dead node in the rack, moves from it stayed "stalled" after the drain. Killing the node before or during
an idle drain did not reproduce that. Killing it during a pause did, at 8336441, for good. The pause is stored on the source, and
a destination kept the last value that it had read. By then the planner waited for such moves, so the same fault made
the drain hang, with volumes on one copy. A destination now drops the source's pause and rate limit once the source does not answer
and a failover has replaced it. A drain also waits for every move whose source it drains.
