# A queue on the owner's link keeps a healthy node from its role

**Found by:** a test of the core. No release had it.

**Symptom:** With a queue of 1 s on the owner's link, `node maintenance --end` did not return, and the volume kept one complete copy.

**Cause:** The returning node took every round trip to the owner of over 250 ms for its own overload.

**Fix:** After a late reply, it has the current mirror time a probe of the owner, and allows twice that time more. The command returns after 14 s.

**Cost:** One more call per late round trip. `ProbeReply` has a further field. A mirror of 0.5 does not set it, so the plain limit applies beside one.

**Test:** `SaturatedLink.QueueAtTheOwnerDoesNotKeepAHealthyNodeFromItsRole`. `StarvedReturn` still covers a node that is overloaded itself.
