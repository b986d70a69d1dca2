# A slow, steady get was closed as stalled

**Status:** fixed.

**Found by:** model-run testing of slow links.

**Symptom:** A get at 8 KiB/s was cut short, although the limit is 64 KiB per 30 s.

**Cause:** Progress was the bytes that `sendmsg` accepted, and Linux wakes a blocked writer only when a third of the
send buffer is free.

**Fix:** `Stream::get_transferred_size` subtracts the send queue (`SIOCOUTQ`).

**Cost:** One `ioctl` per read or write of an HTTP body.

**Test:** `CountsProgressWhileTheWriterIsBlocked` in `tests/unit/http/server_test.cpp`.
