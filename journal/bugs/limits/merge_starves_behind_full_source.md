# A merge or a backfill gets 2% of a link that tenants fill

**Found by** the simulator's test of silent hosts on full links. A merge of 2.5 MB took 65 s on links of 2 MB/s, and clients with a retry timeout of 60 s got errors. It probably caused the disks' stalls on 100 hosts.

**Cause.** The pull window took the tenants' queue at the source for its own, and fell to one small fragment per round trip. Its floor against starvation counts only the tenants of the receiving host. Chunks shrank to 32 KiB with the rate, and each took two such round trips.

**Fix.** A repair keeps 64 KiB of its host's window and a merge 512 KiB, and their chunks are at least that large. The cost is that much queue on a slow link: 15 ms at 35 Mbit/s during a repair.

On a very slow receiver, every call to the node waits in that queue: about 10 s during a merge at 50 KiB/s. [A later fix](merge_delays_calls_on_slow_link.md) ended that. A bound of the reserved bytes to what the host receives in a fixed time failed,
since a starved transfer has a low rate too: 1 s left the share below at 2.1%, 1.4 s at 5.3%, and from 2 s the slow receiver's calls were late again. A bound needs to tell the transfer's own queue from the tenants'.

**Test.** `PullWindowTest.ReservedBytesKeepAShareOfASourceLinkThatTenantsFill`: the share rises from 1.9% to 9.5% of a link on which tenants have priority. `SilentHosts.FailNoWriteWithARetryTimeout` now also passes without the watch that ends a merge when the former owner returns.
