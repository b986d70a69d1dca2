# After a fleet's restart, a slow host stayed unreachable

**Status:** fixed for the set-up of connections and for echoes. [Open](../../decisions/slow-handshakes.md#what-remains) for a host with little spare capacity.

**Found by:** a restart of 600 nodes on 100 hosts under tenant load.

**Symptom:** A host that had lost a quarter of its CPUs answered nothing for 100 s, and opened 200 connections a second. Tenants' requests passed their retry timeout of 60 s.

**Cause:** Verdicts, the orchestrator's probes and four timeouts each discarded a set-up that only waited in a queue, and the next call began another. The checks of silent peers filled that queue with echoes.

**Fix:** Calls fail as before, but [the set-up continues](../../decisions/slow-handshakes.md). Echo requests to a host with late replies are paced.

**Tests:** `SlowSetup.*`, `DroppedSyn.AttemptOutlastsItsCallsAndDisconnects` and `EchoPacerTest.*`; `bench/outage starved-restart`.
