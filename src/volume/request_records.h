#pragma once

// The stored results of mutations (R10). Each key starts with kReservedKeyPrefix and a RequestRecordType.

#include "protocol/client_messages.h"
#include "store/store.h"

namespace fhv {

// The stored value of a slot.
struct SlotValue {
  std::uint64_t number = 0;
  std::uint64_t volume_seconds = 0;  // On the VolumeClock.
  Bytes result;
  std::optional<HistoryPosition> position;  // Of the mutation, if its id is not ordered. Version 0.2.0 omits it.
  // Callers that derive their ids independently can collide in a slot, so it also keeps the last result of another
  // connection than `connection`, as an encoded SlotValue. Versions before 0.4.0 omit both fields.
  std::optional<ConnectionId> connection;
  Bytes displaced_value;
};

// The values are part of the stored keys.
enum class RequestRecordType : char { eviction = 'q', slot = 'r' };

// Short enough for the small-string optimization.
inline std::string make_request_key(RequestRecordType type, ClientId client, std::uint32_t slot) {
  std::string key{kReservedKeyPrefix, std::to_underlying(type)};
  key.append(reinterpret_cast<const char*>(&client.value), sizeof client.value);
  return key + static_cast<char>(slot >> 8) + static_cast<char>(slot);
}

inline std::string make_slot_key(ClientId client, std::uint32_t slot) {
  return make_request_key(RequestRecordType::slot, client, slot);
}

}  // namespace fhv
