#include "node/registry/registrar.h"

#include <unordered_set>

#include "base/try.h"
#include "io/timeouts.h"
#include "node/metadata.h"
#include "ownership/bucket_names.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

std::size_t hash_text(std::string_view text) { return std::hash<std::string_view>{}(text); }

}  // namespace

Registrar::Registrar(Store& store, NameIndexRecord record, const std::vector<NameEntry>& entries)
    : store_(store), record_(std::move(record)) {
  for (const NameEntry& entry : entries) put_entry(entry);
  changed_pages_.clear();
}

void Registrar::add_handlers(Dispatcher& dispatcher, const Member& self, const DiskCheck& disk_check,
                             std::function<bool()> is_retired) {
  disk_check_ = &disk_check;
  self_ = self;
  is_retired_ = std::move(is_retired);
  dispatcher.add_handler<QueryNamesRequest>(Identity::Role::tenant,
                                            [this](QueryNamesRequest request, const Identity& identity) {
                                              return handle_query(std::move(request), identity);
                                            });
  dispatcher.add_handler<RebuildNamesRequest>(
      Identity::Role::administrator,
      [this](RebuildNamesRequest request, const Identity&) { return handle_rebuild(std::move(request)); });
}

NameIndexStatus Registrar::get_status() const {
  return {record_.promise, record_.chosen.epoch,
          record_.promise > record_.chosen.epoch && get_time() < rebuild_step_time_ + kBuilderTimeout};
}

bool Registrar::promise_epoch(NameEpoch epoch) {
  if (epoch <= record_.promise) return epoch == record_.promise;
  record_.promise = epoch;
  save_name_index_record(store_, record_);
  return true;
}

Task<Status> Registrar::register_claims(Transport& transport, const std::vector<Configuration>& claims) {
  QueryNamesRequest request{record_.chosen};
  for (const Configuration& claim : claims) {
    if (!has_parent(claim.properties)) request.updates.push_back(make_name_entry(claim, NameState::claimed));
  }
  if (request.updates.empty()) co_return Status();
  if (request.roster.epoch == 0) request.roster = co_await discover_roster(transport);
  if (request.roster.epoch < record_.promise) co_return make_error(ErrorCode::busy, "the name index is being rebuilt");
  if (request.roster.epoch != 0) {
    FHV_TRY(co_return, co_await query_names(transport, std::move(request)));
  }
  co_return Status();
}

Task<Result<NameIndexReply>> Registrar::handle_query(QueryNamesRequest request, const Identity& identity) {
  if (request.roster.epoch != 0) co_await disk_check_->get_initial_check();
  // Rebuilds leave out a retired node, so a majority of such nodes would serve an outdated index.
  if (is_retired_()) co_return make_error(ErrorCode::wrong_node, "node {} is retired", self_.name);
  if (identity.role == Identity::Role::administrator) {
    adopt_roster(request.roster);
  } else if (!request.updates.empty() || !request.tenant.empty() || request.end_page != 0 ||
             !std::ranges::all_of(request.names, [&](const auto& name) { return identity.may_access(name); })) {
    co_return make_error(ErrorCode::permission_denied, "credential '{}' may only look up the names of its volumes",
                         identity.name);
  }
  NameIndexReply reply{.node = self_, .record = record_, .is_rolled_back = is_rolled_back()};
  reply.is_granted = request.roster.epoch == record_.promise && request.roster.epoch == record_.chosen.epoch &&
                     is_registrar(record_.chosen);
  if (!reply.is_granted) co_return reply;
  std::unordered_set<VolumeId> updated_ids;
  for (const NameEntry& update : request.updates) {
    updated_ids.insert(update.volume);
    const auto found = entries_.find(update.volume);
    // A rebuild may have dropped the entry, since the volume is deleted.
    if (found == entries_.end() && update.state == NameState::active) continue;
    NameEntry entry = found == entries_.end() ? update : found->second;
    advance_entry(entry, update);
    put_entry(entry);
  }
  save_changed_pages();
  reply.includes_pages = request.first_page < std::min(request.end_page, kNamePageCount);
  if (reply.includes_pages) reply.entries = list_entries(request.first_page, request.end_page);
  for (const std::string& name : request.names) {
    const std::string_view original_name = get_original_name(name);
    for (const NameEntry* entry : list_hash_matches(name_hashes_, original_name)) {
      if (get_original_name(entry->name) == original_name) reply.entries.push_back(*entry);
    }
  }
  for (const NameEntry* entry : list_hash_matches(tenant_hashes_, request.tenant)) {
    if (entry->tenant == request.tenant) reply.entries.push_back(*entry);
  }
  std::erase_if(reply.entries, [&](const NameEntry& entry) {
    const auto is_covered = [&](const std::string& name) { return identity.may_access(name, entry.volume); };
    return updated_ids.contains(entry.volume) ||
           (!request.names.empty() && std::ranges::none_of(request.names, is_covered));
  });
  if (!request.updates.empty()) co_await store_.sync();
  co_return reply;
}

Task<Result<NameIndexReply>> Registrar::handle_rebuild(RebuildNamesRequest request) {
  const auto is_outside = [&](const NameEntry& entry) {
    return get_name_page(entry.volume) < request.first_page || get_name_page(entry.volume) >= request.end_page;
  };
  if (request.step > RebuildStep::propose || request.first_page >= kNamePageCount ||
      std::ranges::any_of(request.entries, is_outside)) {
    co_return make_error(ErrorCode::invalid_argument, "invalid rebuild step {} for the pages from {} to {}",
                         std::to_underlying(request.step), request.first_page, request.end_page);
  }
  co_await disk_check_->get_initial_check();
  const NameEpoch epoch = request.roster.epoch;
  // A duplicate of a load must not erase the updates that followed the choice of its roster.
  NameIndexReply reply{.node = self_, .is_granted = epoch > record_.chosen.epoch && promise_epoch(epoch)};
  if (reply.is_granted) {
    rebuild_step_time_ = get_time();
    if (request.step == RebuildStep::read) {
      reply.entries = list_entries(request.first_page, request.end_page);
      reply.digest = hash_text(encode(reply.entries).view());
      if (reply.digest == request.known_digest) reply.entries.clear();
    } else if (request.step == RebuildStep::load) {
      replace_entries(request.first_page, request.end_page, request.entries);
    } else if (request.step == RebuildStep::propose &&
               std::ranges::count(record_.proposals, epoch, &NameRoster::epoch) == 0) {
      proposed_epoch_ = epoch;
      record_.proposals.push_back(std::move(request.roster));
      save_name_index_record(store_, record_);
    }
  }
  reply.record = record_;
  reply.is_rolled_back = is_rolled_back();
  co_await store_.sync();
  co_return reply;
}

void Registrar::adopt_roster(const NameRoster& roster) {
  if (roster.epoch <= record_.chosen.epoch) return;
  const bool is_last_promise = record_.promise <= roster.epoch;
  record_.promise = std::max(record_.promise, roster.epoch);
  record_.chosen = roster;
  if (roster.epoch == proposed_epoch_) record_.rebuild_boot = self_.boot;
  std::erase_if(record_.proposals, [&](const NameRoster& proposal) { return proposal.epoch <= roster.epoch; });
  save_name_index_record(store_, record_);
  // Otherwise the entries may be those of a later rebuild.
  if (is_last_promise) {
    // Every registrar was loaded with the same deletions, so none can bring such an entry back.
    const bool keeps_entries = is_registrar(roster);
    std::vector<VolumeId> dropped_ids;
    for (const auto& [id, entry] : entries_) {
      if (!keeps_entries || entry.state == NameState::deleted) dropped_ids.push_back(id);
    }
    for (const VolumeId id : dropped_ids) erase_entry(id);
    save_changed_pages();
  }
  std::ignore = store_.sync();
}

bool Registrar::is_registrar(const NameRoster& roster) const {
  return std::ranges::count(roster.registrars, self_.id, &Member::id) > 0;
}

std::vector<const NameEntry*> Registrar::list_hash_matches(const HashIndex& index, std::string_view text) const {
  std::vector<const NameEntry*> matches;
  const std::size_t hash = hash_text(text);
  for (auto match = index.lower_bound({hash, {}}); match != index.end() && match->first == hash; ++match)
    matches.push_back(&entries_.at(match->second));
  return matches;
}

std::vector<NameEntry> Registrar::list_entries(std::uint32_t first_page, std::uint32_t end_page) const {
  std::vector<NameEntry> listed;
  for (auto entry = entries_.lower_bound({std::uint64_t{first_page} << (64 - kNamePageBits)});
       entry != entries_.end() && get_name_page(entry->first) < end_page; ++entry) {
    listed.push_back(entry->second);
  }
  return listed;
}

void Registrar::replace_entries(std::uint32_t first_page, std::uint32_t end_page,
                                const std::vector<NameEntry>& entries) {
  for (const NameEntry& entry : list_entries(first_page, end_page)) {
    if (!std::ranges::binary_search(entries, entry.volume, {}, &NameEntry::volume)) erase_entry(entry.volume);
  }
  for (const NameEntry& entry : entries) put_entry(entry);
  save_changed_pages();
}

void Registrar::put_entry(const NameEntry& entry) {
  if (const auto found = entries_.find(entry.volume); found != entries_.end()) {
    if (found->second == entry) return;
    erase_entry(entry.volume);
  }
  entries_.emplace(entry.volume, entry);
  name_hashes_.emplace(hash_text(get_original_name(entry.name)), entry.volume);
  if (!entry.tenant.empty()) tenant_hashes_.emplace(hash_text(entry.tenant), entry.volume);
  changed_pages_.insert(get_name_page(entry.volume));
}

void Registrar::erase_entry(VolumeId id) {
  const auto erased = entries_.extract(id);
  name_hashes_.erase({hash_text(get_original_name(erased.mapped().name)), id});
  tenant_hashes_.erase({hash_text(erased.mapped().tenant), id});
  changed_pages_.insert(get_name_page(id));
}

void Registrar::save_changed_pages() {
  for (const std::uint32_t page : std::exchange(changed_pages_, {}))
    save_name_page(store_, page, list_entries(page, page + 1));
}

}  // namespace fhv
