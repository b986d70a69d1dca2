# The version id of a long copy

## Problem

A copy sends its headers after 12 s, so that the client's read timeout does not expire, and [they lacked the version id](../bugs/s3/long_copy_omits_version_id.md).
An id contains its ordinal, which orders the key's versions and must exceed that of each existing one at the publication.

## Options

Only the last was built.

| option | objection |
|---|---|
| Send the header block slowly, or interim responses | A proxy forwards no incomplete header block, so the client behind it times out again |
| Take the next ordinal at the start | Any put during the copy gets a higher one. The copy would then be listed below a version that it has replaced, or fail |
| An alias row from the announced id to the real ordinal | An owner of 0.5 neither resolves nor deletes it, and listings, slices and imports would all have to know it |
| **Reserve an ordinal 2^32 above the newest one and the clock** | Chosen. A put takes the next ordinal or its time in milliseconds, so it stays below the reservation, and after the publication it continues above it. Nothing is stored, and 0.5 reads the version as any other |

## What remains

Two reservations for one key can be published out of order. The lower one is then refused, and its client repeats the copy. A copy whose data is written within 12 s does not use its reserved ordinal, and so never outdates one
([it still fixes its id first](../bugs/s3/stalled_copy_sends_no_keepalives.md)).
If the range moves to an owner of 0.5 during the copy, that ignores the id, and the gateway reports an error.
