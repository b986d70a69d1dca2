# A DNS outage at its start left a node's unit failed

**Status:** fixed.

**Found by:** model-run testing of the manual's recipes and the package with stock clients.

**Symptom:** A node whose own host name did not resolve for about 6 s stayed stopped until an operator came.

**Cause:** It exited at once, which exhausted systemd's limit of five starts in 10 s.

**Fix:** The node waits, before it opens its store, for as long as the lookup gives `EAI_AGAIN`. A name that does not
exist still fails at once. The start limit stays, since it ends the restarts of a node with a failing disk.

**Cost:** `systemctl start` waits for the outage's end.

**Test:** tests/fault/test_name_server_outage.py.
