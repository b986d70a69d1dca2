#pragma once

#include <map>
#include <ranges>
#include <set>

#include "protocol/entry_messages.h"
#include "store/store.h"

namespace fhv {

// The store deletes no metadata, so an entry has a numbered slot there, which a later one reuses.
struct EntrySlot {
  std::uint64_t index = 0;
  AdminEntry entry;  // A free slot has an empty key.
};

// One node's administrative entries. A change is durable after the next sync of the store.
class EntryTable {
 public:
  // Beyond these, the oldest events of the type's largest sender are removed. All operators are one sender, and each
  // tenant, or tenant's credential, is one. So a tenant displaces no event of a sender that has fewer bytes.
  static constexpr std::size_t kMaxOperatorAuditBytes = 16 * kMiB;
  static constexpr std::size_t kMaxTenantAuditBytes = 4 * kMiB;

  EntryTable(Store& store, std::vector<EntrySlot> slots);

  // Has no effect, and returns false, unless `entry` is new or has a higher version. Precondition: its key is not
  // empty.
  bool merge_entry(AdminEntry entry);
  const AdminEntry* find_entry(const std::string& key) const;
  EntriesReply read_entries(const ReadEntriesRequest& request) const;
  auto list_keys() const { return std::views::keys(slots_); }

 private:
  struct SenderEvents {
    std::set<std::string> keys;
    std::size_t byte_count = 0;
  };
  struct AuditEvents {
    std::map<std::string, SenderEvents> senders;
    std::size_t byte_count = 0;
  };

  // These have no effect unless `entry` is an audit event.
  void add_event(const AdminEntry& entry);
  void remove_event(const AdminEntry& entry);
  void remove_oldest_entries(EntryType type, std::size_t max_bytes);

  Store& store_;
  std::map<std::string, EntrySlot> slots_;  // By key.
  std::vector<std::uint64_t> free_indexes_;
  std::uint64_t next_index_ = 0;
  std::map<EntryType, AuditEvents> events_by_type_;
};

std::size_t estimate_entry_size(const AdminEntry& entry);

}  // namespace fhv
