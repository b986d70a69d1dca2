# A busy volume's move pulled data again after each short pause

**Symptom:** On a loaded machine, `test_volume_written_faster_than_the_link_finishes_moving` counted 1.39 times the volume's data in transfers.
Its limit was 1.1, and an idle machine gives 0.46 to 0.67.

**Causes:** CPU hogs alone did not reproduce it. Pauses and slower writers did:

| experiment, one or two runs each | pulled bytes / data |
|---|---|
| The owner is stopped for 1 s, three times | 0.73, 0.74. Each pause broke the stream: the owner's timer ran before it had read the waiting replies |
| The destination is stopped for 1 s, three times | 0.94, 0.98. The destination learned of each break only at its next periodic subscription, up to 2 s later |
| No pause; each writer sleeps 0.5, 0.8, 1.2 or 2 s per write | 0.97, 1.15, 1.18, 1.14 |

The last row is no fault. Writers at about the link's rate overwrite data that was already pulled, and any design must send those bytes too.
So the limit held only while the test's Python threads kept their rate.

**Fix:** The owner does not count its own pause as a stall. After a stall, it tells the destination as soon as that has answered the backlog.

**Test:** `BusyMove.*` has the same workload and the limit of 1.1 on a virtual clock, and both pauses. The test on real processes now allows
the data once, plus what was written during the move.
