#pragma once

// A bucket's lifecycle rules. Owners apply them, and gateways announce their effect.

#include "volume/bucket/commands.h"

namespace fhv::bucket {

inline constexpr std::string_view kLifecycleSetting = "lifecycle";
// An import sets it, since a bucket from which anything has expired would take no further increment. The rules have no
// effect until a client changes them or an object.
inline constexpr std::string_view kLifecyclePauseSetting = "lifecyclePause";
inline constexpr std::uint32_t kMaxKeptVersionCount = 100;

// An enabled rule. A day count of 0 disables its action.
struct LifecycleRule {
  std::string id;
  std::string prefix;
  std::vector<Header> tags;
  std::uint64_t min_size = 0;
  std::optional<std::uint64_t> size_limit;  // Exclusive.
  std::uint32_t expiration_day_count = 0;
  std::optional<std::uint64_t> expiration_unix_ms;
  bool removes_sole_markers = false;
  std::uint32_t noncurrent_day_count = 0;
  std::uint32_t kept_version_count = 0;  // The newest noncurrent versions, which do not expire.
  std::uint32_t upload_day_count = 0;

  bool matches_object(std::string_view key, const ObjectInfo& info) const;
};

// The setting kLifecycleSetting.
struct LifecycleRules {
  std::vector<LifecycleRule> rules;
  std::uint64_t day_ms = kDayMs;  // Only tests shorten it.
  Bytes document;                 // The gateway's form of the rules, including the disabled ones.

  struct Expiration {
    std::uint64_t unix_ms = 0;
    const LifecycleRule* rule = nullptr;
  };
  // Returns the first midnight that is more than `day_count` days after `start_unix_ms`.
  std::uint64_t compute_due_time(std::uint64_t start_unix_ms, std::uint32_t day_count) const {
    return (start_unix_ms / day_ms + day_count + 1) * day_ms;
  }
  // Returns the earliest expiration of `info` as the current version of `key`.
  std::optional<Expiration> find_expiration(std::string_view key, const ObjectInfo& info) const;
};

}  // namespace fhv::bucket
