// The owner pipeline's repair of the damage that a request meets (R14).

#include <set>

#include "protocol/client_messages.h"
#include "replication/intact_changes.h"
#include "replication/owner_pipeline.h"
#include "replication/repair.h"

namespace fhv {
namespace {

// Checksums cover up to this many bytes, so damage can extend this far beyond a read.
constexpr std::uint64_t kRepairMargin = 4 * kKiB;
constexpr Duration kEvacuationTimeout = 5s;
constexpr CallOptions kLocateCall{.timeout = 1s};

// A former copy keeps its data until it has offered its sectors (R6), which can be after any number of generations.
bool may_witness_have_data(const Configuration& configuration) {
  const Member& witness = configuration.witness;
  return is_displaced(configuration, witness.id) ||
         std::ranges::any_of(configuration.history, [&](const HistoryEntry& entry) {
           return entry.owner == witness.name || entry.mirror == witness.name;
         });
}

// Yields the former copies in the history that are no members or backfill sources, and answer that they have data. One
// that is unresponsive has usually been released, so no read waits for it.
Task<std::vector<Member>> find_unreleased_copies(Transport& transport, const Configuration& configuration) {
  std::set<std::string> names;
  for (const HistoryEntry& entry : configuration.history) names.insert({entry.owner, entry.mirror});
  for (const Member* member : {&configuration.owner, &configuration.mirror, &configuration.witness})
    names.erase(member->name);
  for (const Member& source : configuration.backfill_sources) names.erase(source.name);
  std::vector<Task<Result<VolumeStatus>>> calls;
  calls.reserve(names.size());
  for (const std::string& name : names)
    calls.push_back(transport.call(name, LocateRequest{.volume = configuration.volume}, kLocateCall));
  std::vector<Member> copies;
  for (const Result<VolumeStatus>& status : co_await await_all(std::move(calls))) {
    if (status && status->has_data) copies.push_back(status->node);
  }
  co_return copies;
}

}  // namespace

Task<bool> OwnerPipeline::repair_index(DamagedRead read) {
  const RepairSource mirror = make_repair_source(store_, transport_, configuration_, configuration_.mirror);
  bool is_mirror_intact = true;
  while (read.range.start < read.range.end) {
    Result<RepairProgress> progress = co_await repair_chunk(mirror, read.range);
    if (!progress || !is_active()) co_return false;
    if (read.is_repaired()) co_return true;
    is_mirror_intact &= !progress->is_source_damaged;
    read.range.start = std::move(progress->next);
  }
  if (is_mirror_intact) co_await give_up_copy();
  co_return false;
}

Task<OwnerPipeline::RepairOutcome> OwnerPipeline::repair_extents(std::vector<ExtentRange> ranges, Priority priority) {
  RepairOutcome worst = RepairOutcome::supplied;
  for (const ExtentRange& range : ranges) {
    const std::uint64_t start = range.offset - std::min(range.offset, kRepairMargin);
    const std::uint64_t end = std::min(range.offset + range.length + kRepairMargin, kMaxObjectSize);
    const AddressRange addresses = make_address_range({range.object, start, end - start});
    worst = std::max(worst, co_await repair_addresses(addresses, priority));
    if (worst == RepairOutcome::unanswered || !is_active()) co_return RepairOutcome::unanswered;
  }
  co_return worst;
}

Task<OwnerPipeline::RepairOutcome> OwnerPipeline::repair_addresses(AddressRange addresses, Priority priority) {
  const bool was_mirror_complete = is_mirror_complete_;
  const RepairSource mirror = make_repair_source(store_, transport_, configuration_, configuration_.mirror);
  const Result<RepairProgress> progress = co_await repair_range(mirror, addresses);
  // A copy without space for the repair is given up, like one that stays unreadable.
  if (progress ? !progress->is_source_damaged : progress.error().code == ErrorCode::no_space)
    co_return RepairOutcome::supplied;
  bool is_unanswered = was_mirror_complete && !progress && progress.error().code != ErrorCode::corrupt;
  // An incomplete mirror refuses the whole range, but holds the latest writes. The superseded copies hold the others.
  std::vector<Member> holders = configuration_.backfill_sources;
  const Member& witness = configuration_.witness;
  if (may_witness_have_data(configuration_) && std::ranges::count(holders, witness.id, &Member::id) == 0)
    holders.push_back(witness);
  if (!is_unanswered && priority == Priority::tenant) {
    for (Member& copy : co_await find_unreleased_copies(transport_, configuration_)) holders.push_back(std::move(copy));
  }
  if (!was_mirror_complete) holders.insert(holders.begin(), configuration_.mirror);
  for (const Member& member : holders) {
    // A restore checks the former copies itself, and reports the one that it waits for.
    if (was_mirror_complete && priority != Priority::tenant) break;
    if (!is_active()) co_return RepairOutcome::unanswered;
    if (events_.is_node_banned(member.id)) continue;
    const RepairSource holder = make_repair_source(store_, transport_, configuration_, member);
    const Status salvaged = co_await salvage_range(holder, addresses);
    is_unanswered |=
        !salvaged && salvaged.error().code != ErrorCode::corrupt && salvaged.error().code != ErrorCode::wrong_node;
  }
  co_return is_unanswered ? RepairOutcome::unanswered : RepairOutcome::incomplete;
}

Task<> OwnerPipeline::give_up_copy() {
  if (is_active()) events_.on_unrepairable_corruption();
  const Instant deadline = get_time() + kEvacuationTimeout;
  while (is_active() && co_await progress_.wait_until(deadline)) {
  }
}

}  // namespace fhv
