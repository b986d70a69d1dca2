# A retirement on a host that missed the fleet's growth forked volumes

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** A returned node retired its former peers by its old file. With the current file it then found a spare, and
continued generation 1.

**Cause:** The node relied for good on a scan that had covered only the nodes of the old file.

**Fix:** A last member asks every node of its own and its peers' inventories before it chooses a successor
(`confirm_last_member`). That cannot help if all reachable files are old, so without half of the registrars the command needs
`--current-inventory`.

**Cost:** A lone copy also waits for a node that fails after the retirement. Fleets of three hosts need the flag.

**Test:** `RetirementEvidence.LastMemberAsksTheNodesThatTheScanDidNotCover`. In the model, `unlisted` passes and
`no_last_member_query` forks. The original case's `retire` is now refused; the test asserts that, and then overrides it.
