#include "volume/bucket/bucket.h"

namespace fhv::bucket {
namespace {

constexpr std::size_t kMaxAccessKeySize = 256;

// A gateway adds such a key again, if the tenant's key volume accepts it. Any other key needs an operator.
bool is_learned_key(const Transaction& transaction, const KeyRecord& record) {
  const std::string& access_key = record.entry.access_key;
  return !transaction.get_properties().tenant.empty() &&
         (access_key.starts_with("FHVT") || access_key.starts_with("FHVt"));
}

}  // namespace

bool precedes_loss(const Transaction& transaction, const KeyRecord& record) {
  return record.entry.state == KeyState::active && record.generation < transaction.get_loss_generation();
}

Handled<void> check_access_key(Bucket& bucket, KeyId id) {
  const auto record = bucket.load<KeyRecord>(make_key(Table::keys, id.value));
  if (!record) return std::unexpected(Outcome::key_unknown);
  if (record->entry.state != KeyState::active) return std::unexpected(Outcome::key_revoked);
  if (precedes_loss(bucket.get_transaction(), *record)) return std::unexpected(Outcome::key_unknown);
  return {};
}

Handled<NoReply> handle_command(Bucket& bucket, PutKey& command) {
  if (!command.id || command.access_key.size() > kMaxAccessKeySize || command.state > KeyState::revoked) {
    return bucket.reject("invalid access key: id {:016X}, {} bytes, state {}", command.id.value,
                         command.access_key.size(), std::to_underlying(command.state));
  }
  const std::string key = make_key(Table::keys, command.id.value);
  KeyRecord record = bucket.load<KeyRecord>(key).value_or(
      KeyRecord{.entry = {command.id, std::move(command.access_key), command.state, bucket.get_unix_ms()}});
  record.entry.state = std::max(record.entry.state, command.state);
  record.generation = bucket.get_transaction().get_generation();
  bucket.store(key, record);
  raise_settings_epoch(bucket);
  return {};
}

Handled<KeysReply> handle_command(Bucket& bucket, ListKeys& command) {
  KeysReply reply;
  const std::string start = make_key(Table::keys, command.after.value) + '\0';
  for (const KeyValue& entry :
       bucket.get_transaction().scan_keys(start, get_prefix_end(make_key(Table::keys)), kMaxPageSize)) {
    auto record = bucket.parse<KeyRecord>(entry.value);
    if (!record) continue;
    if (precedes_loss(bucket.get_transaction(), *record) && !is_learned_key(bucket.get_transaction(), *record))
      record->entry.state = KeyState::suspended;
    reply.keys.push_back(std::move(record->entry));
  }
  return reply;
}

}  // namespace fhv::bucket
