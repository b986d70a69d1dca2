# A tenant's false position stopped its volume at the restart of one copy

**Status:** open. It is fixed unless both copies restart together, or the volume was never written.

**Found by:** a review of the journal, and model-run testing of membership changes.

**Symptom:** A client with a tenant's credential told the witness of a sequence that the volume had not reached. After
an orderly restart of the owner, the volume stopped with lost writes.

**Cause:** The witness stores a client's position unchecked, and recovery took it for a commit although the mirror had
not restarted.

**Fix:** Recovery limits the reported commit to the last sequence of a complete copy in its listed boot. A true position
never exceeds that, so the model, whose clients are honest, is unchanged. If both copies restart together, or the volume
was never written, a false position still stops that tenant's own volume until `fhv volume accept-loss`.

**Failed attempts:** A witness that ignores clients' positions passes the script. That is the mutation `R20-witness-not-told`, so it weakens
the detection of lost writes. With today's messages, no rule does better: after a restart of both copies, a false position and a true one
whose writes both disks have lost leave every node with the same records and requests. Positions that the owner authenticates were not
built. Clients of 0.2 and 0.3 send none, and a tenant's program can claim that release, so nodes would have to ignore those clients' true
reports.

**Cost:** None.

**Test:** `LostWrites.CopyThatHasNotRestartedRefutesAFalsePosition`.
`k23_false_position.py` in `tests/known_bugs` shows the rest. The original script cannot authenticate, since it lacks the volume's
id that `credential create --volume` now puts into a credential.
