# A busy mirror ends generations, and tenants lose their connections

**Found by:** a test of the fleet at its limits, and a fill at full speed on 100 hosts.

**Symptom:** With 96 MiB in flight over 20 Mbit/s, owners logged `no reply for 30 s`, and the gateway closed 8 to 16 of 96 connections despite its retry timeout.

**Cause:** Only each volume's bytes were bounded, and silence was counted per volume although the connection delivered other replies. The timeout closed the connection,
so every volume resent its tail, and the next generation could not start behind that queue.

**Fix:** Writes wait at their owner for [the peer's window](../../decisions/peer-links.md). A request in transit times out only if the whole connection is silent, and only then is the connection closed.

**Cost:** See the decision. A connection that drops large packets is given up 16 s later per MiB of its largest request.

**Test:** `SaturatedLink.BusyMirrorEndsNoGeneration`. `FaultOfSaturatedMirror` and `HungDiskBehindALiveConnectionFailsEveryVolumeOver` check that real faults are found as soon as before.
