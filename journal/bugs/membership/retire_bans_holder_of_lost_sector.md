# A plain `node retire` banned the node with the only readable copy of a sector

**Status:** fixed.

**Found by:** model-run review of retirements, and the simulator.

**Symptom:** Both copies had lost a sector that an unresponsive former copy held. The command banned that node without a
warning, although it may only have been cut off.

**Cause:** Only drains called `check_former_copies`.

**Fix:** A retirement without `--powered-off` calls it too.

**Failed attempts:** None.

**Cost:** While a volume with more than 32 generations reports damage, every retirement needs that option.

**Test:** `Erasure.PlainRetirementKeepsTheFormerCopyOfALostSector`.
