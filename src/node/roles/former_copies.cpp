#include "node/roles/former_copies.h"

#include <set>

#include "node/roles/owner_role.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

constexpr Duration kLocateTimeout = 3s;
// The volume's FormerCopies are stored twice per length of the history, which then overlaps them.
constexpr Generation kStoreInterval = kHistoryLimit / 2;
constexpr std::size_t kMaxNameCount = 1024;

// The nodes that have been a copy. They are a key of the volume and not a field of its configuration, since version 0.4
// refuses unknown fields. An owner of that version leaves the key outdated, which `last_generation` reveals.
struct FormerCopies {
  Generation last_generation = 0;
  Sequence first_stamp = 0;  // `names` has every copy from the generation that logged it, up to `last_generation`.
  std::vector<std::string> names;
};

std::string make_key() { return {kReservedKeyPrefix, 'f'}; }

std::optional<FormerCopies> decode_former_copies(const std::optional<Bytes>& value) {
  const Result<FormerCopies> copies = decode<FormerCopies>(value.value_or(Bytes()));
  return value && copies ? std::optional(*copies) : std::nullopt;
}

// Returns what `history` shows, and what `stored` does if no generation is missing between them.
FormerCopies list_former_copies(const std::vector<HistoryEntry>& history, std::optional<FormerCopies> stored = {}) {
  auto oldest = history.rbegin();
  while (oldest + 1 != history.rend() && oldest[1].generation + 1 == oldest->generation) ++oldest;
  FormerCopies copies{.first_stamp = history.size() < kHistoryLimit ? Sequence{} : oldest->start_sequence + 1};
  if (stored && stored->last_generation + 1 >= oldest->generation && stored->names.size() < kMaxNameCount)
    copies = std::move(*stored);
  copies.last_generation = history.back().generation;
  std::set names(copies.names.begin(), copies.names.end());
  for (const HistoryEntry& entry : history) names.insert({entry.owner, entry.mirror});
  copies.names.assign(names.begin(), names.end());
  return copies;
}

// Returns nullopt if any node may have been a copy since the mutation `stamp`.
std::optional<std::vector<std::string>> list_copies_since(Store& store, const Configuration& configuration,
                                                          Sequence stamp) {
  FormerCopies copies = list_former_copies(configuration.history);
  if (stamp < copies.first_stamp) {
    const Result<std::optional<Bytes>> value = store.get_value(configuration.volume, make_key());
    copies = list_former_copies(configuration.history, decode_former_copies(value.value_or(std::nullopt)));
  }
  return stamp >= copies.first_stamp ? std::optional(std::move(copies.names)) : std::nullopt;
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

Task<> store_former_copies(Volume& volume) {
  const Configuration& configuration = volume.get_configuration();
  const bool has_restores = configuration.properties.kind != VolumeKind::bucket;
  if (!has_restores || configuration.history.size() <= kStoreInterval || volume.get_copy().extent_bytes == 0) co_return;
  bool is_due = false;
  // After a failure, the next generation tries again.
  co_await volume.get_owner()->get_pipeline()->commit_operations([&](Transaction& transaction) {
    std::optional<FormerCopies> stored = decode_former_copies(transaction.get_value(make_key()));
    is_due = !stored || stored->last_generation + kStoreInterval <= configuration.generation;
    if (is_due) transaction.put_value(make_key(), encode(list_former_copies(configuration.history, std::move(stored))));
    return Result<std::vector<Operation>>();
  });
  if (is_due) volume.get_owner()->schedule_commit_report();
}

Task<Status> require_no_former_copy(Volume& volume, AddressRange sector) {
  const NodeContext& node = volume.get_node();
  const Configuration& configuration = volume.get_configuration();
  const Sequence stamp = find_lowest_stamp(node.store, configuration.volume, sector);
  const std::optional<std::vector<std::string>> copy_names = list_copies_since(node.store, configuration, stamp);
  const LocateRequest request{.volume = configuration.volume};
  std::vector<std::pair<std::string, Task<Result<VolumeStatus>>>> calls;
  for (const NodeEntry& entry : node.transport.list_nodes()) {
    const std::string& name = entry.name;
    if (name == configuration.owner.name || name == configuration.mirror.name) continue;
    if ((!copy_names || std::ranges::count(*copy_names, name) > 0) &&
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
