# A TCP client that has reconnected and closed stays recorded

**Status:** fixed for [export names with an id](../../decisions/export-ids.md). With a plain name, it is a safe refusal that names its remedy.

**Found by:** model-run testing of the gateways.

**Symptom:** After a gateway restart and a clean exit of QEMU, `volume delete` is refused until `attachment reset`.

**Cause:** A reconnection followed by a close is the same sequence of messages as the visit of a second client with that
address.

**Fix:** With an id, the latest connection of an address takes over the record. With a plain name, none is possible over TCP without second_client_removes_writer_record.md. docs/reference/block.md states the rule. A
Unix socket is not affected.

**Failed attempts:** The latest connection of an address took over the record, so that its close removed it. The deletion then
succeeded, but so did a restore under a first client that had not closed the disk, in the test below.

**Cost:** One command.

**Test:** `test_writer_is_remembered_across_a_gateway_restart_until_it_closes` in
`tests/integration/test_unclosed_writers.py`, and `test_export_ids.py` beside it.
