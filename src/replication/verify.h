#pragma once

#include "protocol/admin_messages.h"
#include "protocol/peer_messages.h"
#include "rpc/transport.h"

namespace fhv {

// Hashes a prefix of the live content of `range`, independently of how it is split into extents. Fails with `busy`
// unless the copy's applied sequence is range.through.
Task<Result<DigestReply>> compute_digest(Store& store, VolumeId volume, ChangeRange range);

// Compares the next chunk after `cursor` of the owner's local copy with the mirror's. If the local one fails its
// checksum, calls `report_local_damage` with the chunk's start.
Task<Result<VerifyReply>> verify_chunk(Store& store, Transport& transport, Configuration configuration, Bytes cursor,
                                       std::function<void(const Address&)> report_local_damage);

}  // namespace fhv
