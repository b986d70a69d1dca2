# The clock that starts an age or a retention

## Problem

Three clocks end a period (R39), but one started it. A [slow owner](../bugs/s3/slow_owner_clock_expires_new_objects.md) shortened ages, a
slow gateway shortened default retentions, and a [slow first owner](../bugs/s3/slow_clock_at_creation_extends_retentions.md) postponed
everything. Only the chosen options were built; the others were rejected by analysis.

## The start of an age

| option | objection |
|---|---|
| The median of the owner's, the gateway's and the retention clock | A gateway on the owner's machine shares its error, and the two outvote the right clock |
| Correct the clock that dates objects | It keeps a lead over each step back. Corrected and uncorrected readings would alternate, and each pair would add to that lead |
| **The later of the owner's clock and the retention clock** | Chosen. The age ends by the retention clock too, which cannot jump, so it lasts its length whatever the wall clocks do. A fast owner postponed the expiration of what it stored, so it now [counts only](../bugs/s3/fast_owner_clock_postpones_rules.md) within a minute of one other clock |

A default retention is a date that users read, and nobody can shorten a compliance retention. It therefore starts at the median.

## The start of the retention clock

A bucket's clock starts at the later of its owner's wall clock and `created_unix_ms`, since a fast start can be corrected without
shortening anything. The creator of a range shard is the root's owner, which can be the same machine. So a shard without keys also takes
its donor's time from a slice, forward too.

## Setting it back

A wrong correction lasts a hundred times its size. In 0.5, any gateway that set a retention could cause one.

| state | the clock is set back to |
|---|---|
| No sender has agreed with it yet | The later of the sender's and the owner's clock, at any put |
| The same, and the request sets a retention | The sender's clock alone, since an owner that was fast from the start agrees with the volume's clock. A sender from before the bucket's creation does not count |
| A sender has agreed with it | The later of the two, and only when a retention is set |

## Cost

The median latency of a put on one connection, in three alternating runs with three local nodes on a loaded machine. The noise exceeds any difference.

| put | before | after |
|---|---|---|
| 100 bytes | 1.48, 1.20, 1.02 ms | 1.59, 1.09, 0.93 ms |
| 100 bytes, versioned | 1.11, 1.74, 1.27 ms | 1.13, 1.29, 1.01 ms |
| 1 MiB | 7.65, 7.05, 6.89 ms | 7.65, 6.98, 6.76 ms |

## What remains

Each of these takes two wrong clocks. Those look the same as one clock that is wrong in the other direction, and following it could delete an object early.

- An owner and a gateway that are both fast postpone the expiration of what they store.
- A creator and a first owner that are both slow start a slow clock.
- An owner and a gateway that are both slow when a retention is set postpone the range's periods.
- A creator and an owner that are both fast, and stay so, leave the gateway's clock as the only guard of a retention.
