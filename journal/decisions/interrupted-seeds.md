# Interrupted seeds

**Problem.** A destination resumes from its stored cursor, but only within one move. An orchestrator aborted the move after
1.5 s of silence, and the destination deleted the seed when it heard of that. With the only destination frozen for 6 s
after each 40 MiB, a drain of 120 MiB never ended. A move that an operator had started was aborted after 60 s, which is
shorter than a reboot.

| option | verdict |
|---|---|
| Wait minutes for every silent destination | A dead one then delays the whole drain, although a small seed is cheaper to copy again |
| Abort only if another destination exists | Two destinations that stall in turn still discard each other's seeds for ever |
| The owner tells the destination why the move ended | It forgets that in every generation change, and a witness that is the destination causes those |
| The destination keeps the seed of an orchestrator's move while the copy that it was to replace exists | Chosen: an abort costs nothing, so the short timeout can stay |

The seed is kept for 10 minutes after the destination learns of the abort, unless the node is cordoned or nearly full.
That is also the minimum lifetime of tombstones, beyond which a seed of a volume that is being written is unusable.

The timeout still grows by 1 s per 256 MiB copied, now up to 15 minutes instead of the grace period, so a large seed is
not duplicated elsewhere during a reboot. Nobody restarts an operator's move, so that one waits the full 15 minutes,
unless it keeps the volume detached or holds up a drain.
