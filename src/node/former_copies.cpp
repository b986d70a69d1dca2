#include "node/former_copies.h"

#include "protocol/client_messages.h"

namespace fhv {
namespace {

constexpr Duration kLocateTimeout = 3s;

// True if `history` has the generation that logged the mutation `stamp`, and each later one.
bool covers_stamp(const std::vector<HistoryEntry>& history, Sequence stamp) {
  if (history.size() < kHistoryLimit) return true;
  auto entry = history.rbegin();
  while (entry + 1 != history.rend() && entry[1].generation + 1 == entry->generation) ++entry;
  return entry->start_sequence < stamp;
}

// Any node may have been a copy in a generation that the history no longer has.
bool may_have_been_copy(const std::vector<HistoryEntry>& history, const std::string& name, Sequence stamp) {
  const auto lists_copy = [&](const HistoryEntry& entry) { return entry.owner == name || entry.mirror == name; };
  return !covers_stamp(history, stamp) || std::ranges::any_of(history, lists_copy);
}

// Returns the lowest stamp that any layer has in `addresses`, or 0 if the index is unreadable there.
Sequence find_lowest_stamp(Store& store, VolumeId volume, const AddressRange& addresses) {
  Sequence stamp = kHead;
  for (ChangeRange range{.start = addresses.start, .end = addresses.end}; range.start < range.end;) {
    const Result<ChangeBatch> batch = store.list_changes(volume, range, kMaxValueSize);
    if (!batch) return 0;
    for (const Change& change : batch->changes) stamp = std::min(stamp, change.sequence);
    range.start = batch->next;
  }
  return stamp;
}

// True if a disk that the configuration lists under `name` is neither retired nor the one that sent `status`, as when
// the node runs on an empty mount point.
bool is_listed_disk_missing(const Volume& volume, const std::string& name, const Result<VolumeStatus>& status) {
  const Result<VolumeStatus> sender = status ? status : decode<VolumeStatus>(status.error().detail);
  std::vector<Member> members = volume.get_configuration().backfill_sources;
  members.push_back(volume.get_configuration().witness);
  return std::ranges::any_of(members, [&](const Member& member) {
    return member.name == name && !volume.get_node().is_banned(member.id) && (!sender || sender->node.id != member.id);
  });
}

}  // namespace

Task<Status> require_no_former_copy(Volume& volume, AddressRange sector) {
  const NodeContext& node = volume.get_node();
  const Configuration& configuration = volume.get_configuration();
  const Sequence stamp = find_lowest_stamp(node.store, configuration.volume, sector);
  const LocateRequest request{.volume = configuration.volume};
  std::vector<std::pair<std::string, Task<Result<VolumeStatus>>>> calls;
  for (const NodeEntry& entry : node.transport.list_nodes()) {
    const std::string& name = entry.name;
    if (name == configuration.owner.name || name == configuration.mirror.name) continue;
    if (may_have_been_copy(configuration.history, name, stamp) &&
        std::ranges::count(node.intent.vacant_names, name) == 0)
      calls.emplace_back(name, node.transport.call(name, request, {.timeout = kLocateTimeout}));
  }
  for (auto& [name, call] : calls) {
    const Result<VolumeStatus> status = co_await call;
    const bool is_empty = status ? !status->has_data : status.error().code == ErrorCode::not_found;
    if (is_empty && !is_listed_disk_missing(volume, name, status)) continue;
    co_return make_error(ErrorCode::corrupt,
                         "node {0} may have a sector that both copies have lost: keep it running on its disk, or run "
                         "'fhv node retire {0} --powered-off' if its disk is dead",
                         name);
  }
  co_return Status();
}

}  // namespace fhv
