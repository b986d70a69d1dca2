# A rack's loss during a drain on 100 hosts, after the last fixes

## Question

One machine cannot show these. With default options on 100 separate hosts: does the fill at full speed end without a tenant's error, does a drain that is bound by its data end
when another rack fails and takes its roles back, and does that loss delay any request by more than 3 s? Earlier fleets of 40 hosts did not show the lost connections or the blocked drain.

## Result

Commit c798b0a1 with `bench/outage-hosts`: 600 nodes on 100 four-core VMs in 20 racks, 46,270 volumes with 202 GiB, and 2,500 requests a second. After the fill, each storage host's link had 80 Mbit/s.
Rack r1 was cut off and lost power 14 s into the drain of r0, and was started again 34 s later. This is one run.

| measure | result | target |
|---|---|---|
| The drain | 6,932 roles and 21.6 GiB in 80 s, exit status 0, with 940 other moves left | Ends: met |
| Longest request to the failed rack's volumes: in the outage; at its return | 3.07; 1.5 s | 3 s: missed |
| p99 of unrelated volumes: before; in the drain; in the outage; after | 125; 221; 236; 152 ms | Twice: met |
| Errors and wrong blocks, with 200 GiB read back after r0's erasure | 0 | Met |
| The fill at full speed, twice | No error; two failed NFS mounts on one host | No error: missed |
| Unrelated volumes that changed generation | 266 of 32,979. Nine nodes on three hosts had slow marks, each once | 0: missed |

The two mounts failed on a host whose nodes waited for a CPU up to 92% of the time, with "is not attached, or is being restored". That was not traced. Its tenants then sent nothing, so the figures cover 94 of 95 hosts' tenants.
The link meter read the wrong interface, so this run has no limit and no ratio.

## Runs that answered less

- With 282 GiB, the hosts' 8 GiB file systems filled up, and five hosts' fills ended with `ENOSPC`.
- With the controller's link capped at 80 Mbit/s too, a scan took 11.5 s and missed 232 nodes. The failed rack did not restart either, since the power loss had emptied the benchmark's unsynced plan.
  That drain had moved 7,033 of 7,039 roles after 185 s, when its command was stopped, and the orchestrator finished it. An orchestrator and a drain command that share so slow a link are an open problem.
