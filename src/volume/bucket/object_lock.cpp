// Retentions and legal holds (R39).

#include "ownership/shards.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

constexpr std::size_t kSearchPageSize = 512;

bool is_retained(Bucket& bucket, const Retention& retention, const LockAuthority& authority) {
  if (retention.mode == RetentionMode::none) return false;
  if (retention.mode == RetentionMode::governance && authority.bypasses_governance) return false;
  return get_agreed_time_ms(bucket, authority.sender_unix_ms) < retention.until_unix_ms;
}

}  // namespace

bool is_locked(Bucket& bucket, const ObjectInfo& info, const LockAuthority& authority) {
  const std::optional<ObjectLock>& lock = info.attributes.lock;
  return lock && (lock->has_legal_hold.value_or(false) || is_retained(bucket, lock->retention, authority));
}

void start_retention(Bucket& bucket, Attributes& attributes, std::uint64_t sender_unix_ms) {
  const LockRules rules = bucket.get_versioning().lock.value_or(LockRules{});
  const bool has_retention = attributes.lock && attributes.lock->retention.mode != RetentionMode::none;
  const bool has_default = rules.default_mode != RetentionMode::none;
  compare_clocks(bucket, sender_unix_ms, /*sets_retention=*/has_retention || has_default);
  if (has_retention || !has_default) return;
  if (!attributes.lock) attributes.lock.emplace();
  attributes.lock->retention = {rules.default_mode,
                                get_median_time_ms(bucket, sender_unix_ms) + rules.default_day_count * kDayMs};
}

Handled<void> change_lock(Bucket& bucket, ObjectInfo& info, const UpdateObject& command) {
  if (!command.retention && !command.has_legal_hold) return {};
  if (!bucket.get_versioning().lock) return std::unexpected(Outcome::lock_disabled);
  ObjectLock lock = info.attributes.lock.value_or(ObjectLock{});
  if (const std::optional<Retention>& next = command.retention) {
    const bool is_extension = next->mode == lock.retention.mode && next->until_unix_ms >= lock.retention.until_unix_ms;
    if (!is_extension && is_retained(bucket, lock.retention, command.authority))
      return std::unexpected(Outcome::object_locked);
    lock.retention = *next;
    compare_clocks(bucket, command.authority.sender_unix_ms, /*sets_retention=*/true);
  }
  if (command.has_legal_hold) lock.has_legal_hold = command.has_legal_hold;
  info.attributes.lock = lock;
  return {};
}

std::uint64_t get_compliance_end_ms(const ObjectInfo& info) {
  const std::optional<ObjectLock>& lock = info.attributes.lock;
  return lock && lock->retention.mode == RetentionMode::compliance ? lock->retention.until_unix_ms : 0;
}

Handled<FindComplianceLock::Reply> handle_command(Bucket& bucket, FindComplianceLock& command) {
  FindComplianceLock::Reply reply{.has_object_lock = bucket.get_versioning().lock.has_value()};
  std::uint64_t until_ms = bucket.get_features().compliance_until_ms;
  // An accepted loss, of this range or of the root, can remove the setting and keep a version.
  Transaction& transaction = bucket.get_transaction();
  const bool may_have_lost_setting = transaction.get_loss_generation() != 0 || has_parent(transaction.get_properties());
  const bool may_have_locks = reply.has_object_lock || (bucket.may_have_versions() && may_have_lost_setting);
  for (const Table table : kObjectTables) {
    if (!command.cursor || !may_have_locks || !reply.next_cursor.empty()) break;
    const std::string end = get_prefix_end(make_key(table));
    if (*command.cursor >= end) continue;
    const std::vector<KeyValue> rows =
        transaction.scan_keys(std::max(*command.cursor, make_key(table)), end, kSearchPageSize);
    for (const KeyValue& row : rows) {
      if (const auto record = bucket.parse<ObjectRecord>(row.value))
        until_ms = std::max(until_ms, get_compliance_end_ms(record->info));
    }
    if (rows.size() == kSearchPageSize) reply.next_cursor = rows.back().key + '\0';
  }
  if (until_ms > get_agreed_time_ms(bucket, command.sender_unix_ms)) reply.until_unix_ms = until_ms;
  return reply;
}

}  // namespace fhv::bucket
