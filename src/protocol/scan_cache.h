#pragma once

// Lets a repeated scan transfer only the records that have changed. The caller names the statuses that it has by their
// digests, so a node keeps no state for it, and a restart of either side needs no handling.

#include <map>

#include "protocol/admin_messages.h"

namespace fhv {

// Moves the statuses with one of `known_digests` from reply.volumes to reply.unchanged_flags.
void omit_known_statuses(ScanReply& reply, const std::vector<StatusDigest>& known_digests);

// The statuses that one node has reported. Their `last_sequence` and `written_bytes`, which each write changes, are 0.
class ScanCache {
 public:
  struct Entry {
    VolumeId volume;
    StatusDigest digest;
    Bytes encoded_status;
  };

  // Sets request.known_digests, and returns their entries.
  std::vector<Entry> prepare_request(ScanRequest& request) const;
  // Restores the statuses that the node has omitted from `reply`, and stores the others.
  void complete_reply(const ScanRequest& request, const std::vector<Entry>& known_entries, ScanReply& reply);

 private:
  std::map<VolumeId, Entry> entries_;
};

}  // namespace fhv
