# A page read of a down shard blocked the file's writes

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** Another mount's append waited for the reader's retry timeout, and an `open` on the reader's mount for as long as the shard was down.

**Cause:** The read's pages counted as cached, so a recall waited for their locks. So did each `open`, which dropped all pages. The read was repeated after its caller's death.

**Fix:** After 0.5 s the pages count as empty, and the late reply is used only if the file is unchanged. An `open` drops no pages once the file has had a page read.
A stalled read whose thread is dead fails.

**Cost:** A read that takes over 0.5 s beside a change is repeated, with four times the timeout.

**Test:** `tests/integration/test_file_deadlocks.py`: `test_page_read_of_a_down_shard_blocks_no_write`.
