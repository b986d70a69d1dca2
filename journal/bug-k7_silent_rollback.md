# A rollback of both copies within 5 s of a write was silent

**Status:** open. The window shrank from 5 s to 10 ms and one round trip, and remains while the witness is unreachable.

**Found by:** model-run testing of partitions, old disks and retirements.

**Symptom:** The volume served its earlier content, instead of stopping.

**Cause:** The owner reported its committed sequence to the witness only after up to 5 s.

**Fix:** The owner sends the report before the write's reply, or 10 ms after the reply to its previous report. The
witness keeps it in memory, and saves it at once or 5 s after its previous save. A loss stays silent if all lost writes
fall into those 10 ms and one round trip, or the witness is unreachable or crashes before its save.

**No fix exists for the rest.** Take three nodes, of which the witness is down. In one run both copies lose power. In another they
first acknowledge a write, as they must with one member down, and then return with images from before it. If the gateway
restarts too, every disk and process is the same in both runs. The first must resume by itself, so the second does.

**Failed attempts:** A prototype sent the reports to a recorder after one to the witness had failed, and a restarted member asked
that node. In a simulated fleet of six, the volume then stopped as it should. It was not kept, and ran in no campaign. It cannot help
with three nodes, or before a report has timed out. The report also needs a permanent record on the fourth node, whose drain then
replaced the witness of a volume in which it had no role.

**Cost:** Up to 100 small requests per second for each volume that is written; their effect on throughput was not
measured. The witness writes its disk no more often. An earlier witness, which syncs each report, gets one per 5 s.

**Test:** `RolledBackCopies.StopIfTheyLackAWriteFromJustBeforeTheirCrash`.
