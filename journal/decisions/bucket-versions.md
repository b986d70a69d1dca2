# The layout of versions, and the clock of locks

## Problem

Versions must follow their key through splits, and must not slow down gets or listings. No clock may end a retention early.

## Layouts

Only the second was built.

| option | cost |
|---|---|
| One table, ordered by key and version | Every get becomes a scan, a listing skips all noncurrent versions, and existing buckets need a conversion |
| The current object stays where it is; a second table has all other versions | A versioned put writes two records, and a version listing merges two scans |

A version id is an ordinal, which orders the key's versions, and a nonce. The ordinal alone would repeat after the deletion of the newest version under a slow clock.

## Clocks

| option | result |
|---|---|
| The wall clock | One jump ends every retention |
| The volume's clock | It cannot jump, but starts at its first owner's wall clock. A range shard that is created on a fast node would end the retentions that it receives |
| A clock that never approaches the wall clock | Every outage postpones all later retentions for good |
| The volume's clock, less a lead (chosen) | A slice or a retention that reveals a lead of over a minute sets it. The lead shrinks by 1% of the elapsed time, since it may have come from a slow donor |
