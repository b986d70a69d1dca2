#pragma once

#include <optional>
#include <utility>

#include "base/error.h"
#include "protocol/entry_messages.h"

namespace fhv {

using AuditEventId = StrongId<struct AuditEventIdTag>;

struct AuditOutcome {
  std::uint64_t unix_ms = 0;
  std::optional<ErrorCode> error;
  std::string message;
};

// One change that was requested through the command line or the HTTP API.
struct AuditEvent {
  AuditEventId id;
  std::uint64_t unix_ms = 0;
  std::string credential;  // The node sets it to the name with which the sender has authenticated.
  std::string user;        // USER@HOST of a command; the peer's address for the API.
  std::string token;       // The name of the API token. Empty for a command.
  std::string tenant;      // To which that token is limited.
  std::string action;      // Such as "volume delete" or "DELETE /api/v1/volumes/a".
  std::vector<std::string> arguments;
  std::optional<AuditOutcome> outcome;  // Absent until the request has ended.
};

inline constexpr std::size_t kMaxAuditEventSize = 512 * kKiB;

// Stores `event` like a StoreEntriesRequest. Every credential may send it.
struct AppendAuditEventRequest {
  static constexpr Method kMethod = Method::append_audit_event;
  using Reply = EntriesReply;
  AuditEvent event;
  std::vector<std::string> subjects;  // The names that the request mentions, by which it can be selected.
};

inline EntryGroup get_entry_group(AuditEventId id) { return static_cast<EntryGroup>(id.value >> 8); }

// Keys of one type sort by time.
inline std::string make_audit_key(EntryType type, std::uint64_t unix_ms, AuditEventId id = {}) {
  return fmt::format("{}{:016x}{:016x}", std::to_underlying(type), unix_ms, id.value);
}

}  // namespace fhv
