# A node aborted in RocksDB after a full disk

**Status:** fixed.

**Found by:** the fault campaign with snapshots, which failed now and then in `make test`.

**Symptom:** Some seconds after `No space left on device`, a large checkpoint ended the process with RocksDB's assertion `number > 0` in `TableFileName`.

**Cause:** In RocksDB 7.8.3, a hard background error sets `ErrorHandler::is_db_stopped_`, and a manual `Resume` clears the error but not that flag.
`ReserveFileNumbersBeforeIngestion` then returns the cleared error, which is a success, without reserving a number.

**Fix:** A database that has needed `Resume` only flushes, and ingests no table, until the process restarts.

One suspicion was that the error of a background job could be missed. By RocksDB's source it cannot: the abort needs the flag with a cleared error, automatic recovery is
off, and so only `Database::commit` clears an error, after it has recorded it. An ingestion that meets an uncleared error fails, and the flush that follows records that.

**Cost:** Large checkpoints take the slower path after a full disk, until a restart.

**Test:** `CrashTest.LargeCommitSucceedsAfterAFlushHasMetAFullDisk`.
