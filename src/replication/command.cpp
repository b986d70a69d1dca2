#include "replication/command.h"

#include "base/codec.h"
#include "volume/file/export_rules.h"
#include "volume/snapshot/executor.h"

namespace fhv {
namespace {

constexpr std::uint64_t kSlotLifetimeSeconds = 24 * 3600;
// Each new slot examines this many others, so expired slots are removed faster than new ones appear.
constexpr std::size_t kExpiryScanCount = 4;

bool is_expired(const Bytes& value, std::uint64_t unix_seconds) {
  const Result<SlotValue> slot = decode<SlotValue>(value);
  return slot && slot->unix_seconds + kSlotLifetimeSeconds < unix_seconds;
}

void expire_slots(Transaction& transaction, std::uint64_t unix_seconds) {
  const std::string end{kReservedKeyPrefix, 's'};
  for (KeyValue& row : transaction.scan_keys(make_slot_key({draw_random()}, 0), end, kExpiryScanCount)) {
    if (is_expired(row.value, unix_seconds)) transaction.delete_key(std::move(row.key));
  }
}

CommandExecutor get_executor(VolumeKind kind) {
  if (kind == VolumeKind::block) return execute_block_command;
  return kind == VolumeKind::file ? execute_file_command : execute_bucket_command;
}

Result<Bytes> execute_request(Transaction& transaction, const Configuration& configuration, const IoRequest& request) {
  const CommandExecutor execute = get_executor(transaction.get_properties().kind);
  if (!request.snapshot_command.empty())
    return snapshot::execute_snapshot_command(transaction, configuration, request.snapshot_command, request.data,
                                              execute);
  FHV_TRY(return, snapshot::check_not_restoring(transaction));
  return execute(transaction, request.command, request.data);
}

bool is_repeat(const RequestId& id, const SlotValue& slot) {
  if (slot.number != id.number) return false;
  return !slot.position || *slot.position > id.first_use_bound;
}

std::optional<Bytes> find_stored_result(const RequestId& id, const SlotValue& slot) {
  if (is_repeat(id, slot)) return slot.result;
  if (slot.displaced_value.empty()) return std::nullopt;
  const Result<SlotValue> displaced = decode<SlotValue>(slot.displaced_value);
  return displaced && is_repeat(id, *displaced) ? std::optional(displaced->result) : std::nullopt;
}

// Returns the SlotValue::displaced_value for a request of `connection` that replaces `previous`.
Bytes encode_displaced_value(SlotValue previous, ConnectionId connection, std::uint64_t unix_seconds) {
  Bytes value = std::exchange(previous.displaced_value, {});
  if (previous.connection != connection) value = encode(previous);
  return value.empty() || is_expired(value, unix_seconds) ? Bytes() : value;
}

Result<Bytes> run_mutation(Transaction& transaction, const Configuration& configuration, const IoRequest& request) {
  const RequestId& id = *request.request_id;
  if (id.slot >= kMaxSlotCount) {
    return make_error(ErrorCode::invalid_argument, "slot {} must be below {}", id.slot, kMaxSlotCount);
  }
  const std::uint64_t unix_seconds = transaction.get_unix_nanoseconds() / 1'000'000'000;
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
  Result<Bytes> result = execute_request(transaction, configuration, request);
  if (!result) return result;
  // A client that may not write must not use the tree's space for stored results either.
  if (configuration.properties.kind == VolumeKind::file && !id.is_ordered && file::is_export_refusal(*result))
    return result;
  if (!stored) expire_slots(transaction, unix_seconds);
  SlotValue slot{id.number, unix_seconds, *result};
  if (!id.is_ordered) slot.position = {request.target.generation, transaction.get_sequence()};
  if (!id.is_ordered && request.base) {
    slot.connection = request.base->connection;
    if (previous) slot.displaced_value = encode_displaced_value(std::move(*previous), *slot.connection, unix_seconds);
  }
  transaction.put_value(std::move(key), encode(slot));
  return result;
}

}  // namespace

// Short enough for the small-string optimization.
std::string make_slot_key(ClientId client, std::uint32_t slot) {
  std::string key{kReservedKeyPrefix, 'r'};
  key.append(reinterpret_cast<const char*>(&client.value), sizeof client.value);
  return key + static_cast<char>(slot >> 8) + static_cast<char>(slot);
}

Result<Bytes> run_command(OwnerTransaction& transaction, const Configuration& configuration, const IoRequest& request) {
  Result<Bytes> result = request.request_id ? run_mutation(transaction, configuration, request)
                                            : execute_request(transaction, configuration, request);
  if (transaction.get_error()) return std::unexpected(*transaction.get_error());
  return result;
}

}  // namespace fhv
