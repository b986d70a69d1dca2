#include "replication/verify.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace fhv {
namespace {

// Bounds the time for which one request occupies each copy's event loop.
constexpr std::size_t kChunkBytes = 2 * kMiB;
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
  for (const auto& [sequence, operation] : changes) {
    if (operation.type == Operation::Type::put_key) {
      hash_pair(operation.key.size(), operation.data.size());
      hash_bytes(operation.key);
    } else if (operation.type == Operation::Type::write_extent) {
      if (previous_end != std::pair(operation.object, operation.offset)) hash_pair(operation.object, operation.offset);
      previous_end = {operation.object, operation.offset + operation.data.size()};
    } else {
      continue;
    }
    hash_bytes(operation.data.view());
    reply.byte_count += get_payload_size(operation);
  }
  reply.digest = XXH3_64bits_digest(&state);
}

std::string describe_address(const Address& address) {
  if (address.space == Address::Space::keys) return fmt::format("key {:?}", address.key);
  return fmt::format("offset {} of object {}", address.offset, address.object);
}

}  // namespace

Task<Result<DigestReply>> compute_digest(Store& store, VolumeId volume, ChangeRange range) {
  if (const Sequence applied = store.get_copy(volume).applied; applied != range.through) {
    co_return make_error(ErrorCode::busy, "the copy is at sequence {}, not {}", applied, range.through);
  }
  Result<ChangeBatch> batch = co_await store.read_changes(volume, range, 4 * kChunkBytes);
  if (!batch) co_return std::unexpected(std::move(batch.error()));
  DigestReply reply{.next = std::move(batch->next)};
  hash_changes(batch->changes, reply);
  co_return reply;
}

Task<Result<VerifyReply>> verify_chunk(Store& store, Transport& transport, Configuration configuration, Bytes cursor,
                                       std::function<void(const Address&)> report_local_damage) {
  const VolumeId volume = configuration.volume;
  const Result<Address> start = cursor.empty() ? Address{} : decode<Address>(cursor);
  if (!start || start->space >= Address::Space::end)
    co_return make_error(ErrorCode::invalid_argument, "invalid cursor");
  ChangeRange range{.start = *start};
  const Result<std::vector<ChangeChunk>> chunks = store.split_changes(volume, range, kChunkBytes, 1);
  if (!chunks) co_return std::unexpected(chunks.error());
  range.end = chunks->front().end;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    // The request follows every earlier mutation on the data channel and precedes every later commit notice, so both
    // copies hash the same sequence.
    range.through = store.get_copy(volume).applied;
    auto remote_call = transport.call(configuration.mirror.name,
                                      DigestRequest{{volume, configuration.mirror.id, configuration.generation}, range},
                                      {Channel::data, 30s});
    const Result<DigestReply> local = co_await compute_digest(store, volume, range);
    if (!local && local.error().code == ErrorCode::corrupt) report_local_damage(range.start);
    const Result<DigestReply> remote = co_await remote_call;
    if (!local || !remote) {
      const Error& error = local ? remote.error() : local.error();
      if (error.code == ErrorCode::busy) continue;
      if (error.code != ErrorCode::corrupt) co_return make_error(ErrorCode::wrong_state, "{}", error.message);
      const std::string& node_name = (local ? configuration.mirror : configuration.owner).name;
      co_return VerifyReply{
          .difference = fmt::format("the copy on {} is corrupt: {}; its repair has started", node_name, error.message)};
    }
    if (local->next != remote->next) {
      range.end = std::min(local->next, remote->next);
      continue;
    }
    VerifyReply reply{.compared_bytes = local->byte_count};
    if (local->digest != remote->digest) {
      reply.difference =
          fmt::format("the copies differ in the {} bytes from {}", local->byte_count, describe_address(range.start));
    }
    if (local->next.space != Address::Space::end) reply.next_cursor = encode(local->next);
    co_return reply;
  }
  co_return make_error(ErrorCode::busy, "the copies were not at one sequence in {} attempts", kMaxAttemptCount);
}

}  // namespace fhv
