// Requests that give a claim its initial content. Until that is complete, the copy has the gap (0, sequence].

#include "base/try.h"
#include "node/generations/proposer.h"
#include "node/handlers/handlers.h"
#include "node/offload/remote_scan.h"
#include "ownership/shards.h"
#include "protocol/claim_messages.h"
#include "store/cached_reads.h"
#include "store/packed_changes.h"
#include "volume/client_state.h"
#include "volume/file/data_shard.h"
#include "volume/file/snapshot_support.h"

namespace fhv {
namespace {

constexpr Duration kPullWaitTime = 1s;
constexpr std::size_t kRemovalPageSize = 1024;
constexpr CallOptions kForwardOptions{Channel::bulk, 60s};

// The transfers in progress, with their results.
using ClaimPulls = std::map<VolumeId, Future<Status>>;

Result<Volume*> find_claimed_copy(HandlerContext& context, Target target) {
  target.generation = 0;
  Result<Volume*> volume = find_current_volume(context, target);
  if (volume && !(*volume)->is_active_copy()) return (*volume)->refuse_in_state("fill");
  return volume;
}

Result<Volume*> open_claimed_copy(HandlerContext& context, const Target& target, Sequence sequence) {
  FHV_TRY_VALUE(return, volume, find_claimed_copy(context, target));
  if (volume->get_copy().applied == 0 && sequence > 0) context.node.store.skip_to(target.volume, sequence);
  if (sequence > 0 && volume->get_copy().applied == sequence) return volume;
  return volume->refuse(ErrorCode::invalid_argument, "the content of volume '{}' has sequence {}, not {}",
                        volume->get_name(), volume->get_copy().applied, sequence);
}

// The clients of the snapshot's volume have no rights in a clone. Every copy makes the same changes.
Task<Status> remove_client_state(Store& store, const Configuration& claim, Sequence sequence) {
  for (const KeyRange& range : list_client_state_ranges(claim.properties.kind)) {
    const auto scan_page = [&] { return store.scan_keys(claim.volume, range.start, range.end, kRemovalPageSize); };
    while (true) {
      FHV_TRY_VALUE(co_return, rows, co_await run_cached_read(store, scan_page));
      if (rows.empty()) break;
      std::vector<Change> deletions;
      deletions.reserve(rows.size());
      for (KeyValue& row : rows) deletions.push_back({sequence, {Operation::Type::delete_key, std::move(row.key)}});
      co_await store.merge(claim.volume, std::move(deletions));
    }
  }
  co_return Status();
}

Task<Status> mark_exports_recorded(Store& store, const Configuration& claim, Sequence sequence) {
  const std::string key = file::make_root_inode_key();
  FHV_TRY_VALUE(co_return, stored, co_await run_cached_read(store, [&] { return store.get_value(claim.volume, key); }));
  std::optional<Bytes> marked = file::mark_exports_recorded(stored);
  if (marked) co_await store.merge(claim.volume, {{sequence, {.key = key, .data = std::move(*marked)}}});
  co_return Status();
}

// The data shards of a cloned file tree have the addresses of its source's. Fails with `conflict` if the snapshot
// refers to a shard that the clone lacks.
Task<Status> store_blob_ends(Store& store, const Configuration& claim, Sequence sequence) {
  if (store.get_copy(claim.volume).remote_bytes == 0 && !store.get_copy(claim.volume).is_punching) co_return Status();
  std::map<std::uint32_t, std::uint64_t> blob_ends;
  const auto raise_end = [&](const RemoteExtent& extent) {
    std::uint64_t& end = blob_ends[file::get_address_shard(extent.address)];
    end = std::max(end, file::get_address_offset(extent.address) + extent.range.length);
  };
  FHV_TRY(co_return, co_await scan_remote_extents(store, claim.volume, raise_end));
  std::vector<Change> changes;
  for (const auto& [index, end] : blob_ends) {
    if (index >= count_shards(claim.properties)) {
      co_return make_error(ErrorCode::conflict,
                           "the clone lacks data shard {} of its snapshot; it needs a creator of version 0.5", index);
    }
    changes.push_back({sequence, {.key = file::make_blob_end_key(index), .data = encode(end)}});
  }
  co_await store.merge(claim.volume, std::move(changes));
  co_return Status();
}

Task<Status> pull_content(Volume& volume, PullClaimRequest request) {
  NodeContext& node = volume.get_node();
  TransferJob job{.volume = request.target.volume};
  const bool is_data_shard = file::is_data_shard(volume.get_configuration().properties);
  for (const ClaimSource& source : request.sources) {
    FHV_TRY(co_return, node.check_peer(source.member));
    job.sources.push_back({.member = source.member,
                           .origin = {{source.volume, source.member.id, source.generation}},
                           .is_snapshot = source.generation != 0 && !is_data_shard});
  }
  FHV_TRY(co_return, co_await node.transfers.fill_gaps(job));
  FHV_TRY(co_return, co_await remove_client_state(node.store, volume.get_configuration(), request.sequence));
  if (request.marks_exports_recorded)
    FHV_TRY(co_return, co_await mark_exports_recorded(node.store, volume.get_configuration(), request.sequence));
  FHV_TRY(co_return, co_await store_blob_ends(node.store, volume.get_configuration(), request.sequence));
  co_await node.store.sync();
  co_return Status();
}

// The end of the claim cancels this task.
Task<> run_pull(Volume& volume, std::shared_ptr<ClaimPulls> pulls, PullClaimRequest request) {
  struct Registration {
    ClaimPulls& pulls;
    VolumeId id;
    ~Registration() { pulls.erase(id); }
  };
  const Registration registration{*pulls, request.target.volume};
  const Future<Status> result = pulls->at(registration.id);
  result.set_value(co_await pull_content(volume, std::move(request)));
}

Task<Result<PullClaimReply>> handle_pull(HandlerContext& context, std::shared_ptr<ClaimPulls> pulls,
                                         PullClaimRequest request) {
  if (request.sources.empty()) co_return make_error(ErrorCode::invalid_argument, "the request names no source");
  FHV_TRY_VALUE(co_return, volume, open_claimed_copy(context, request.target, request.sequence));
  const auto [entry, is_new] = pulls->try_emplace(request.target.volume);
  const Future<Status> result = entry->second;
  if (is_new) volume->spawn(run_pull(*volume, pulls, request));
  const bool has_ended = co_await result.wait_for(kPullWaitTime);
  FHV_TRY(co_return, find_claimed_copy(context, request.target));
  PullClaimReply reply{has_ended && result.get_value(), volume->get_copy().allocated_bytes};
  if (has_ended && !result.get_value()) reply.failure = result.get_value().error();
  co_return reply;
}

Task<Result<EmptyReply>> handle_write(HandlerContext& context, WriteClaimRequest request) {
  NodeContext& node = context.node;
  const Target target = request.target;
  FHV_TRY_VALUE(co_return, volume, open_claimed_copy(context, target, request.sequence));
  if (volume->is_complete()) co_return volume->refuse_in_state("fill");
  const auto is_invalid = [&](const Change& change) {
    return change.sequence != request.sequence || (change.operation.type != Operation::Type::put_key &&
                                                   change.operation.type != Operation::Type::write_extent);
  };
  if (std::ranges::any_of(request.changes.batch.changes, is_invalid))
    co_return make_error(ErrorCode::invalid_argument, "a change is no write at sequence {}", request.sequence);
  if (const std::size_t size = get_total_size(request.changes.payload); size > node.store.get_usage().free_bytes) {
    co_return volume->refuse(ErrorCode::no_space, "node {} has no space for {} more bytes of volume '{}'",
                             node.self.name, size, volume->get_name());
  }
  std::optional<Task<Result<EmptyReply>>> forwarded;
  if (volume->get_role() == Role::owner) {
    request.target.node = volume->get_other_copy().id;
    forwarded = node.transport.call(volume->get_other_copy().name, request, kForwardOptions);
  }
  if (!request.changes.batch.changes.empty())
    FHV_TRY(co_return,
            co_await node.store.merge_packed_changes(target.volume, std::move(request.changes), IoClass::drain));
  FHV_TRY(co_return, find_claimed_copy(context, target));
  if (request.is_last) {
    node.store.set_gaps(target.volume, {});
    co_await node.store.sync();
  }
  co_return forwarded ? co_await *forwarded : EmptyReply{};
}

Task<Result<EmptyReply>> handle_renewal(HandlerContext& context, RenewClaimsRequest request) {
  for (const VolumeId id : request.volumes) {
    if (const Result<Volume*> volume = find_claimed_copy(context, {id, context.node.self.id}))
      (*volume)->get_proposer()->renew_claim();
  }
  co_return EmptyReply{};
}

}  // namespace

void add_claim_handlers(Dispatcher& dispatcher, HandlerContext& context) {
  add_administrator_handler<RenewClaimsRequest>(dispatcher, context, handle_renewal);
  add_administrator_handler<WriteClaimRequest>(dispatcher, context, handle_write);
  dispatcher.add_handler<PullClaimRequest>(
      Identity::Role::administrator,
      [&context, pulls = std::make_shared<ClaimPulls>()](PullClaimRequest request, const Identity&) {
        return run_pinned(context.volumes.get_pin(), handle_pull(context, pulls, std::move(request)));
      });
}

}  // namespace fhv
