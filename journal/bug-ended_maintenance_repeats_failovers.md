# A waiting maintenance command forces failovers after --end

**Status:** open.

**Found by:** model-run testing of NBD and the operator's tools.

**Promise:** OPS-11: `--end` restores a node's copy roles.

**Trigger:** `fhv node maintenance n0` waits for an import, and `--end` runs in another terminal.

**Effect:** The first command still waits after 45 s. Every 15 s it fails the volume over from the active node, which takes it back.
The history names n0 as the initiator. No data loss was observed.

**Cause (from the code):** The loop of `set_maintenance` never checks that the node is still in maintenance, and `check_takeover`
(f324407) sends a real failover.

**How often:** 3 of 3 runs.

**Control:** Without `--end`, the command succeeds after one failover. Exit status 0.

**Test:** tests/known_bugs/scripts/ended_maintenance_repeats_failovers.py, an expected failure.
