# The audit log of a period was cut without notice

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `audit --json --since 1h` returned the latest 100 events, so a tenant's requests hid an operator's deletion. By reading, 32 refused
requests of 128 KiB also displaced all tenants' events from a node.

**Cause:** The default limit applied to a period too, and the page did not say that it was cut. Bodies were stored whole.

**Fix:** A page has `truncated`, and `--since` raises the default limit to 100,000. An event of a tenant's token keeps 1 KiB of each text.

**Cost:** A long body of a tenant is cut in the log. About a thousand requests of one tenant can still displace the other tenants' events on a node.

**Test:** `test_period_is_listed_whole_and_a_limit_is_reported`.
