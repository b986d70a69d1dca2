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

## The question of the second run

Three causes have been found since: [every S3 gateway scanned the fleet](../bugs/s3/every_gateway_scans_fleet.md) a minute after its start, one holder without a hint caused a sweep
although the other two were only slow, and [saturated hosts got false verdicts](saturated-hosts.md). Do 2,200 gateways now open and fill 250,000 volumes at once, without a false
verdict? Does one orchestrator then drain 37,000 roles through a rack's loss? The holders' load and the orchestrator's grow with the fleet, so only the full size can tell.

## The second run

The same hosts, 250,000 volumes with 100 GiB, 2,200 gateways, and 12,000 requests a second. The rack lost power 22 s into the drain, for 33 s. By mistake the nodes announced no saturation:
the check for a loopback address did not resolve host names. So the run is the baseline of that change.

| step | result |
|---|---|
| Creation by ten commands | 42 s |
| All gateways open and fill their volumes at once | 73 s without an error, but with 10,346 false verdicts, mostly against six hosts |
| Scan under load | 8.5 s; 19 s with one collapsed host; 25 s during the read-back, with 270 nodes silent |
| Drain | 37,977 volumes and 10.7 GiB in 277 s |
| Longest request to the failed rack's volumes | 3.6 s in the outage, with 14 of 23,123 volumes over 3 s; 7.0 s at the return |
| Unrelated p99: before; outage; return | 90; 113; 305 ms |
| Errors | Two hosts [collapsed](saturated-hosts.md#a-host-that-never-recovered), 90 s and 310 s after the rack's return. Their gateways closed 671 NBD connections. The first never finished its read-back; the other 189 had no wrong block |
| Slow hosts | The hypervisor took over half of the CPUs of a dozen hosts for a while. The orchestrator marked them, which failed over about 13,000 unrelated volumes by design |

The drain command used one whole core, and moved about 300 volumes a second after the outage. Its profile has 45% in planning (19% choosing nodes, 8% finding the affected volumes, 7% counting copies), and
21% in system calls. Every pass visits all 250,000 volumes, so a faster drain of small volumes needs incremental plans. The data alone would take under 10 s.

## The question of the third run

Do the announcements remove the false verdicts, do the lower retransmission and connection rates prevent a host's collapse, and do the postponed returns end the wait at the rack's return? Only about
one host in a hundred collapsed, so a smaller fleet would show nothing.

## The third run

The hypervisor took far more: 13% of the median host's CPUs against 2%, and over 35% of every tenth. So the runs do not compare. This one had [paced announcements](saturated-hosts.md#results), which came too late.

| step | result |
|---|---|
| 12,600 names, 800 of them after killed creators, beside ten other commands | Ended after 47 s, with each name created. Whether the killed ones had left claims was not recorded |
| Fill | 128 s, with 15,807 false verdicts. Two disks could not be opened within 60 s; each had two members on starved hosts |
| Scan under load | 18.4 s |
| Drain | Stopped after 190 s at 16,631 of 39,905 volumes, to save the machines' time |
| Longest request to the failed rack's volumes | 7.6 s in the outage, and 9.1 s at the return. 80 and 315 unrelated volumes exceeded 3 s then too, mostly on two starved hosts |
| Errors | One host collapsed again, and two more disks could not be opened in the read-back. 187 hosts read 99 GiB back without a wrong block |

So the size works, but only as well as its worst host: of 200, some always lacked most of their CPUs.

## The fourth run

Its question was whether the limits on returns and connection attempts end the collapses, and whether [incremental plans](where-the-time-goes.md#the-other-changes) speed the drain up. It had the code of f848a635, and hosts
of which the hypervisor took 17% on average and up to 71%. The rack was cut off 22 s after the command's start, which was 5 s before the first move, and its nodes were killed and started again 34 s later.

| step | result |
|---|---|
| Creation by ten commands | 62 s |
| Fill by 2,200 gateways | About 2 minutes. Eight volumes could not be opened, which ended the tenants of their eight hosts. Nodes on most hosts postponed connections to congested ones |
| Scan under load | 18.5 and 12.8 s, with 21 and 20 nodes silent |
| Drain | 38,074 volumes and 11 GiB in 264 s, against 277 s in the second run |
| Longest request to the failed rack's volumes | 9.8 s in the outage, in which 223 of 40,372 exceeded 3 s; 3.3 s at the return. Before the outage, one took 11 s |
| Unrelated p99: before; outage; return | 214; 360; 610 ms |
| Unrelated volumes that changed generation | 13,481 of 179,054, mostly on eight hosts. Nodes of 16 hosts were marked as slow |
| Errors in the drain and the read-back | None, and no wrong block in the 97 GiB of 182 hosts, after the rack's erasure |

| where the drain's time went | |
|---|---|
| Limit | Under a second for the bytes. That of the control traffic is not known |
| First move: 50%; 90%; the last host | 27; 28; 119 s |
| Last role | 228; 230; 239 s, and 25 s more until the command ended |
| A move: median; slowest 1% | 0.19; 6.8 s |
| Until 90%, on the mean receiving host | Waiting for the planner 83%, transfers 9%, handoffs 3%. CPUs 24% busy, disks 17% |
| The last host | The hypervisor took 57% of its CPUs, and it was marked as slow |

No host stayed collapsed for its tenants. But the guess that planning limited the drain was wrong: the command's CPU fell from a whole core to 0.67, and it still moved about 200 volumes a second. Neither it nor the drained hosts
were busy, so the limit is probably the [pacer](drain-start-rate.md), which takes the delays of starved hosts for its own load. Its intervals were not recorded.
