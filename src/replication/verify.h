#pragma once

#include "protocol/admin_messages.h"
#include "protocol/peer_messages.h"
#include "rpc/transport.h"

namespace fhv {

// Hashes a prefix of the live content of `range`, independently of how it is split into extents. Fails with `busy`
// unless the copy's applied sequence is range.through.
Task<Result<DigestReply>> compute_digest(Store& store, VolumeId volume, ChangeRange range,
                                         IoClass io_class = IoClass::drain);

struct ChunkComparison {
  Address next;
  std::uint64_t byte_count = 0;
  bool is_equal = false;
  std::string
      damaged_node_name;  // If not empty, that copy failed its checksum with `damage`, and nothing was compared.
  std::string damage;
};

// Compares the content of the next chunk after `start` of the owner's local copy with the mirror's.
Task<Result<ChunkComparison>> compare_chunk(Store& store, Transport& transport, Configuration configuration,
                                            Address start, bool is_scrub);

// The same for `fhv verify`. If the local copy fails its checksum, calls `report_local_damage` with the chunk's start.
Task<Result<VerifyReply>> verify_chunk(Store& store, Transport& transport, Configuration configuration, Bytes cursor,
                                       std::function<void(const Address&)> report_local_damage);

}  // namespace fhv
