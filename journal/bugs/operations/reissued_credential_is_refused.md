# A running gateway refused a recreated volume although its credential was issued again

**Status:** fixed.

**Found by:** model-run testing of credentials. No release has this bug.

**Symptom:** After a disk was deleted and created again, and its `--volume` credential replaced, every NBD handshake
failed until the gateway restarted.

**Cause:** The client kept the old volume's handle until it read the deletion record, which the new credential does not
cover.

**Fix:** After a denied request, `open_volume` locates the name again, and replaces the handle if it finds another id.
Opening a disk repeats its first attempt after a denial.

**Cost:** One search for each opening of a volume whose latest request was denied. With a file tree, the request that
meets the denial still fails.

**Test:** `test_running_gateway_opens_a_recreated_volume_with_a_reissued_credential` in
`tests/integration/test_credential_scope.py`.
