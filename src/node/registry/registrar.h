#pragma once

#include <set>

#include "naming/name_index.h"
#include "node/identity/disk_check.h"
#include "protocol/status.h"
#include "store/store.h"

namespace fhv {

// One node's part in the name index (R24). Every node stores the roster, and its registrars also store the entries.
class Registrar {
 public:
  Registrar(Store& store, NameIndexRecord record, const std::vector<NameEntry>& entries);

  // The registrar must outlive `dispatcher`.
  void add_handlers(Dispatcher& dispatcher, const Member& self, const DiskCheck& disk_check,
                    std::function<bool()> is_retired);
  const NameIndexRecord& get_record() const { return record_; }
  NameIndexStatus get_status() const;
  // Logs the promise. Returns false if a higher epoch is promised.
  bool promise_epoch(NameEpoch epoch);
  // Registers the claims of a creator that knows no index, if there is one. Such a creator finds the other users of the
  // names by its own query, which follows (R16).
  Task<Status> register_claims(Transport& transport, const std::vector<Configuration>& claims);

 private:
  using HashIndex = std::set<std::pair<std::size_t, VolumeId>>;

  Task<Result<NameIndexReply>> handle_query(QueryNamesRequest request, const Identity& identity);
  Task<Result<NameIndexReply>> handle_rebuild(RebuildNamesRequest request);
  void adopt_roster(const NameRoster& roster);
  bool is_rolled_back() const { return disk_check_->get_state(record_.rebuild_boot) == DiskState::rolled_back; }
  bool is_registrar(const NameRoster& roster) const;
  std::vector<const NameEntry*> list_hash_matches(const HashIndex& index, std::string_view text) const;
  std::vector<NameEntry> list_entries(std::uint32_t first_page, std::uint32_t end_page) const;
  void replace_entries(std::uint32_t first_page, std::uint32_t end_page, const std::vector<NameEntry>& entries);
  void put_entry(const NameEntry& entry);
  void erase_entry(VolumeId id);
  void save_changed_pages();

  Store& store_;
  Member self_;
  const DiskCheck* disk_check_ = nullptr;
  std::function<bool()> is_retired_;
  NameIndexRecord record_;
  NameEntries entries_;
  HashIndex name_hashes_;
  HashIndex tenant_hashes_;
  std::set<std::uint32_t> changed_pages_;
  NameEpoch proposed_epoch_ = 0;  // The last one that a builder has proposed to this boot.
  Instant rebuild_step_time_ = Instant::min();
};

}  // namespace fhv
