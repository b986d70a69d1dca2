#pragma once

// Location hints name a volume's members, so that a client need not ask every node. They are a cache in the memory of
// a few nodes (naming/hint_holders.h): any may be missing or outdated, and only a member's answer counts.

#include "io/scheduler.h"
#include "ownership/configuration.h"
#include "protocol/methods.h"

namespace fhv {

inline constexpr Duration kHintRefreshInterval = 5min;

struct LocationHint {
  VolumeId volume;
  VolumeId root;     // Equals `volume` unless that is a further shard.
  std::string name;  // The root's.
  Generation generation = 0;
  std::vector<std::string> member_names;  // The owner first. Empty for a deleted volume.
};

struct PublishHintsRequest {
  static constexpr Method kMethod = Method::publish_hints;
  using Reply = EmptyReply;
  Member sender;
  std::vector<LocationHint> hints;
};

inline constexpr std::size_t kMaxHintQuerySize = 1024;  // Of names and ids together.

struct QueryHintsReply {
  Member node;
  std::vector<NodeId> banned_nodes;  // As in NodeIntent.
  std::vector<LocationHint> hints;   // Those that the credential covers.
};

struct QueryHintsRequest {
  static constexpr Method kMethod = Method::query_hints;
  using Reply = QueryHintsReply;
  std::vector<std::string> names;  // These select roots only.
  std::vector<VolumeId> volumes;
};

struct ClaimExpiryScanReply {
  bool is_granted = false;
};

// A holder grants an S3 gateway's scan of all buckets unless it has granted one within `max_age_ms`.
struct ClaimExpiryScanRequest {
  static constexpr Method kMethod = Method::claim_expiry_scan;
  using Reply = ClaimExpiryScanReply;
  std::uint32_t max_age_ms = 0;
};

}  // namespace fhv
