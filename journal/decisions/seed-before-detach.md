# Why seeding precedes the detach

## The problem

While a volume is mid-move its I/O must be refused. The interruption may be 1 s at most. The median disk is 40 GiB, which
takes 34 s on a 10 Gbit/s link, and a 5 TB volume takes over an hour.

## Options

| option | interruption | why not |
|---|---|---|
| Detach, copy, attach | The whole copy | Kept as `--offline`, for a volume that nobody uses |
| Switch first and fetch on demand | Short | Neither node holds the whole volume, so losing either loses data, and an abort has no way back |
| Copy in passes until little is dirty | The last pass | It needs a scan of the index per pass, and never converges under a fast writer |
| Stream live mutations and pull the rest | One handoff | Chosen |

Only the first and the last were built.

## The decision

The seed has no authority: it is in no configuration, and nothing waits for it. So the volume is not mid-move while it
exists, and its failure costs nothing. The owner forwards committed mutations from the first moment, so the set of missing
data only shrinks. If more than 8 MiB of them are unacknowledged, writers wait; just before the handoff the limit is
128 KiB, which bounds the tail that is sent while I/O is refused.

## Simplifications that turned out to be safe

- **There is no durable `prepared` state.** Its purpose was to stop a destination from dropping its copy after the owner
  may have voted. A destination here never drops anything by its own decision. It ends a move only when a serving owner
  says so, and deletes data only by the rule for superseded copies.
- **The owner does not store the move.** The destination does, and subscribes again after any generation change. The
  owner stores only aborts. A wrong guess here: the owner needed no timer at all. The simulation showed a destination that
  lost its disk leaving the owner with a move that never ended, so the owner now asks a silent destination.
- **The destination requests the handoff.** A move then needs no caller after its first request, and "adopting" the moves
  of a lost orchestrator is only a scan.
