# A return that waited for another one gave up its role

**Status:** fixed.

**Found by:** model-run reading of the check of a return's space, and then the simulator.

**Symptom:** A node with ample space returned after its two volumes had been rebuilt elsewhere. The busy one waited for the large idle one, and after 30 s the node gave up that role for good.

**Cause:** `RoleReturn::check_space` took every deferral for a lack of space. A busy volume is also deferred so that it moves last.

**Fix:** Only the time in which the volume's own growth does not fit counts.

**Test:** `TransferOrder.BusyVolumeReturnsAfterWaitingForAnIdleOne`.
