# A clock for deadlines that remove data

## Problem

A volume stores deadlines: for its request results, and in a bucket for staged puts, uploads and replaced objects. They must survive
moves and restarts, so 0.4 stored wall-clock times. One [jump](../bugs/s3/clock_jump_aborts_uploads.md) of the owner's clock then expired all
of them. Retention periods and expiry rules would have the same need, and must also relate to dates that users give.

## Options

Only the last was built.

| option | objection |
|---|---|
| Extend each lease once in a new generation, as 0.4 did | It misses a jump within a generation, and [frees data late](../bugs/s3/abandoned_data_is_freed_late.md) after every move |
| A monotonic clock per node, set from the wall clock at its start | A restart with a wrong clock, or a move, still jumps |
| Bound each step between two commands, as the mounts' session clock does | An idle bucket's time would stand still |
| Accept a gap on which the old and the new owner agree | One time server misleads both, and after a failover there is only one clock |
| Store the time every few seconds | Every idle volume would write for ever |
| **Both copies count monotonic time, and mutations store it** | Chosen |

## Design

The clock advances with the owner's monotonic clock, and by up to 1% more or less towards its wall clock. So no interval is wrong by
more than 1%, whatever the wall clocks do. With correct ones it equals the Unix time, so stored deadlines of 0.4 keep their meaning,
and an owner of 0.4 understands the new ones.

The owner sends the time with each batch of mutations and at the start of a generation. A new owner has it from being the mirror,
or gets it in the mirror's first reply. A move or a failover therefore loses no time, and adds no message. A node that was no copy in the
previous generation forgets its value, which has missed the corrections.

A mutation stores the time if the stored one is a second old, and an idle tree or bucket stores it hourly. After a restart of both
copies, the clock resumes from there. It then lags, which postpones deadlines, and catches up by 1%: four days for one hour.

A volume that has never stored the time takes it from its owner's wall clock, which may be wrong; a bucket [starts no earlier](period-starts.md) than its creation. Intervals are right even so. A
deadline that a user gives as a date must therefore have passed on both clocks.

## Wall clocks that remain

| use | effect of a jump |
|---|---|
| Mounts' sessions | Each step counts as at most 3 s |
| The tombstone horizon | A returning copy starts again from nothing |
| The age of a shard that no root has adopted | A growth fails, before the shard has data |
| Dates of files and objects | [Wrong while the clock is](../bugs/fuse/file_times_stay_in_future.md) |

## Cost

One number in each replication request and reply, and at most one small key a second in a volume that is being written. It was not
measured.
