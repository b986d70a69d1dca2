# The audit table printed a tenant's bytes unescaped

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** Invalid UTF-8 and C1 control bytes of a request's body reached the operator's terminal.

**Cause:** The table escaped only ASCII control characters.

**Fix:** A request that is not visible text is printed as an escaped string.

**Cost:** None.

**Test:** `test_audit_table_escapes_a_body_that_is_not_text`.
