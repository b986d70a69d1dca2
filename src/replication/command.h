#pragma once

// Runs a client's request against the volume kind's logic, at most once for each request id (R10).

#include "protocol/client_messages.h"
#include "replication/owner_transaction.h"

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

std::string make_slot_key(ClientId client, std::uint32_t slot);

// The values are part of the stored keys.
enum class RequestRecordType : char { eviction = 'q', slot = 'r' };

// Deletes the expired ones among a bounded number of records from `cursor` on, which is empty at first. Returns the
// next cursor, or an empty one at the end.
std::string expire_record_page(Transaction& transaction, RequestRecordType type, const std::string& cursor);

// Returns the request's result. A repeated mutation returns its stored result and leaves `transaction` without
// operations; a new one adds some, unless KindTraits::is_result_stored is false. A repeat whose slot has been reused
// fails with `fenced`.
Result<Bytes> run_command(OwnerTransaction& transaction, const Configuration& configuration, const IoRequest& request);

}  // namespace fhv
