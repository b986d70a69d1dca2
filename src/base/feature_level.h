#pragma once

#include <cstdint>
#include <string>

namespace fhv {

// What a program implements. Each level includes the earlier ones. The values are part of the wire format: append only.
enum class FeatureLevel : std::uint8_t {
  base,                  // Up to version 0.2.0.
  exact_configurations,  // Never drops a field of a configuration.
  shards,
  snapshots,       // Version 0.3.0.
  strict_fencing,  // Version 0.4.0.
  release_0_5,
  release_0_6,
};
inline constexpr FeatureLevel kFeatureLevel = FeatureLevel::release_0_6;
// Both ends of a connection refuse a program below this level.
inline constexpr FeatureLevel kMinFeatureLevel = FeatureLevel::release_0_5;

// A program below kFeatureLevel that has a connection to this process.
struct OutdatedCaller {
  FeatureLevel feature_level = FeatureLevel::base;
  std::string credential_name;
  std::string host;
};

}  // namespace fhv
