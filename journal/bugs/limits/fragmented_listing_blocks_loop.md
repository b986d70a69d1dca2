# Listing fragmented content blocked the event loop

**Status:** fixed.

**Found by:** a review of the work per request, confirmed by a unit test.

**Symptom:** One block status request or seek examined every extent of up to 40 MiB of the head, or 1 MiB of a snapshot.
With extents of one byte, each MiB of the head delayed the node's other volumes by 25 ms.

**Cause:** The bound on examined extents applied only to longer ranges.

**Fix:** It applies to every range of a snapshot, and to more than 1 MiB of the head, which a bucket needs for one
chunk. A block status request makes at most 7 listings instead of 65.

**Failed attempts:** The same bound was once reverted, since `ListingOfALongRunStopsWithAMarker` and
`RandomSnapshotTest` required the unbounded listings. They now continue at the marker, and check the same content.

**Cost:** On a full node, a write of over 1 MiB that covers more than 65,536 extents counts as allocating beyond those.

**Test:** `RequestWork.BlockStatusOfAShortFragmentedRangeOfASnapshotStopsEarly` and
`RequestWork.BlockStatusOfAFragmentedHeadStopsEarlyAndReportsNoDataAsAHole`.
