# Removing a large volume in steps

## Problem

Dropping a copy and discarding a disk each blocked the event loop for seconds. `stall_benchmark` times a neighbour's 4 KiB
writes meanwhile, on tmpfs. Its CPU figure is the loop's time during the longest such write, which spans several steps.

| job | 8336441: longest write; its CPU time, in ms | after |
|---|---|---|
| `drop 70000` | 1,828; 1,810 | 12; 6 |
| `discard 12000000` | 6,446; 6,406 | 48, 18, 23; 15, 19, 15 |

The 32-vCPU VM had a load average of 35 to 60, which the first figure includes. The old code ran once.

## A drop

Removing a segment searched the list of dirty ones, which was quadratic. Three linear passes remained: subtracting the live
bytes, removing the segments, and saving their counts. Each now takes 256 segments per step. A checkpoint must hold all of
a copy's subtraction or none, so it finishes the queue before it freezes the tables.

## A discard

A punch was already deferred, but four things completed it at once: a checkpoint at twice its memory limit, a scan of
changes across objects, a start, and 256 writes into its range, which split it beyond the limit of the list.

| option | verdict |
|---|---|
| Delay the checkpoint until the punch ends | Not tried: memory would grow with the volume, and no segment would be freed meanwhile |
| Make the volume's requests wait | Not tried: its tenant would stall for as long as the neighbours did |
| Store the punch in the checkpoint, and let it hide lower stamps from reads | Chosen. Stamps make a punch and a later write commute, so writes split nothing |

A scan of changes completes 512 extents and stops there, which its contract allows. The punches of one log record share that
budget. A hidden extent still costs a listing its time, so an extent map covers only 16 MiB while a punch runs.

The longer discard, 13 to 25 s against 10 s, is the price of waiting for checkpoints.
