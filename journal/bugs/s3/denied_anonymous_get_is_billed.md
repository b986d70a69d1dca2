# Denied anonymous gets were billed with the object's bytes

**Status:** fixed.

**Found by:** model-run testing of tenants' bills.

**Symptom:** Once one object had a public ACL, 200 anonymous gets of a private one answered 403, and billed the tenant 200 requests and 20 MB.

**Cause:** The gateway read the object with its data to judge its ACL, or confirmed its cached copy, and the owner billed that. A denied copy also ran `RecordCopy`, a write, on its source.

**Fix:** If a stranger's permission depends on the object, the gateway first reads only its attributes, marked as an access check, which is not billed. A cached object is judged before it is confirmed.
A stranger's `RecordCopy` follows that check. The check does not count towards the bucket's limits: in the first version it did, which halved the rate of public reads.

**Cost:** A stranger's get that an ACL or a tag decides takes one more round trip, unless the object is cached. `GetObject` has an appended field; an owner of 0.5 bills the check as a request. A stranger's 404 in such a bucket is not billed.

**Test:** `test_stranger_costs_only_the_gets_that_an_acl_permits`.
