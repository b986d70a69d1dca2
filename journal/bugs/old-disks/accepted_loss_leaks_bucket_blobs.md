# An accepted loss can leave blobs of a bucket that nothing frees

**Status:** fixed for blobs that have a record, open for the others. The rest costs space, and gives no wrong answer.

**Found by:** `build/simulate --replay 720259` at `c2ac4ca0`, which ends with "the reclamation does not end". The check had ignored every range whose next expiry was days away, until `4387b435` restored it.

**Symptom:** After both copies of a range returned with old disks and the loss was accepted, the range kept two expired blobs, and the locations and manifests of objects that it no longer had.

**Cause:** The loss omitted some mutations and kept later ones. The surviving state record had a `next_expiry_ms` above two revived entries of the expirations, and reclamation scans only from that time on.
A third entry had no blob, and was due in seven days.

**Failed attempt:** Resetting `next_expiry_ms` at the end of the recount does not make the seed pass, since the third entry remains. Alone it is also unsafe, because a revived record can describe bytes that are in use.

**Fix:** The recount deletes the entries without a matching blob, and at its end resets `next_expiry_ms`. Four checks keep the bytes that are in use:

| revived or surviving record | what uses its bytes | handling |
|---|---|---|
| A staged or retired blob | An object whose row has survived | The recount publishes the blob |
| A staged part whose `PutPart` was lost | The manifest of the completed upload | Reclamation erases only the record |
| A staged part or a part's record, of a pinned part without a location | The range that has received the object | The same |
| An indexed blob without its row, whose key has left | The range that has the key | The recount erases only the record |

Reclamation also waits for the end of the recount. Otherwise the blob of the first row could expire before the recount had reached its object, which then became unreadable.

**Test:** The seed, the seven tests from `BucketLoss.BlobWhoseReclamationIsLostIsFreed` on, and `BucketSplit.RecountDoesNotFreeADepartedBlobThatLacksItsRow`.

**Second fix:** A published blob stayed if the deletion of its object was lost and a later write of the key survived. Its record now names its key and ordinal, at the cost of those bytes, and the recount retires it
unless that row refers to it. A marking pass was rejected: it writes every blob's record, and a mark that a concurrent slice or an owner of 0.5 drops would free a live object. The recount also restores a lost entry of the expirations.
The tests are `BlobWhoseObjectsDeletionIsLostIsFreed`, `RecountRetiresNoBlobOfAnyVersion` and `BlobWhoseExpirationIsLostIsFreed`.

**Open:**
- A blob whose record an owner of 0.5 has written names no version.
- By the code, extents, manifests and locations stay if no record refers to them, as when the deletion of an object of up to 1 MiB is lost. The sweep takes every location for a reference.
