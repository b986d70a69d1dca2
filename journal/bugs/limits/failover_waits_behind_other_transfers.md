# A failover waits behind other transfers, and a drain behind returns

**Found by:** a test of the fleet at its limits, and a drain on 100 hosts.

**Symptom:** An owner crashed while the displaced node was taking other volumes back. Its merge of 16 KiB, which blocks I/O, waited 20 to 36 s. Returns also held up drains.

**Cause:** Merges, backfills and all returns were one class, ahead of all moves, whatever each gained.

**Fix:** [Five classes](../../decisions/transfer-classes.md) order the queue and weight the running transfers. The owner tells a returning node whether the volume is redundant.
The previous commits had already let backfills pass returns, and let a drain end the return of one of its own volumes.

**Cost:** A user's move, the balancing and the return of a redundant volume get a sixteenth of a node that receives a drain. `SubscribeReply` has a further field.

**Test:** `TransferOrder`, and `JobOrder.ClassesStartInTheOrderOfTheirUrgency`.
