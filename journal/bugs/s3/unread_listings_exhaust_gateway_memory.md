# Unread listings had no total memory bound

**Status:** fixed.

**Found by:** model-run stress testing.

**Symptom:** A read-only key made a gateway hold 2 GiB with 265 connections.

**Cause:** A listing held its page and two copies of its document, outside every budget, until the client had read it.

**Fix:** Listings, part lists and other responses use the budget of `xml_bodies_unbounded_memory.md`, and hold one
copy. A listing of keys that does not fit becomes a shorter, truncated page.

**Cost:** Shorter pages for a tenant that has spent its share.

**Test:** `test_unread_listings_shorten_further_pages` in `tests/integration/test_s3_gateway_memory.py`.
