# Writes that waited for one volume's limit blocked other volumes

**Status:** fixed.

**Found by:** model-run testing of disks.

**Symptom:** With over 128 MiB of writes queued for a limited volume, a read of another volume of that owner took up to
87 s.

**Cause:** Requests that wait for a limit count as running on their connection, which the node stops reading at 128 MiB.
All volumes of a gateway's thread share it.

**Fix:** `LimitedTraffic` keeps such requests in the client: at most 8 MiB per volume, and 96 MiB per connection, are
unanswered. Each volume may always have 256 KiB.

**Cost:** A limited volume has a smaller window. Where limited volumes together hold 96 MiB of one connection, their
requests above 256 KiB wait for each other.

**Test:** `RequestClassTest.LimitedVolumesTogetherDoNotFillTheirOwnersConnection`.
