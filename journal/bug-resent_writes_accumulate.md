# Resent writes of a rate-limited volume accumulate in the owner's memory

**Status:** open.

**Found by:** a review of the buffers, confirmed by a unit test.

**Symptom:** Each resend of a waiting write adds its payload again.

**Cause:** The owner does not release a superseded request that waits for the rate limit.

**Test:** None yet.
