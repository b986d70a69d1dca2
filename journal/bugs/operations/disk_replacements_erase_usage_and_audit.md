# Replacing dead disks in turn erased usage counters and audit events

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** Four dead disks were drained and replaced within a day. The usage fell from 32 MiB to 0 with `complete: true`, and the audit
events were gone.

**Cause:** A dead node hands over nothing, and only a daily pass replaced lost copies.

**Fix:** A node copies its entries again whenever [it learns of a drain, a retirement or a new disk in
service](../../decisions/drain-table.md), and remembers that across a restart. A drain waits for those copies.

**Cost:** Each such change makes every node send its entries, at most about 20 MiB, to three others. A disk that is replaced without a drain
or a retirement still waits for the daily pass.

**Test:** `DrainedDuties.AuditEventOutlastsTheReplacementOfEveryDeadDisk` and `DrainOfADeadNodeEndsOnlyAfterTheEntriesAreCopied`.
