# How a loss of unknown extent is stored

## Problem

Two rolled-back copies have lost a number of writes that no member need know. Version 0.5 stored that as one committed mutation that no
copy holds. [An old disk can supply it](../bugs/old-disks/second_old_disk_hides_lost_writes.md), and
[a current one can lack it](../bugs/old-disks/current_disk_leaves_idle_volume_stopped.md).

The evidence is a log position: a boot and an offset. The first old disk learns it from the position file and the keepers, and then
overwrites both with its own. Every disk that comes later, also the current one, lacks that boot and is "rolled back" alike.

## Options

| option | result |
|---|---|
| Count one more mutation at each recovery of the stopped volume | Safe, but no disk ends a stop: the model's `loss_is_recounted`. Kept only for stops without positions |
| Keep the lost position in the position file and on the keepers | Not built. The stopped generation lists later boots, so a disk could not tell which boot matters for a volume |
| Store it in the members' `Record`, which 0.5 can decode | Not built. Two of the three records are on the disks that are being exchanged |
| Use `reported_loss`, which 0.5 can decode | Not built. An owner of 0.5 would end the stop and add a branch point, which erases the current disk's copy when it returns |
| A `LossRecord` in the configuration, and no invented mutation | Chosen |

A generation commits only in its listed boots. So a copy's disk that holds its log from that boot up to the lost position has logged
every commit, and one such disk suffices.

## What the invented mutation did besides

- It made both copies incomplete, which prevented a failover while one was down for its exchange. That is now a rule of its own.
- It made every gap a possibly acknowledged one. Without that, Monday's disk after Tuesday's would discard the difference and resume.
- The start sequence can now rise during a stop. A disk that returns later used to cut its tail at the first stopped generation's start.

A disk must also have no known loss before the position (`cover_ignores_own_loss`). Otherwise: Sunday's disk starts while the witness is
down, Monday's replaces it and stops the volume with Sunday's position, and Sunday's returns.

## What remains

In that sequence the current disk does not end the stop either, since nothing has kept its position. The same holds if old disks start,
and are exchanged again before the volume has stopped. `accept-loss` then loses nothing.

The first model reported a loss that the nodes do not have: its backfill did not advance the log, so an image from before one counted as current.

A stop without the record is recognized by its raised start sequence. A stop that only awaits a backfill source does not raise it, and
still ends by itself during an upgrade.
