# 4,000 nodes and 2,200 gateways: the opens collapsed the fleet

## The run

One run, on 200 hosts of 4 vCPUs with 20 nodes each, and one of 8 vCPUs for the orchestrator. Each host's traffic passes through a tunnel that uses
one core, so a host handles only about a thousand new connections a second.

| step | result |
|---|---|
| Start of 4,000 nodes | 3 s per host. `fhv status` took 4.5 s |
| Creation by one command | 25,000 volumes in about 65 s, with the nodes' CPUs 95% idle |
| Six more commands on the same machine | They saturated its tunnel, and a scan reported 634 nodes as unreachable |
| 30 commands on 30 hosts | About 155,000 volumes in 100 s |
| A command that repeated 11,134 names, after killed ones | It had created all but 41 when it was ended after 70 s. The cause was not found |
| Scan of 4,000 nodes and 238,866 volumes | 11 s, with no node silent |
| The orchestrator with 250,000 idle volumes | 2 GiB, and a whole core in the one sample |
| 2,200 gateways with four threads each open their volumes at once | **Collapse.** CPUs at 97%, 47,000 sockets on the median host, over 180,000 false verdicts, and tens of thousands of failed handshakes |
| After the gateways were killed | The median CPU fell to 20% within three minutes. 191 nodes on a few hosts still did not answer |

The drain and the rack's loss were not reached.

## The cause

The nodes served 30 million `locate` calls and 6.3 million `find_names`, against 0.4 million requests for I/O. Those are sweeps. Every gateway thread connects to
all 16 holders of hints, which is 8,800 connections per holder in one burst. A lookup that timed out after 3 s fell back on a sweep of 4,000 nodes.
The sweeps then silenced further holders. Destinations that had lost their owners for 10 s asked every node too: 13 million `scan` calls.

The wrong assumption was that silent holders are dead ones. With 600 nodes and 285 gateways they always answered in time.

## Options

| option | judgement |
|---|---|
| More holders | A thread's volumes then reach more of them, so each holder keeps most of its connections, and every node publishes to more |
| One lookup client per process instead of per thread | A quarter of the connections. Not built |
| A slower sweep | 8,800 sweeps are 35 million connections at any speed |
| After a timeout, repeat the hinted search for 20 ms per node beyond 100, and only then sweep | Chosen, also for stalled volumes and destinations. Holders that refuse connections, or answer without a hint, still lead to a sweep at once |

The cost is that an open waits 78 s in a fleet of 4,000 nodes if all three of its holders have lost power.

## The question of a smaller run

Does that delay let a mass open finish? It needs holders whose hosts saturate, so one machine cannot tell. 100 hosts with 2,000 nodes and 1,100 gateways are the
largest fleet that the remaining budget of machines allows.

That run had 60,000 volumes and 1,119 gateways, which opened and filled them in about 50 s without an error. The drain through the rack's loss then
[succeeded](measurements-0.5.md#a-racks-loss-during-a-drain). It does not prove the fix: the old code was not run at that size, and each holder had 3,400 connections
to accept instead of 8,800. The orchestrator's files were lost, so the members were reconstructed from the nodes' logs, and "unrelated" there means volumes that kept their generation.
