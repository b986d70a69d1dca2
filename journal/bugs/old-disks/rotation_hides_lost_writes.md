# A retired root key hid a loss that a gateway had seen

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A client writes, the old root key is retired, and all three members' machines are reverted. The same connection then read
the old data without an error.

**Cause:** The gateway's position had the MAC of the retired key. An owner signed only later positions, and served a request whose MAC
was invalid.

**Fix:** After a key's retirement, an owner signs the same position again, and the gateway takes the new MAC. A client that has sent no
request since cannot be told from a forger. If its position shows a loss, the owner refuses that client, and serves the others.

**Rejected:** Keeping retired keys on the nodes would put secrets on the data disks.

**Cost:** From a retirement until its restart, a node computes a MAC for a read of another volume than the previous reply's. Such a
refused gateway must be restarted, since the volume has no loss to accept.

**Test:** `SurvivingClient.RevealsTheLossWithAMacThatWasSignedAgain`, `PositionSigner.SignsAnUnchangedPositionOnlyAfterARetirement` and
`LostWrites.WitnessAndOwnerIgnoreAPositionWithTheMacOfAnother`.
