#include "replication/command.h"

#include "base/codec.h"
#include "io/timeouts.h"
#include "volume/kind_traits.h"
#include "volume/snapshot/executor.h"

namespace fhv {
namespace {

constexpr std::uint64_t kSlotLifetimeSeconds = kStoredResultLifetime / 1s;
// Each new slot examines this many others, so expired slots are removed faster than new ones appear.
constexpr std::size_t kExpiryScanCount = 4;
constexpr std::size_t kExpiryPageSize = 256;

// What remains of a request with an unordered id once its slot has been reused.
struct EvictionRecord {
  std::uint64_t volume_seconds = 0;
  std::optional<HistoryPosition> position;
};

// For the request `number` in the slot of `id`.
std::string make_eviction_key(const RequestId& id, std::uint64_t number) {
  return make_request_key(RequestRecordType::eviction, {id.client.value ^ number}, id.slot);
}

bool is_expired(const auto& record, std::uint64_t volume_seconds) {
  return record.volume_seconds + kSlotLifetimeSeconds < volume_seconds;
}

// Examines `max_count` keys from `start` on that have its type. Returns where to continue, or an empty key at the end.
template <typename Record>
std::string expire_records(Transaction& transaction, const std::string& start, std::uint64_t volume_seconds,
                           std::size_t max_count = kExpiryScanCount) {
  const std::string end{kReservedKeyPrefix, static_cast<char>(start[1] + 1)};
  const std::vector<KeyValue> rows = transaction.scan_keys(start, end, max_count);
  for (const KeyValue& row : rows) {
    const Result<Record> record = decode<Record>(row.value);
    if (record && is_expired(*record, volume_seconds)) transaction.delete_key(row.key);
  }
  return rows.size() < max_count ? std::string() : rows.back().key + '\0';
}

std::uint64_t get_volume_seconds(Transaction& transaction) { return transaction.get_volume_time_ms() / 1000; }

Result<Bytes> execute_request(Transaction& transaction, const Configuration& configuration, const IoRequest& request) {
  const CommandExecutor execute = get_kind_traits(transaction.get_properties().kind).execute_command;
  if (!request.snapshot_command.empty())
    return snapshot::execute_snapshot_command(transaction, configuration, request.snapshot_command, request.data,
                                              execute);
  FHV_TRY(return, snapshot::check_not_restoring(transaction, request.command));
  return execute(transaction, request.command, request.data);
}

bool follows_first_use_bound(const RequestId& id, const std::optional<HistoryPosition>& position) {
  return !position || *position > id.first_use_bound;
}

bool is_repeat(const RequestId& id, const SlotValue& slot) {
  if (slot.number != id.number) return false;
  return follows_first_use_bound(id, slot.position);
}

std::optional<Bytes> find_stored_result(const RequestId& id, const SlotValue& slot) {
  if (is_repeat(id, slot)) return slot.result;
  if (slot.displaced_value.empty()) return std::nullopt;
  const Result<SlotValue> displaced = decode<SlotValue>(slot.displaced_value);
  return displaced && is_repeat(id, *displaced) ? std::optional(displaced->result) : std::nullopt;
}

std::optional<EvictionRecord> load_eviction(Transaction& transaction, const std::string& key) {
  const std::optional<Bytes> value = transaction.get_value(key);
  if (!value) return std::nullopt;
  const Result<EvictionRecord> record = decode<EvictionRecord>(*value);
  return record ? std::optional(*record) : std::nullopt;
}

Status check_not_evicted(Transaction& transaction, const RequestId& id, std::uint64_t volume_seconds) {
  if (id.is_ordered) return {};
  const std::optional<EvictionRecord> record = load_eviction(transaction, make_eviction_key(id, id.number));
  if (!record || is_expired(*record, volume_seconds) || !follows_first_use_bound(id, record->position)) return {};
  return make_error(ErrorCode::fenced,
                    "request {} has already run, and its result is no longer stored; check the file before repeating "
                    "the call, and mount again if the client was reverted to a saved state",
                    id.number);
}

// Returns the SlotValue::displaced_value for a request of `connection` that replaces `previous`, and records the
// eviction of the value that the slot loses.
Bytes displace_value(Transaction& transaction, const RequestId& id, SlotValue previous,
                     std::optional<ConnectionId> connection, std::uint64_t volume_seconds) {
  Bytes kept = std::exchange(previous.displaced_value, {});
  Result<SlotValue> evicted = previous;
  if (previous.connection != connection) evicted = decode<SlotValue>(std::exchange(kept, encode(previous)));
  if (evicted && !is_expired(*evicted, volume_seconds)) {
    std::string key = make_eviction_key(id, evicted->number);
    expire_records<EvictionRecord>(transaction, key, volume_seconds);
    // A slot can evict two uses of one number in either order.
    if (const auto other = load_eviction(transaction, key); !other || other->position < evicted->position)
      transaction.put_value(std::move(key), encode(EvictionRecord{evicted->volume_seconds, evicted->position}));
  }
  if (kept.empty()) return kept;
  const Result<SlotValue> displaced = decode<SlotValue>(kept);
  return displaced && is_expired(*displaced, volume_seconds) ? Bytes() : kept;
}

Result<Bytes> run_mutation(OwnerTransaction& transaction, const Configuration& configuration,
                           const IoRequest& request) {
  const RequestId& id = *request.request_id;
  if (id.slot >= kMaxSlotCount) {
    return make_error(ErrorCode::invalid_argument, "slot {} must be below {}", id.slot, kMaxSlotCount);
  }
  const std::uint64_t volume_seconds = get_volume_seconds(transaction);
  std::string key = make_slot_key(id.client, id.slot);
  const std::optional<Bytes> stored = transaction.get_value(key);
  std::optional<SlotValue> previous;
  if (stored) {
    Result<SlotValue> slot = decode<SlotValue>(*stored);
    if (!slot) return std::unexpected(std::move(slot.error()));
    if (std::optional<Bytes> result = find_stored_result(id, *slot)) return std::move(*result);
    if (id.is_ordered && id.number < slot->number) {
      return make_error(ErrorCode::fenced, "request {} in slot {} was superseded by request {}", id.number, id.slot,
                        slot->number);
    }
    previous = std::move(*slot);
  }
  FHV_TRY(return, check_not_evicted(transaction, id, volume_seconds));
  Result<Bytes> result = execute_request(transaction, configuration, request);
  if (!result) return result;
  if (!id.is_ordered && !get_kind_traits(configuration.properties.kind).is_result_stored(*result)) return result;
  if (!stored) expire_records<SlotValue>(transaction, make_slot_key({draw_random()}, 0), volume_seconds);
  SlotValue slot{id.number, volume_seconds, *result};
  if (!id.is_ordered) {
    slot.position = {request.target.generation, transaction.get_sequence()};
    if (request.base) slot.connection = request.base->connection;
    if (previous)
      slot.displaced_value = displace_value(transaction, id, std::move(*previous), slot.connection, volume_seconds);
  }
  transaction.put_value(std::move(key), encode(slot));
  transaction.store_volume_time();
  return result;
}

}  // namespace

std::string expire_record_page(Transaction& transaction, RequestRecordType type, const std::string& cursor) {
  const std::string start = std::max(cursor, std::string{kReservedKeyPrefix, std::to_underlying(type)});
  const auto expire_page = type == RequestRecordType::slot ? expire_records<SlotValue> : expire_records<EvictionRecord>;
  return expire_page(transaction, start, get_volume_seconds(transaction), kExpiryPageSize);
}

Result<Bytes> run_command(OwnerTransaction& transaction, const Configuration& configuration, const IoRequest& request) {
  Result<Bytes> result = request.request_id ? run_mutation(transaction, configuration, request)
                                            : execute_request(transaction, configuration, request);
  if (transaction.get_error()) return std::unexpected(*transaction.get_error());
  return result;
}

}  // namespace fhv
