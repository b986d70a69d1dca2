# A gateway that had missed a split failed healthy keys for its retry timeout

**Status:** fixed.

**Found by:** model-run testing of the fix for [slice hints](slice_hint_routes_healthy_keys_to_down_range.md).

**Symptom:** Requests for keys that had left a down range waited for the whole `--retry-timeout`, and answered 503.

**Cause:** The router read the directory only after a request had failed, and did not resend that request.

**Fix:** A call that a range has not answered for 200 ms makes the router read the directory, at most once a second, or ask all ranges if the root is silent too. The call is cancelled and resent once another range confirms
that it has the key. The directory alone is not enough, since it lags during a split. A mutation is cancelled only while the client library knows that no attempt can have run.

**Cost:** A task and a timer per command in a split bucket. A write that was sent to a frozen or partitioned range still waits, and answers 500: the key may have left after it ran.

**Test:** `test_first_request_for_a_key_that_has_left_a_down_range_succeeds`.
