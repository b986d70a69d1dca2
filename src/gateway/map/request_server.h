#pragma once

#include "gateway/map/request_journal.h"
#include "gateway/nbd/disk_access.h"

namespace fhv::map {

// Serves the requests that the kernel sends on `stream`, and succeeds at NBD_CMD_DISC. Its end cancels those in
// progress.
//
// Unlike a gateway, it answers a refusal with EIO instead of closing the socket, since the kernel would resend the
// request without a limit. It also never stops reading: a blocked sender holds the lock that a disconnection needs. The
// kernel's queue of 128 requests bounds the memory.
//
// Once the disk has been unavailable for `retry_timeout`, new requests fail at once until it opens again.
Task<Status> serve_requests(Stream& stream, nbd::DiskAccess& disk, RequestJournal& journal, Duration retry_timeout);

}  // namespace fhv::map
