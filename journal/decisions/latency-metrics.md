# Latency by volume and tenant

**Problem.** No metric had a latency, a volume or a tenant, so nothing showed why a VM is slow.

| option | series on a fleet of 100,000 volumes | result |
|---|---|---|
| A histogram for every volume | 4 million (2 directions, 20 series) | Too many for one Prometheus. |
| A sum and a count for every volume | 400,000 | Means hide the tail, which is what a VM feels. |
| Histograms for each node's 16 busiest volumes and 32 tenants, and every volume on request (chosen) | at most about 2,000 per node | `fhv top` covers the rest, with no history. |

For `fhv top`, each node copies its counters, sleeps, and returns the difference for the volumes that were active. Two reads by
the command would send the counters of every recently active volume twice. Returning only a node's busiest volumes would undercount
a sharded one, whose shards are each small. Entries are keyed by name, so the shards on one node share an entry.

Buckets are four per power of two, so that `top` is within 25%; Prometheus gets one per power of two.

**Cost.** 118 to 120 ns of CPU time per request on the owner, in three runs of 5 million measurements over 200 volumes and 20
tenants, on a loaded 32-core VM: two reads of the clock, one hash lookup and two histograms, with no atomic operation. An NBD
gateway adds two reads of the clock and two relaxed atomic additions, which were not measured.

A wrong guess: the test expected one write at the owner per NBD write. Each connection's first write is preceded by one more mutation.
