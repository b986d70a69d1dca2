#pragma once

// An administrative entry belongs to no volume, and outlasts every node: a few hosts store it, a drained node hands it
// on, and a reader asks the whole fleet (journal/decisions/administrative-entries.md).

#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/methods.h"

namespace fhv {

// The first character of a key. The values are stored.
enum class EntryType : char { operator_audit = 'a', tenant_audit = 't', usage = 'u' };

// Entries of one group have the same holders, so they share messages.
using EntryGroup = std::uint8_t;

// Each key has one writer. Of two entries with the same key, the higher version is valid.
struct AdminEntry {
  std::string key;
  std::uint64_t version = 0;
  EntryGroup group = 0;
  std::vector<std::string> labels;
  Bytes value;
};

struct EntriesReply {
  std::vector<AdminEntry> entries;
  bool is_truncated = false;
};

// Stores the entries durably, and returns those that supersede any of them. A draining or full node refuses.
struct StoreEntriesRequest {
  static constexpr Method kMethod = Method::store_entries;
  using Reply = EntriesReply;
  std::vector<AdminEntry> entries;
};

// Returns entries with keys in [start, end), from the highest key down. The node also bounds the size of its reply.
struct ReadEntriesRequest {
  static constexpr Method kMethod = Method::read_entries;
  using Reply = EntriesReply;
  static bool is_query() { return true; }
  std::string start;
  std::string end;
  std::string label;  // Unless empty, selects the entries that have it.
  std::uint64_t max_count = UINT64_MAX;
};

// Succeeds once other nodes, which are not draining, store every entry of the receiver.
struct HandOverEntriesRequest {
  static constexpr Method kMethod = Method::hand_over_entries;
  using Reply = EmptyReply;
};

}  // namespace fhv
