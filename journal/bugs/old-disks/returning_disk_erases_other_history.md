# A disk that returned after a joint revert erased the writes of one history

**Status:** fixed, with the [limits of the design](../../decisions/reverted-machines.md#what-remains).

**Found by:** a model's reading of R46, and tests of reverted machines with real processes.

**Symptom:** The returning disk's writes were erased if the volume had been written since the revert, or if the disk had no higher generation. The later writes were erased instead after five
restarts in the forgotten history, with reverted clocks, or if both histories served. A sharded disk served one shard from each history.

**Cause:** Each node chose a winner by itself, from boots, clocks and a trimmed history.

**Fix:** R46. A copy never follows a configuration that lacks one of its writes. It stops the other history, until `accept-loss` or `accept-loss --keep NODE` [chooses one](../../decisions/reverted-machines.md#the-operator-decides).

**Cost:** A volume that used to erase the returning writes and go on now stops. So does a shard with any copy from forgotten generations, and a volume whose copy returns after 32 joint restarts of the others.
A history has one further entry for each branch point but the last four. The record, the status and the exchange have new fields, which 0.5 skips. No request of a client does more work.

**Test:** The model `fork`; `TwoHistories`, `ManyRestarts` and `TwoServingBranches` on simulated nodes; the simulator's unnoticed losses; `tests/integration/test_forgotten_histories.py`.
The earlier tests of two written histories now check the stop, and make the choice before their former checks.
