#include "replication/verify.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/try.h"
#include "replication/intact_changes.h"
#include "store/cached_reads.h"
#include "store/packed_changes.h"

namespace fhv {
namespace {

// Bounds the index lookups and the memory of one request.
constexpr std::size_t kChunkBytes = 2 * kMiB;
constexpr std::size_t kScrubChunkBytes = 256 * kKiB;
constexpr int kMaxAttemptCount = 20;

void hash_changes(const std::vector<Change>& changes, DigestReply& reply) {
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  const auto hash_bytes = [&](std::string_view bytes) { XXH3_64bits_update(&state, bytes.data(), bytes.size()); };
  const auto hash_pair = [&](std::uint64_t first, std::uint64_t second) {
    const std::uint64_t values[] = {first, second};
    XXH3_64bits_update(&state, values, sizeof values);
  };
  std::optional<std::pair<std::uint64_t, std::uint64_t>> previous_end;
  std::string_view previous_descriptor;
  std::uint64_t remote_bytes = 0;
  for (const auto& [sequence, operation] : changes) {
    if (operation.type == Operation::Type::put_key) {
      hash_pair(operation.key.size(), operation.data.size());
      hash_bytes(operation.key);
    } else if (operation.type == Operation::Type::write_extent || operation.type == Operation::Type::remote_extent) {
      // The copies can split an extent differently.
      if (previous_end != std::pair(operation.object, operation.offset) || previous_descriptor != operation.key) {
        hash_pair(operation.object, operation.offset);
        hash_bytes(operation.key);
      }
      previous_end = {operation.object, operation.offset + operation.data.size() + operation.length};
      previous_descriptor = operation.key;
      remote_bytes += operation.length;
      if (operation.type == Operation::Type::remote_extent) continue;
    } else {
      continue;
    }
    hash_bytes(operation.data.view());
    reply.byte_count += get_payload_size(operation);
  }
  if (remote_bytes > 0) hash_pair(remote_bytes, 0);
  reply.digest = XXH3_64bits_digest(&state);
}

}  // namespace

Task<Result<DigestReply>> compute_digest(Store& store, VolumeId volume, ChangeRange range, IoClass io_class) {
  const auto start_read = [&]() -> Result<Task<Result<PackedChanges>>> {
    if (const Sequence applied = store.get_copy(volume).applied; applied != range.through) {
      return make_error(ErrorCode::busy, "the copy is at sequence {}, not {}", applied, range.through);
    }
    return store.read_packed_changes(volume, range, 4 * kChunkBytes, io_class);
  };
  FHV_TRY_VALUE(co_return, read, co_await run_cached_read(store, start_read));
  FHV_TRY_VALUE(co_return, packed, co_await std::move(read));
  const auto reply = std::make_shared<DigestReply>(DigestReply{.next = packed.batch.next});
  const Future<Done> hashed = store.run_background_job([reply, changes = std::move(packed)]() mutable {
    hash_changes(unpack_changes(std::move(changes)).changes, *reply);
  });
  co_await hashed;
  co_return std::move(*reply);
}

Task<Result<ChunkComparison>> compare_chunk(Store& store, Transport& transport, Configuration configuration,
                                            Address start, bool is_scrub) {
  const VolumeId volume = configuration.volume;
  const auto describe_failure = [](const Member& copy, const Error& error) -> Result<ChunkComparison> {
    if (error.code != ErrorCode::corrupt) return make_error(ErrorCode::wrong_state, "{}", error.message);
    return ChunkComparison{.damaged_node_name = copy.name, .damage = error.message};
  };
  DigestRequest request{
      {volume, configuration.mirror.id, configuration.generation}, {.start = std::move(start)}, is_scrub};
  ChangeRange& range = request.range;
  const auto split = [&] { return store.split_changes(volume, range, is_scrub ? kScrubChunkBytes : kChunkBytes, 1); };
  const auto chunks = co_await run_cached_read(store, split);
  if (!chunks) co_return describe_failure(configuration.owner, chunks.error());
  range.end = chunks->front().end;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    // The request follows every earlier mutation on the data channel and precedes every later commit notice, so both
    // copies hash the same sequence.
    range.through = store.get_copy(volume).applied;
    auto remote_call = transport.call(configuration.mirror.name, request, {Channel::data, 30s});
    const Result<DigestReply> local =
        co_await compute_digest(store, volume, range, is_scrub ? IoClass::scrub : IoClass::drain);
    const Result<DigestReply> remote = co_await remote_call;
    if (!local || !remote) {
      const Error& error = local ? remote.error() : local.error();
      if (error.code == ErrorCode::busy) continue;
      co_return describe_failure(local ? configuration.mirror : configuration.owner, error);
    }
    if (local->next == remote->next)
      co_return ChunkComparison{local->next, local->byte_count, local->digest == remote->digest};
    range.end = std::min(local->next, remote->next);
  }
  co_return make_error(ErrorCode::busy, "the copies were not at one sequence in {} attempts", kMaxAttemptCount);
}

Task<Result<VerifyReply>> verify_chunk(Store& store, Transport& transport, Configuration configuration, Bytes cursor,
                                       std::function<void(const Address&)> report_local_damage) {
  const Result<Address> start = cursor.empty() ? Address{} : decode<Address>(cursor);
  if (!start || start->space >= Address::Space::end)
    co_return make_error(ErrorCode::invalid_argument, "invalid cursor");
  FHV_TRY_VALUE(co_return, comparison, co_await compare_chunk(store, transport, configuration, *start, false));
  if (const std::string& node_name = comparison.damaged_node_name; !node_name.empty()) {
    if (node_name == configuration.owner.name) report_local_damage(*start);
    co_return VerifyReply{.difference = fmt::format("the copy on {} is corrupt: {}; its repair has started", node_name,
                                                    comparison.damage)};
  }
  VerifyReply reply{.compared_bytes = comparison.byte_count};
  if (!comparison.is_equal)
    reply.difference =
        fmt::format("the copies differ in the {} bytes from {}", comparison.byte_count, describe_address(*start));
  if (comparison.next.space != Address::Space::end) reply.next_cursor = encode(comparison.next);
  co_return reply;
}

}  // namespace fhv
