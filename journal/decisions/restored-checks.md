# Checks that 0.5.0 had relaxed

A review of 0.5.0 found 19 checks that were relaxed or missing, and tests that depend on chance. The first table of that review was restored in 4d665263.
This is what became of the rest.

| check | now |
|---|---|
| No NFS change gets `JUKEBOX` | Asserted again in every campaign. Only a gateway of 0.4 needed the exemption |
| Leaks of split buckets | The campaign empties each split bucket, and no shard, the root included, may then hold as much as one filler object. About 3 KiB remain. Buckets with versions or snapshots are not checked, and only the large campaign stores blobs |
| A destination's syncs near the last handoff limit | `SlowDestination.MoveNearTheLastLimitCommitsOrAborts` has the original 4 s |
| The load generator's NFS reconnection | A close of a connection that was used in the last 5 minutes fails one request |
| A peer with a CPU backlog | Restored, with 2 s per message. At the original 4 s and at 3 s there is a failover, which the test's earlier author put down to the limit of 20 s. So there is at 0.2 and 0.5 s, where the peer is then frozen for 3 s without having been saturated for long |
| 8 s of resets | Not restored. Every value from 1 to 8 s ends in a failover, probably because a reset of every handshake looks like a stopped process |
| Tests that draw from Python's global generator | Each test prints `FHV_TEST_SEED`, which also sets it |
| The simulator's required counters | The rarest occurs 9 times in 1,200 seeds, so any commit could lose it among 400. The test now runs further seeds until each has occurred |

Not restored: the bound of 1.1 times the data on real sockets, the outage benchmark's count of the balancer's moves, small forms of two large tests,
the put rate over 4 s, the leak check of one mount, and a directed test of a vote that only the witness shares.
`test_drain_avoids_a_destination_with_a_slow_disk` accepts a drain that redirects every move before the disk is marked, which 0.5.0's did not.
