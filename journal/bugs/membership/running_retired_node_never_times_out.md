# A retired node whose process ran was never replaced

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** Its witness roles stayed, and a drain with a move to it never ended.

**Cause:** The monitor counted it as responsive. The planner ignored partial retirements, and looked up a destination without
its id.

**Fix:** A scan marks a node that answers with a banned id. The planner treats it, and every excluded id, as permanently
unresponsive.

**Cost:** None.

**Test:** `DeadHost.RetiredWitnessThatRunsIsReplaced`.
The original script's `retire` of a node with a copy now needs `--powered-off`. It passes with that flag.
