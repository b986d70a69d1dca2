# The S3 gateway closed an idle connection as its client reused it

**Status:** fixed.

**Found by:** `bench/scenario s2` on a busy machine.

**Symptom:** One get failed with a closed connection, although nothing had failed.

**Cause:** The scenario fills its buckets, drains for about a minute, and reads them on the same connections. The gateway
closed a connection after 60 idle seconds. A request that is sent between the client's check of its socket and the arrival
of that close gets no response. The timer never runs during a request.

**Fix:** Any timeout has this race, so the gateway closes a used connection only when half of its thread's connections are
taken.

**Failed attempts:** None.

**Cost:** Up to 4,096 idle or dead connections stay open. Above that, clients must retry as before, which SDKs do by default.

**Test:** `HttpTest.ClosesAUsedIdleConnectionOnlyAboveTheKeptCount`.
