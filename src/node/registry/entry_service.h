#pragma once

#include <set>

#include "naming/entry_writer.h"
#include "node/registry/entry_table.h"
#include "protocol/audit_messages.h"

namespace fhv {

struct NodeContext;

// Serves a node's administrative entries, and copies them to their holders: when this or another node is drained or
// retired, and once a day, which replaces the copies that were on other lost disks.
class EntryService {
 public:
  EntryService(NodeContext& node, std::vector<EntrySlot> slots);
  void start(Dispatcher& dispatcher);

  const EntryTable& get_table() const { return table_; }
  // Stores an entry of which this node is the writer, and copies it to its holders.
  void write_entry(AdminEntry entry);
  // Precondition: the table has `key`.
  void queue_entry(const std::string& key);
  // `flush` writes what is not yet in an entry. It is called before entries are read or handed over.
  void set_flush_function(std::function<void()> flush) { flush_ = std::move(flush); }

 private:
  Task<Result<EntriesReply>> read_entries(ReadEntriesRequest request);
  Task<Result<EntriesReply>> store_entries(std::vector<AdminEntry> entries);
  Task<Result<EntriesReply>> append_audit_event(AppendAuditEventRequest request, const Identity& identity);
  Task<Result<EmptyReply>> hand_over_entries();
  void queue_all_entries();
  Task<> run_triggers();
  Task<> run_copies();
  Task<Status> copy_batch();

  NodeContext& node_;
  EntryTable table_;
  EntryWriter writer_;
  std::set<std::pair<EntryGroup, std::string>> queued_keys_;
  std::set<std::string> departure_keys_;  // Those that have not been copied since departure_count_ last changed.
  std::uint64_t departure_count_ = 0;     // As in DrainTable.
  bool has_queued_all_ = false;           // For a handover, and no entry has arrived since.
  std::function<void()> flush_;
  Future<Done> last_write_ = Future<Done>::make_ready({});  // Ready once it is durable.
  Signal queued_;
  Signal batch_ended_;
  Status last_batch_;
  TaskScope scope_;
};

}  // namespace fhv
