# An upload of which a loss has kept one record never ends

**Status:** fixed.

**Found by:** the simulator, as totals above the listing. Its check was then relaxed, and a model-run review of that change found that the charge need not expire.

**Symptom:** After `accept-loss`, an upload that no listing showed kept its quota and its parts, for ever if it had not been renewed. Or a listing
showed an upload that AbortMultipartUpload did not know.

**Cause:** A loss can omit a mutation and keep later ones. A part rewrites the upload's blob record, but neither its row nor its expiration. The
end of an abort erases the blob record, but not the row.

**Fix:** The recount that follows each loss aborts an upload without its row, and deletes a row without its upload. It waits for the repair of the
bounds, since only the range that serves the key may release the parts (R23). Any other range only drops the record.

**Test:** `RecountEndsAnUploadWhoseCreationIsLost` and `RecountRemovesTheRowOfAnUploadWhoseAbortIsLost` in `tests/unit/bucket/accepted_loss_test.cpp`. The simulator
again requires exact totals.
