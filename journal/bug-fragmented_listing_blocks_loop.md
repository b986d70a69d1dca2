# Listing fragmented content blocks the event loop

**Status:** open.

**Found by:** a review of the work per request, confirmed by a unit test.

**Symptom:** The work of one listing grows with the number of extents, and delays other volumes of the node.

**Cause:** The listing is one step. A bound on it broke `ListingOfALongRunStopsWithAMarker` and `RandomSnapshotTest`, and was reverted.

**Test:** None yet.
