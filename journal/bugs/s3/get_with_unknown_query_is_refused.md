# A get with a query such as ?v=3 answers 501

**Found by:** a model-run test with stock S3 clients.

**Symptom:** A public object could not be loaded with a cache-busting query, nor as the target of a POST form's redirect.

**Cause:** Every unknown parameter was refused, since it can select another operation.

**Fix:** GetObject and HeadObject ignore it. Three kinds stay refused: the selectors of other object operations; unknown `response-*` names, which would
set any header; and `prefix`, `delimiter` and `max-keys`, with which a get could satisfy a policy's condition for listings.

**Cost:** None.

**Test:** `test_get_ignores_a_query_that_selects_no_operation` in `tests/integration/test_s3_objects.py`.
