# How the simulation checks the promises

The problem: a client history alone reveals a violation only if a later fault exposes it. An acknowledgement before the
fsync is invisible unless the power fails within that millisecond, and a deleted backfill source only if the owner's
disk then dies.

So the checks run in two places. Client histories are checked for linearizability, which needs no knowledge of the
code. An oracle also follows every store, and each reply is checked against it as it is sent. With the oracle, each of
the three mutations of R7, and deleting a superseded copy early, fails on seed 1. Its cost is that it knows two
formats: the metadata key of a record, and the key and value of a request slot.

The store is simulated at the `Store` interface, not at the block device. A run then takes about a tenth of a second
and needs no RocksDB, but the disk store's log and recovery are outside it. They are compared with the same
`MemoryStore` in their own tests.

The network is simulated per message on ordered connections. A partition delays messages instead of dropping them, as
TCP does, because late delivery is the harder case for fencing.

## Throughput

Measured on 10 cores of a machine that had other load, so the figures show the trend only.

| scenario | interrupted moves per seed | per second |
|---|---|---|
| first version | 9.5 | 350 |
| faults at up to 30% of move steps, instead of 15% | 11.0 | 750 |
| twice the rate of verbs, more of them moves, long runs 5% instead of 10% | 20.0 | 1,140 |

The first row includes one seed that ran into the CPU limit. A profile showed no hot spot in the simulator itself
(its event loop took 1%): the time goes to copying, encoding and decoding configurations with their 32 history entries.
