# SEEK_END of a mapped file missed a truncation

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** After another mount had extended and then truncated the file, `lseek` returned the larger size.

**Cause:** A lookup had raised the kernel's size, which the mount could not know. It took the new size for a growth, and
dropped the cached pages. That notification made the kernel ignore the reply to `lseek`.

**Fix:** A raise drops no pages while the kernel's size may exceed the file's.

**Cost:** Those pages stay until `fstat` or a lock drops them.

**Test:** `tests/integration/test_file_size_replies.py`: `test_seek_end_of_a_mapped_file_follows_a_growth_and_a_truncation`.
