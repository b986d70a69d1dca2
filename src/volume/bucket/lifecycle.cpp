// Applies the lifecycle rules to one range, in one pass a day. The pass reads only the keys under the rules' prefixes,
// in bounded steps, and stores its cursor, so any gateway can continue it (journal/decisions/bucket-lifecycle.md).

#include "volume/bucket/lifecycle_rules.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

// The work of one step, in rows read. It keeps a step near a millisecond of the owner's event loop.
constexpr std::int64_t kStepBudget = 512;
constexpr std::int64_t kDeletionCost = 8;
constexpr std::int64_t kScanCost = 4;
constexpr std::size_t kRulesPerRowCost = 128;
constexpr std::size_t kBatchSize = 128;
constexpr std::size_t kMinCountBatchSize = 16;
constexpr std::uint64_t kSlicePollMs = 1000;
constexpr std::uint64_t kRunnerLeaseMs = 30'000;
constexpr std::uint64_t kMinFreeBytesForMarker = kMiB;

constexpr Table kPassTables[] = {Table::objects, Table::uploads, Table::versions};

bool has_action(const LifecycleRule& rule, Table table) {
  const bool expires_objects = rule.expiration_day_count != 0 || rule.expiration_unix_ms;
  if (table == Table::uploads) return rule.upload_day_count != 0;
  return expires_objects || (table == Table::versions && (rule.removes_sole_markers || rule.noncurrent_day_count != 0));
}

std::optional<LifecycleRules> load_rules(Bucket& bucket) {
  if (!bucket.get_state().features) return std::nullopt;
  const std::optional<Bytes> value = bucket.get_transaction().get_value(make_key(Table::settings, kLifecycleSetting));
  if (value && bucket.get_transaction().get_value(make_key(Table::settings, kLifecyclePauseSetting)))
    return std::nullopt;
  Result<LifecycleRules> rules = value ? decode<LifecycleRules>(*value) : LifecycleRules{};
  return rules && !rules->rules.empty() && rules->day_ms != 0 ? std::optional(std::move(*rules)) : std::nullopt;
}

LifecycleRecord load_progress(Bucket& bucket) {
  return bucket.load<LifecycleRecord>(make_key(Table::lifecycle)).value_or(LifecycleRecord{});
}

std::uint64_t get_delay_ms(Bucket& bucket, const LifecycleRecord& progress, std::uint64_t runner,
                           std::uint64_t now_ms) {
  if (!progress.cursor.empty()) {
    const std::uint64_t expiry_ms = runner == progress.runner ? 0 : progress.lease_expiry_ms;
    return expiry_ms - std::min(expiry_ms, bucket.get_time_ms());
  }
  if (progress.settings_epoch != get_named_settings_epoch(bucket)) return 0;
  const std::uint64_t delay_ms = progress.next_pass_unix_ms - std::min(progress.next_pass_unix_ms, now_ms);
  if (!progress.has_skipped_slice) return delay_ms;
  return bucket.get_range().outgoing.is_empty() ? 0 : std::min(delay_ms, kSlicePollMs);
}

class PassStep {
 public:
  PassStep(Bucket& bucket, const LifecycleRules& rules, std::uint64_t now_ms, VersionCount& count)
      : bucket_(bucket), rules_(rules), now_ms_(now_ms), count_(count) {}

  // Returns the next cursor, which is empty at the end of the pass.
  std::string advance_cursor(std::string cursor) {
    while (const std::optional<Interval> interval = find_next_interval(cursor)) {
      if (budget_ <= 0) return interval->start;
      std::vector<KeyValue> rows = bucket_.get_transaction().scan_keys(interval->start, interval->end, kBatchSize);
      cursor = rows.size() < kBatchSize ? interval->end : rows.back().key + '\0';
      budget_ -= kScanCost;
      for (KeyValue& row : rows) {
        if (budget_ <= 0) return std::move(row.key);
        budget_ -=
            static_cast<std::int64_t>(1 + rules_.rules.size() / kRulesPerRowCost + row.value.size() / (2 * kKiB));
        const bool is_removed = expire_row(row);
        if (is_count_unfinished_) return std::move(row.key);
        if (!is_removed) continue;
        budget_ -= kDeletionCost;
        expired_count += 1;
      }
    }
    return {};
  }

  std::uint32_t expired_count = 0;

 private:
  struct Interval {
    std::string start;
    std::string end;
  };

  // Returns the first stored keys from `cursor` on that a rule can select and this range serves.
  std::optional<Interval> find_next_interval(const std::string& cursor) {
    const KeyBounds& bounds = bucket_.get_range().bounds;
    budget_ -= static_cast<std::int64_t>(rules_.rules.size() / kScanCost);
    for (const Table table : kPassTables) {
      const std::string table_start = std::max(cursor, make_key(table, bounds.start));
      const std::string table_end = make_key(table, bounds.end);
      std::optional<Interval> first;
      for (const LifecycleRule& rule : rules_.rules) {
        if (table_start >= table_end || !has_action(rule, table)) continue;
        const std::string prefix = make_key(table, rule.prefix);
        Interval interval{std::max(table_start, prefix), std::min(table_end, get_prefix_end(prefix))};
        if (interval.start < interval.end && (!first || interval.start < first->start)) first = std::move(interval);
      }
      if (first) return first;
    }
    return std::nullopt;
  }

  bool expire_row(const KeyValue& row) {
    const std::string_view key = get_object_key(row.key);
    if (get_table(row.key) == Table::uploads) return expire_upload(key, row);
    auto record = bucket_.parse<ObjectRecord>(row.value);
    if (!record) return false;
    if (get_table(row.key) == Table::objects) return expire_object(key, record);
    const StoredVersion version{row.key, std::move(*record)};
    const bool is_due = version.is_current() ? is_marker_due(key, version.record.info) : is_version_due(key, version);
    return is_due && delete_version(bucket_, version, {now_ms_});
  }

  bool has_passed(std::uint64_t start_unix_ms, std::uint32_t day_count) const {
    return day_count != 0 && rules_.compute_due_time(start_unix_ms, day_count) <= now_ms_;
  }

  bool is_expired(std::string_view key, const ObjectInfo& info) const {
    const auto expiration = rules_.find_expiration(key, info);
    return expiration && expiration->unix_ms <= now_ms_;
  }

  bool expire_upload(std::string_view key, const KeyValue& row) {
    const auto record = bucket_.parse<UploadRecord>(row.value);
    const auto is_due = [&](const LifecycleRule& rule) {
      return key.starts_with(rule.prefix) &&
             has_passed(record->age_start_unix_ms != 0 ? record->age_start_unix_ms : record->created_unix_ms,
                        rule.upload_day_count);
    };
    if (!record || std::ranges::none_of(rules_.rules, is_due)) return false;
    const BlobId id = parse_number(std::string_view(row.key).substr(key.size() + 2));
    Handled<BlobRecord> upload = load_upload(bucket_, key, id);
    if (upload) abort_upload(bucket_, id, *upload);
    return upload.has_value();
  }

  bool expire_object(std::string_view key, const std::optional<ObjectRecord>& record) {
    if (!is_expired(key, record->info)) return false;
    // A full node would refuse the whole step, and with it the deletions that free its space.
    const bool needs_space = bucket_.get_versioning().status != VersioningStatus::never_enabled;
    if (needs_space && bucket_.get_transaction().get_free_bytes() < kMinFreeBytesForMarker) return false;
    delete_current_version(bucket_, key, record);
    return true;
  }

  bool is_marker_due(std::string_view key, const ObjectInfo& info) {
    const auto removes_marker = [&](const LifecycleRule& rule) {
      return rule.removes_sole_markers && rule.matches_object(key, info);
    };
    if (!info.is_delete_marker || (std::ranges::none_of(rules_.rules, removes_marker) && !is_expired(key, info)))
      return false;
    budget_ -= kScanCost;
    return !find_previous_version(bucket_, key, info.get_version_id());
  }

  bool is_version_due(std::string_view key, const StoredVersion& version) {
    std::optional<std::uint32_t> kept_count;
    for (const LifecycleRule& rule : rules_.rules) {
      if (has_passed(version.record.noncurrent_unix_ms, rule.noncurrent_day_count) &&
          rule.matches_object(key, version.record.info))
        kept_count = std::min(kept_count.value_or(UINT32_MAX), rule.kept_version_count);
    }
    return kept_count && has_newer_versions(key, version.row_key, *kept_count);
  }

  // A client can delete versions between two steps, so each step reads the counted ones again.
  void resume_count(std::string_view key) {
    const std::string start = make_key(Table::versions, key) + '\0';
    if (!count_.cursor.starts_with(start)) count_ = {.cursor = start};
    if (std::exchange(is_count_checked_, true)) return;
    budget_ -= std::ssize(count_.ordinals);
    std::erase_if(count_.ordinals, [&](std::uint64_t ordinal) {
      const auto record = bucket_.load<ObjectRecord>(make_version_key(key, ordinal));
      return !record || record->info.is_delete_marker;
    });
  }

  // Markers do not count, so a count can take any number of steps.
  bool has_newer_versions(std::string_view key, const std::string& row_key, std::uint32_t min_count) {
    if (min_count == 0) return true;
    resume_count(key);
    while (count_.ordinals.size() < min_count && count_.cursor < row_key) {
      is_count_unfinished_ = budget_ <= -kStepBudget;
      if (is_count_unfinished_) return false;
      const std::size_t batch_size = std::max(min_count - count_.ordinals.size(), kMinCountBatchSize);
      const std::vector<KeyValue> rows = bucket_.get_transaction().scan_keys(count_.cursor, row_key, batch_size);
      count_.cursor = rows.size() < batch_size ? row_key : rows.back().key + '\0';
      budget_ -= static_cast<std::int64_t>(1 + rows.size());
      for (const KeyValue& row : rows) {
        const auto record = bucket_.parse<ObjectRecord>(row.value);
        if (record && !record->info.is_delete_marker) count_.ordinals.push_back(record->info.get_version_id().ordinal);
      }
    }
    return count_.ordinals.size() >= min_count;
  }

  Bucket& bucket_;
  const LifecycleRules& rules_;
  const std::uint64_t now_ms_;
  std::int64_t budget_ = kStepBudget;
  VersionCount& count_;
  bool is_count_checked_ = false;
  bool is_count_unfinished_ = false;  // The next step repeats the current row.
};

}  // namespace

std::optional<std::uint64_t> get_lifecycle_delay_ms(Bucket& bucket) {
  if (!load_rules(bucket)) return std::nullopt;
  return get_delay_ms(bucket, load_progress(bucket), 0, get_agreed_time_ms(bucket, UINT64_MAX));
}

std::uint64_t get_slice_pass_time_ms(Bucket& bucket) {
  if (!load_rules(bucket)) return UINT64_MAX;
  const LifecycleRecord progress = load_progress(bucket);
  const bool is_complete = progress.cursor.empty() && !progress.has_skipped_slice &&
                           progress.settings_epoch == get_named_settings_epoch(bucket);
  return is_complete ? progress.next_pass_unix_ms : 0;
}

void require_pass(Bucket& bucket, std::uint64_t unix_ms) {
  if (!load_rules(bucket)) return;
  LifecycleRecord progress = load_progress(bucket);
  if (progress.next_pass_unix_ms <= unix_ms) return;
  progress.next_pass_unix_ms = unix_ms;
  bucket.store(make_key(Table::lifecycle), progress);
}

void record_slice_recipient(Bucket& bucket, std::uint32_t recipient) {
  if (!load_rules(bucket)) return;
  LifecycleRecord progress = load_progress(bucket);
  if (std::ranges::count(progress.recipients, recipient) != 0) return;
  progress.recipients.push_back(recipient);
  bucket.store(make_key(Table::lifecycle), progress);
}

Handled<ApplyLifecycle::Reply> handle_command(Bucket& bucket, ApplyLifecycle& command) {
  const std::optional<LifecycleRules> rules = load_rules(bucket);
  if (!rules) return ApplyLifecycle::Reply{};
  if (!bucket.are_bounds_confirmed() || bucket.get_range().is_deleted) return std::unexpected(Outcome::wrong_range);
  const std::uint64_t now_ms = get_agreed_time_ms(bucket, command.sender_unix_ms);
  LifecycleRecord progress = load_progress(bucket);
  ApplyLifecycle::Reply reply{.delay_ms = get_delay_ms(bucket, progress, command.runner, now_ms),
                              .recipients = std::exchange(progress.recipients, {})};
  if (reply.delay_ms != 0) {
    if (!reply.recipients.empty()) bucket.store(make_key(Table::lifecycle), progress);
    return reply;
  }
  if (progress.cursor.empty()) {
    progress.settings_epoch = get_named_settings_epoch(bucket);
    progress.next_pass_unix_ms = rules->compute_due_time(now_ms, 0);
    progress.has_skipped_slice = false;
  }
  progress.has_skipped_slice = progress.has_skipped_slice || !bucket.get_range().outgoing.is_empty();
  bucket.sender_unix_ms = command.sender_unix_ms;
  PassStep step(bucket, *rules, now_ms, progress.version_count);
  progress.cursor = step.advance_cursor(std::move(progress.cursor));
  if (progress.cursor.empty()) progress.version_count = {};
  progress.runner = command.runner;
  progress.lease_expiry_ms = bucket.get_time_ms() + kRunnerLeaseMs;
  bucket.store(make_key(Table::lifecycle), progress);
  reply.delay_ms = get_delay_ms(bucket, progress, command.runner, now_ms);
  reply.expired_count = step.expired_count;
  return reply;
}

}  // namespace fhv::bucket
