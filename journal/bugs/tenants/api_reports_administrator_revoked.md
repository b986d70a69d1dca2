# The API reported the administrator's credential as revoked

**Status:** fixed.

**Found by:** a model-run test of the HTTP API, with the programs as separate processes.

**Symptom:** `DELETE credentials/administrator` answered `"revoked": true`, and that credential kept working.

**Cause:** A revocation applies only to issued credentials. The command warns of that, but the API did not.

**Fix:** The API neither issues nor revokes that name, and its error names `fhv credential rotate`.

**Cost:** An issued credential with that name needs `fhv credential revoke`.

**Test:** `test_api_does_not_report_the_administrator_as_revoked` in `tests/integration/test_credential_scope.py`.
