# A forwarded port defeated the denial of a network

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** With `X-Forwarded-For: ADDRESS:PORT`, a Deny on `aws:SourceIp` matched nobody.

**Cause:** A value that did not parse matched no network.

**Fix:** The port is removed. A condition that cannot read its value is met in a Deny, and not in an Allow. Refusing the request was rejected, since it would break buckets without such a policy behind a proxy that sends `unknown`.

**Cost:** None.

**Test:** `test_denial_of_a_network_holds_for_every_forwarded_address` in tests/integration/test_s3_policy_guards.py.
