#pragma once

// The versions of an object and their locks (R38, R39).

#include <cstdint>
#include <optional>
#include <string_view>

namespace fhv::bucket {

inline constexpr std::uint64_t kDayMs = 86'400'000;
inline constexpr std::uint32_t kMaxRetentionDayCount = 36'500;

// The default is the null version of an object that was stored before versioning was enabled.
struct VersionId {
  std::uint64_t ordinal = 0;  // Higher than that of every earlier version of the key that still exists.
  std::uint64_t nonce = 0;    // 0 for a null version. It keeps the id of a deleted version from naming a later one.

  bool is_null() const { return nonce == 0; }
  // A key has one null version, whatever its ordinal.
  bool matches(const VersionId& other) const { return is_null() ? other.is_null() : *this == other; }
  bool operator==(const VersionId&) const = default;
};

enum class RetentionMode : std::uint8_t { none, governance, compliance };

struct Retention {
  RetentionMode mode = RetentionMode::none;
  std::uint64_t until_unix_ms = 0;
  bool operator==(const Retention&) const = default;
};

struct ObjectLock {
  Retention retention;
  std::optional<bool> has_legal_hold;  // Absent if it was never set.
  bool operator==(const ObjectLock&) const = default;
};

// What a command can do to a locked version.
struct LockAuthority {
  std::uint64_t sender_unix_ms = 0;  // A retention has ended only if it has by this clock too.
  bool bypasses_governance = false;
};

enum class VersioningStatus : std::uint8_t { never_enabled, enabled, suspended };

struct LockRules {
  RetentionMode default_mode = RetentionMode::none;
  std::uint32_t default_day_count = 0;
  bool is_stated_in_years = false;  // Of 365 days.
};

// The setting kVersioningSetting, which only SetVersioning changes.
struct VersioningRules {
  VersioningStatus status = VersioningStatus::never_enabled;
  std::optional<LockRules> lock;  // Once present, it stays, and `status` stays `enabled`.
};

inline constexpr std::string_view kVersioningSetting = "versioning";

}  // namespace fhv::bucket
