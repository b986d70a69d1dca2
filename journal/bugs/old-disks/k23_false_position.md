# A tenant's false position stopped its volume at a restart

**Status:** fixed.

**Found by:** a review of the journal, and model-run testing of membership changes.

**Symptom:** A client with a tenant's credential told the witness of a sequence that the volume had not reached. After
an orderly restart of the owner, the volume stopped with lost writes.

**Cause:** The witness stored a client's position unchecked, and recovery took it for a commit. Version 0.4.0 refuted it only by a
copy that had not restarted.

**Fix:** The owner adds a MAC of the volume, the generation and the sequence under a root key, and the witness and later owners
ignore a position without it. That costs 8 bytes per request and reply, and one HMAC of about 2 µs per commit.
A read needs none unless its client is behind.
The positions of gateways and owners of 0.4 are ignored, as are those from before a finished key rotation.

A key per generation would need a field in the configuration, which 0.4 cannot decode and tenants can read.

**Failed attempts:** A witness that ignores clients' positions passes the script. That is the mutation `R20-witness-not-told`, so it weakens
the detection of lost writes. With today's messages, no rule does better: after a restart of both copies, a false position and a true one
whose writes both disks have lost leave every node with the same records and requests. Positions that the owner authenticates were not
built. Clients of 0.2 and 0.3 send none, and a tenant's program can claim that release, so nodes would have to ignore those clients' true
reports.

**Test:** `LostWrites.WitnessAndOwnerIgnoreAPositionWithTheMacOfAnother`. The `SurvivingClient` tests cover true positions.
