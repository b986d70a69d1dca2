#include "replication/key_comparison.h"

#include <algorithm>
#include <memory>

#include "replication/change_checksum.h"
#include "replication/intact_changes.h"
#include "store/background_job.h"
#include "store/snapshots.h"

namespace fhv {
namespace {

constexpr std::size_t kChunkBytes = kMiB;
// The source may scan further than a chunk, so that its reply covers all of one.
constexpr std::size_t kMaxServedBytes = 2 * kChunkBytes;
constexpr std::size_t kMaxChunkCount = 16;
constexpr CallOptions kCompareOptions{Channel::background, 5s};

std::uint64_t count_snapshots(const std::vector<Sequence>& sequences, Sequence through) {
  return std::ranges::upper_bound(sequences, through) - sequences.begin();
}

// Hashes the live keys of the sorted `changes` that are outside `excluded`.
std::uint64_t compute_key_digest(std::vector<Change> changes, std::vector<AddressRange> excluded) {
  std::ranges::sort(excluded, {}, &AddressRange::start);
  const auto is_at_most = [](const Address& address, const std::string& key) {
    return address.space == Address::Space::keys && address.key <= key;
  };
  auto next_excluded = excluded.begin();
  Address excluded_end;
  std::erase_if(changes, [&](const Change& change) {
    const std::string& key = change.operation.key;
    for (; next_excluded != excluded.end() && is_at_most(next_excluded->start, key); ++next_excluded)
      excluded_end = std::max(excluded_end, next_excluded->end);
    return change.operation.type != Operation::Type::put_key || !is_at_most(excluded_end, key);
  });
  return compute_checksum(changes);
}

// Removes the keys below `end` from the sorted `changes`, and returns them.
std::vector<Change> take_keys_below(std::vector<Change>& changes, const Address& end) {
  const auto first_kept = std::ranges::partition_point(changes, [&](const Change& change) {
    return end.space != Address::Space::keys || change.operation.key < end.key;
  });
  std::vector<Change> kept(std::make_move_iterator(first_kept), std::make_move_iterator(changes.end()));
  changes.erase(first_kept, changes.end());
  return std::exchange(changes, std::move(kept));
}

// Yields the end of the equal prefix of `request`, in which `local` has the keys.
Task<std::optional<Address>> match_chunk(RepairSource source, CompareIndexRequest request, ChangeBatch local) {
  const auto keys = std::make_shared<std::vector<Change>>(std::move(local.changes));
  std::optional<Address> equal_end;
  while (request.range.start < request.range.end) {
    Result<CompareIndexReply> remote = co_await source.transport->call(source.node_name, request, kCompareOptions);
    if (!remote || has_deleted_snapshot(local.snapshots, *remote, request.range.through)) break;
    auto compute_digest = [keys, end = remote->next, excluded = std::move(remote->changed)]() mutable {
      return compute_key_digest(take_keys_below(*keys, end), std::move(excluded));
    };
    if (co_await run_in_background(*source.store, std::move(compute_digest)) != remote->digest) break;
    equal_end = request.range.start = std::move(remote->next);
  }
  co_return equal_end;
}

}  // namespace

Status check_comparable(const CopyState& copy, Sequence through) {
  if (copy.gaps.empty() && copy.applied >= through && copy.tombstone_horizon <= through) return {};
  return make_error(ErrorCode::wrong_state, "the copy cannot be compared at sequence {}", through);
}

// A transfer omits what its source has overwritten, so either copy can lack data that only the tail replaces.
CompareIndexReply describe_tail(const CopyState& copy, const AddressRange& addresses, Sequence through) {
  CompareIndexReply reply{.next = addresses.end, .snapshot_count = count_snapshots(copy.snapshots.sequences, through)};
  for (const Mutation& mutation : copy.tail) {
    for (const Operation& operation : mutation.operations) {
      AddressRange range = get_address_range(operation);
      if (range.start < addresses.end && range.end > addresses.start) reply.changed.push_back(std::move(range));
      if (is_snapshot_set_operation(operation))
        reply.snapshot_count = count_snapshots(decode_snapshot_sequences(operation.data).value(), through);
    }
  }
  return reply;
}

bool has_deleted_snapshot(const std::optional<SnapshotSet>& snapshots, const CompareIndexReply& reply,
                          Sequence through) {
  return snapshots && count_snapshots(snapshots->sequences, through) > reply.snapshot_count;
}

Task<std::optional<CompareIndexReply>> serve_key_comparison(Store& store, CompareIndexRequest request) {
  const Sequence through = request.range.through;
  const ChangeRange range{.start = request.range.start, .end = request.range.end};
  const CopyState& copy = store.get_copy(request.target.volume);
  if (!check_comparable(copy, through)) co_return std::nullopt;
  const auto listing = store.start_key_listing(request.target.volume, range, kMaxServedBytes);
  if (!listing) co_return std::nullopt;
  CompareIndexReply tail = describe_tail(copy, {range.start, range.end}, through);
  Result<ChangeBatch> listed = co_await *listing;
  if (!listed) co_return std::nullopt;
  auto complete_reply = [reply = std::move(tail), batch = std::move(*listed), through]() mutable {
    reply.next = std::move(batch.next);
    std::erase_if(reply.changed, [&](const AddressRange& changed) { return changed.start >= reply.next; });
    for (const Change& change : batch.changes) {
      if (change.sequence > through) reply.changed.push_back(get_address_range(change.operation));
    }
    std::ranges::sort(reply.changed, {}, &AddressRange::start);
    reply.digest = compute_key_digest(std::move(batch.changes), reply.changed);
    return std::move(reply);
  };
  co_return co_await run_in_background(store, std::move(complete_reply));
}

// The source scans each chunk while the next one is listed here.
Task<std::optional<Address>> match_key_prefix(RepairSource source, AddressRange range) {
  const VolumeId volume = source.target.volume;
  TaskScope scope;
  std::vector<std::pair<Address, Future<std::optional<Address>>>> chunks;
  while (chunks.size() < kMaxChunkCount && range.start < range.end) {
    const CopyState& copy = source.store->get_copy(volume);
    if (std::ranges::any_of(copy.gaps, [&](const Gap& gap) { return gap.cursor < range.end; })) break;
    CompareIndexRequest request{source.target, {.through = copy.applied, .start = range.start, .end = range.end}};
    const auto listing = source.store->start_key_listing(volume, request.range, kChunkBytes);
    if (!listing) break;
    Result<ChangeBatch> local = co_await *listing;
    if (!local) break;
    range.start = request.range.end = local->next;
    chunks.emplace_back(range.start, start_task(scope, match_chunk(source, std::move(request), std::move(*local))));
  }
  std::optional<Address> equal_end;
  for (const auto& [end, match] : chunks) {
    const std::optional<Address> next = co_await match;
    if (next) equal_end = next;
    if (next != end) break;
  }
  co_return equal_end;
}

}  // namespace fhv
