# The simulator checked no record during its retirements of running nodes

**Status:** fixed.

**Found by:** a review of the simulation's exemptions.

**Symptom:** The ending with a plain `node retire` ran without the oracle and the call checker, although the runbook permits
that command. Only the clients' histories were checked.

**Cause:** It shared its set-up with the ending that passes a false `--powered-off`, which suspended both for all volumes.

**Fix:** The plain ending is checked in full. The other one is checked in full until the command, and afterwards for every
volume of which at most one member is retired.

**Failed attempts:** None.

**Cost:** None.

**Test:** `Simulation.FixedSeedsKeepEveryPromise`.
