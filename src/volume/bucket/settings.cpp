// The settings of a root, their copies in the range shards, and the closing of a bucket.

#include <map>

#include "ownership/shards.h"
#include "volume/bucket/bucket.h"
#include "volume/bucket/deletion_check.h"
#include "volume/bucket/lifecycle_rules.h"
#include "volume/snapshot/records.h"

namespace fhv::bucket {
namespace {

// An empty `end` is unbounded.
std::vector<KeyValue> scan_settings(Bucket& bucket, const std::string& start, const std::string& end,
                                    std::size_t max_count) {
  std::vector<KeyValue> rows;
  for (const Table table : kSettingsTables) {
    const std::string table_end = get_prefix_end(make_key(table));
    std::ranges::move(
        bucket.get_transaction().scan_keys(std::max(start, make_key(table)),
                                           end.empty() ? table_end : std::min(end, table_end), max_count - rows.size()),
        std::back_inserter(rows));
  }
  return rows;
}

std::vector<KeyValue> list_named_settings(Bucket& bucket) {
  return scan_settings(bucket, make_key(Table::settings), get_prefix_end(make_key(Table::settings)), kMaxSettingCount);
}

bool is_access_key(std::string_view key) { return key.starts_with(std::to_underlying(Table::keys)); }

// Returns the value of `row` in a SettingsPage, or nullopt for an access key that must be added again.
std::optional<Bytes> export_setting(Bucket& bucket, const KeyValue& row) {
  if (!is_access_key(row.key)) return row.value;
  auto record = bucket.parse<KeyRecord>(row.value);
  if (!record || precedes_loss(bucket.get_transaction(), *record)) return std::nullopt;
  record->generation = 0;
  return encode(*record);
}

void import_setting(Bucket& bucket, Setting row) {
  if (!is_access_key(row.name)) return bucket.get_transaction().put_value(std::move(row.name), std::move(row.value));
  auto record = bucket.parse<KeyRecord>(row.value);
  if (!record) return;
  record->generation = bucket.get_transaction().get_generation();
  bucket.store(std::move(row.name), *record);
}

// An outgoing slice counts as the donor's, since its recipient may have been found empty before.
bool is_range_empty(Bucket& bucket) {
  return !has_object(bucket, join_bounds(bucket.get_range().bounds, bucket.get_range().outgoing));
}

// A repair can give the range keys whose records are stale until then.
bool is_repair_pending(Bucket& bucket) { return !bucket.are_bounds_confirmed() || bucket.get_range().is_fenced(); }

SettingsEpoch raise_named_settings_epoch(Bucket& bucket) {
  // A bucket that never had a setting had no grant that a loss could have restored.
  if (get_named_settings_epoch(bucket) == SettingsEpoch())
    bucket.edit_features().grant_generation = bucket.get_transaction().get_generation();
  return bucket.edit_features().named_settings_epoch = raise_settings_epoch(bucket);
}

bool are_grants_suspended(Bucket& bucket) {
  const FeatureState features = bucket.get_features();
  return get_named_settings_epoch(bucket) != SettingsEpoch() &&
         (features.has_imported_suspension ||
          features.grant_generation < bucket.get_transaction().get_loss_generation());
}

void set_grant_suspension(Bucket& bucket, bool is_suspended) {
  bucket.edit_features().grant_generation = bucket.get_transaction().get_generation();
  bucket.edit_features().has_imported_suspension = is_suspended;
}

}  // namespace

SettingsEpoch get_settings_epoch(Bucket& bucket) {
  const Transaction& transaction = bucket.get_transaction();
  if (has_parent(transaction.get_properties())) return bucket.get_state().settings_epoch;
  return std::max(bucket.get_state().settings_epoch, {std::max<Generation>(transaction.get_loss_generation(), 1), 0});
}

SettingsEpoch get_named_settings_epoch(Bucket& bucket) {
  const Transaction& transaction = bucket.get_transaction();
  const SettingsEpoch epoch = bucket.get_features().named_settings_epoch;
  if (epoch == SettingsEpoch() || has_parent(transaction.get_properties())) return epoch;
  return std::max(epoch, {transaction.get_loss_generation(), 0});
}

const VersioningRules& Bucket::get_versioning() {
  if (versioning_) return *versioning_;
  const std::optional<Bytes> value =
      get_state().features ? transaction_.get_value(make_key(Table::settings, kVersioningSetting)) : std::nullopt;
  Result<VersioningRules> rules = value ? decode<VersioningRules>(*value) : VersioningRules{};
  if (!rules) error_ = rules.error();
  return versioning_.emplace(rules.value_or(VersioningRules{}));
}

SettingsEpoch raise_settings_epoch(Bucket& bucket) {
  return bucket.get_state().settings_epoch = {bucket.get_transaction().get_generation(),
                                              bucket.get_transaction().get_sequence()};
}

void replace_named_settings(Bucket& bucket, std::vector<Setting> settings, bool suspends_grants) {
  std::map<std::string, Bytes> previous, next;
  for (KeyValue& row : list_named_settings(bucket)) previous.emplace(std::move(row.key), std::move(row.value));
  for (Setting& setting : settings) next.emplace(make_key(Table::settings, setting.name), std::move(setting.value));
  if (previous == next && are_grants_suspended(bucket) == suspends_grants) return;
  for (const auto& [key, value] : previous) {
    if (!next.contains(key)) bucket.get_transaction().delete_key(key);
  }
  for (const auto& [key, value] : next) bucket.get_transaction().put_value(key, value);
  raise_named_settings_epoch(bucket);
  set_grant_suspension(bucket, suspends_grants);
}

// A bucket that never had a setting has no grant: an object's ACL needs one too.
void suspend_grants(Bucket& bucket) {
  if (get_named_settings_epoch(bucket) == SettingsEpoch() || are_grants_suspended(bucket)) return;
  raise_named_settings_epoch(bucket);
  set_grant_suspension(bucket, true);
}

// An attempt that a snapshot shows concerns only the current content.
bool is_closing(Bucket& bucket) {
  const std::optional<SplitState>& split = bucket.get_state().split;
  return split && split->closing_attempt && !bucket.get_transaction().is_snapshot_selected();
}

Handled<SettingsEpoch> handle_command(Bucket& bucket, PutSetting& command) {
  auto& [name, value] = command.setting;
  if (name.empty() || name.size() > kMaxSettingNameSize || value.size() > kMaxSettingSize) {
    return bucket.reject("a setting has a name of 1 to {} bytes and a value of at most {}, not {} and {}",
                         kMaxSettingNameSize, kMaxSettingSize, name.size(), value.size());
  }
  if (name == kVersioningSetting) return bucket.reject("only SetVersioning changes the setting '{}'", name);
  // The bucket stays without an epoch, which spares its gateways every read of the settings.
  if (value.empty() && get_named_settings_epoch(bucket) == SettingsEpoch()) return SettingsEpoch();
  std::string key = make_key(Table::settings, name);
  if (value.empty()) {
    if (bucket.get_transaction().get_value(key)) bucket.get_transaction().delete_key(std::move(key));
  } else if (bucket.get_transaction().get_value(key) || list_named_settings(bucket).size() < kMaxSettingCount) {
    bucket.get_transaction().put_value(std::move(key), std::move(value));
  } else {
    return bucket.reject("a bucket has at most {} settings", kMaxSettingCount);
  }
  if (const std::string pause_key = make_key(Table::settings, kLifecyclePauseSetting);
      name == kLifecycleSetting && bucket.get_transaction().get_value(pause_key))
    bucket.get_transaction().delete_key(pause_key);
  if (command.resumes_grants) set_grant_suspension(bucket, false);
  return raise_named_settings_epoch(bucket);
}

Handled<SettingsEpoch> handle_command(Bucket& bucket, SetVersioning& command) {
  VersioningRules rules = bucket.get_versioning();
  rules.status = command.status.value_or(rules.status);
  if (command.lock) rules.lock = command.lock;
  if (command.status == VersioningStatus::never_enabled || rules.status > VersioningStatus::suspended ||
      (rules.lock &&
       (rules.lock->default_mode > RetentionMode::compliance || rules.lock->default_day_count > kMaxRetentionDayCount)))
    return bucket.reject("invalid versioning status {} or default retention", std::to_underlying(rules.status));
  if (rules.lock && rules.status != VersioningStatus::enabled) return std::unexpected(Outcome::invalid_versioning);
  bucket.store(make_key(Table::settings, kVersioningSetting), rules);
  return raise_named_settings_epoch(bucket);
}

Handled<GetSettings::Reply> handle_command(Bucket& bucket, GetSettings& command) {
  GetSettings::Reply reply{.epoch = get_named_settings_epoch(bucket)};
  const std::optional<bool> is_suspended = has_parent(bucket.get_transaction().get_properties())
                                               ? bucket.get_features().copied_grant_suspension
                                               : are_grants_suspended(bucket);
  if (!is_suspended || (has_parent(bucket.get_transaction().get_properties()) && !bucket.are_bounds_confirmed()))
    return GetSettings::Reply{};
  reply.are_grants_suspended = *is_suspended;
  if (reply.epoch == command.known_epoch) return reply;
  for (KeyValue& row : list_named_settings(bucket)) reply.settings.push_back({row.key.substr(1), std::move(row.value)});
  return reply;
}

Handled<SettingsPage> handle_command(Bucket& bucket, ReadSettings& command) {
  SettingsPage page{.epoch = get_settings_epoch(bucket),
                    .start = command.start,
                    .closing_attempt = bucket.get_split_state().closing_attempt,
                    .is_metered = bucket.is_metered(),
                    .named_epoch = get_named_settings_epoch(bucket),
                    .are_grants_suspended = are_grants_suspended(bucket)};
  const std::vector<KeyValue> rows = scan_settings(bucket, command.start, "", kMaxPageSize);
  if (rows.size() == kMaxPageSize) page.end = rows.back().key + '\0';
  for (const KeyValue& row : rows) {
    if (std::optional<Bytes> value = export_setting(bucket, row)) page.rows.push_back({row.key, std::move(*value)});
  }
  return page;
}

Handled<ApplySettings::Reply> handle_command(Bucket& bucket, ApplySettings& command) {
  SettingsPage& page = command.page;
  StateRecord& state = bucket.get_state();
  if (page.epoch < state.settings_epoch) return ApplySettings::Reply{.is_outdated = true};
  std::map<std::string, std::optional<Bytes>> stored;
  for (const KeyValue& row : scan_settings(bucket, page.start, page.end, SIZE_MAX))
    stored[row.key] = export_setting(bucket, row);
  for (Setting& row : page.rows) {
    if (row.name.empty() || std::ranges::count(kSettingsTables, static_cast<Table>(row.name.front())) == 0)
      return bucket.reject("key {:?} is not a setting", row.name.substr(0, kMaxSettingNameSize));
    const auto previous = stored.extract(row.name);
    if (!previous || !previous.mapped() || previous.mapped()->view() != row.value.view())
      import_setting(bucket, std::move(row));
  }
  for (const auto& [key, value] : stored) bucket.get_transaction().delete_key(key);
  // A revocation must reach a full node, and check_space admits whatever writes the RangeRecord.
  if (std::exchange(state.settings_epoch, page.epoch) != page.epoch) bucket.edit_range();
  if (page.start.empty() && page.named_epoch != get_named_settings_epoch(bucket)) {
    bucket.edit_features().named_settings_epoch = page.named_epoch;
    bucket.edit_features().copied_grant_suspension = page.are_grants_suspended;
  }
  bucket.get_split_state().closing_attempt = page.closing_attempt;
  if (page.is_metered && !state.allowance) {
    state.allowance.emplace();
    state.is_allowance_suspended = true;
  }
  return ApplySettings::Reply{.is_prepared =
                                  page.closing_attempt && !is_repair_pending(bucket) && is_range_empty(bucket)};
}

Handled<SettingsEpoch> handle_command(Bucket& bucket, BeginClosing& command) {
  if (!command.is_forced && snapshot::has_retained_snapshot(bucket.get_transaction()))
    return std::unexpected(Outcome::has_snapshots);
  SplitState& split = bucket.get_split_state();
  if (!split.closing_attempt) {
    split.closing_attempt = raise_settings_epoch(bucket);
    split.closing_ms = bucket.get_time_ms();
  }
  return *split.closing_attempt;
}

Handled<SettingsEpoch> handle_command(Bucket& bucket, CancelClosing& command) {
  SplitState& split = bucket.get_split_state();
  if (bucket.get_state().is_closed || split.closing_attempt != command.attempt) return get_settings_epoch(bucket);
  split.closing_attempt.reset();
  return raise_settings_epoch(bucket);
}

Handled<NoReply> handle_command(Bucket& bucket, CloseBucket& command) {
  if (command.is_forced) {
    if (bucket.get_range().is_deleted) return {};
    // An accepted loss can remove the setting and keep a version.
    const bool may_have_locks = bucket.get_versioning().lock || bucket.get_features().compliance_until_ms != 0 ||
                                bucket.get_transaction().get_loss_generation() != 0;
    if (!command.keeps_compliance_locks && command.attempt != kDecidedClosingAttempt && may_have_locks &&
        !bucket.get_state().is_closed)
      return bucket.fail(make_unchecked_deletion_error(bucket.get_transaction().get_properties().name));
    if (command.keeps_compliance_locks && !bucket.get_state().is_closed && bucket.get_versioning().lock &&
        bucket.get_split_state().closing_attempt != command.attempt)
      return std::unexpected(Outcome::settings_changed);
    bucket.edit_range().is_deleted = true;
    return {};
  }
  if (has_parent(bucket.get_transaction().get_properties()))
    return bucket.reject("only the root can close an empty bucket");
  if (!bucket.get_state().is_closed) {
    // An accepted loss can leave object_count wrong in either direction.
    if (!is_range_empty(bucket)) return std::unexpected(Outcome::bucket_not_empty);
    if (snapshot::has_retained_snapshot(bucket.get_transaction())) return std::unexpected(Outcome::has_snapshots);
    if (is_split(bucket.get_transaction().get_properties()) &&
        (bucket.get_split_state().closing_attempt != command.attempt || is_repair_pending(bucket) ||
         bucket.get_range().version.epoch > command.attempt))
      return std::unexpected(Outcome::settings_changed);
  }
  bucket.get_state().is_closed = true;
  return {};
}

}  // namespace fhv::bucket
