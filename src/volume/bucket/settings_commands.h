#pragma once

// A bucket's settings are its access keys, its named values, and whether it is being closed. The root changes them, and
// each change raises their epoch. Every range shard has a copy, which it reads in the transaction of each request. So a
// change holds at every gateway once publish_settings (client/bucket_settings.h) has succeeded after it.

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "ownership/configuration.h"
#include "volume/bucket/versioning.h"

namespace fhv::bucket {

inline constexpr std::size_t kMaxSettingNameSize = 64;
inline constexpr std::size_t kMaxSettingSize = 256 * kKiB;
// Its document names the bucket.
inline constexpr std::string_view kPolicySetting = "policy";

// The root's position at the latest change. It also rises with an accepted loss.
using SettingsEpoch = HistoryPosition;

struct Setting {
  std::string name;
  Bytes value;
  bool operator==(const Setting&) const = default;
};

// To the root. An empty value removes the setting. Yields the default epoch if the bucket still never had one.
struct PutSetting {
  static constexpr bool kIsMutation = true;
  using Reply = SettingsEpoch;
  Setting setting;
  bool resumes_grants = false;
};

// To the root. Changes the present fields of the setting kVersioningSetting.
struct SetVersioning {
  static constexpr bool kIsMutation = true;
  using Reply = SettingsEpoch;
  std::optional<VersioningStatus> status;
  std::optional<LockRules> lock;
};

// A gateway that caches the result passes its epoch in Command::settings_epoch. A range shard answers from its copy,
// which can be out of date, or else with the default epoch.
struct GetSettings {
  static constexpr bool kIsMutation = false;
  struct Reply {
    SettingsEpoch epoch;            // Of the latest change of a named value. The default if there was none.
    std::vector<Setting> settings;  // The named values, unless `epoch` is known_epoch.
    // An accepted loss can have removed the withdrawal of public access, and no PutSetting has resumed it.
    bool are_grants_suspended = false;
  };
  SettingsEpoch known_epoch;
};

// All stored settings with keys in [start, end).
struct SettingsPage {
  SettingsEpoch epoch;
  std::string start;
  std::string end;  // Empty in the last page.
  std::vector<Setting> rows;
  std::optional<SettingsEpoch> closing_attempt;
  bool is_metered = false;
  SettingsEpoch named_epoch;                 // As in GetSettings. The first page has all named values.
  std::optional<bool> are_grants_suspended;  // As in GetSettings. A program of release 0.5 omits it.
};

struct ReadSettings {
  static constexpr bool kIsMutation = false;
  using Reply = SettingsPage;
  std::string start;
};

// To a range shard.
struct ApplySettings {
  static constexpr bool kIsMutation = true;
  struct Reply {
    bool is_outdated = false;  // The shard has a page of a higher epoch, so the caller reads this one again.
    bool is_prepared = false;  // It has no object, and takes none while the page's closing attempt lasts.
  };
  SettingsPage page;
};

// To the root. While an attempt lasts, commands for object keys fail with `bucket_closing`. Yields the attempt.
struct BeginClosing {
  static constexpr bool kIsMutation = true;
  using Reply = SettingsEpoch;
  bool is_forced = false;  // Snapshots do not prevent it. It takes no access key.
};

struct CancelClosing {
  static constexpr bool kIsMutation = true;
  using Reply = SettingsEpoch;
  SettingsEpoch attempt;
};

}  // namespace fhv::bucket
