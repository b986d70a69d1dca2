#include "backup/bucket_reader.h"

#include "client/bucket_snapshot.h"
#include "volume/bucket/lifecycle_rules.h"

namespace fhv::backup {
namespace {

using namespace bucket;

// A bucket's other keys are those of its tenant, which it learns again from the key volume.
bool is_bucket_key(const KeyEntry& entry) {
  return entry.access_key.starts_with("FHVB") || entry.access_key.starts_with("FHVb");
}

template <typename Operation>
Task<Result<ClientResult<typename Operation::Reply>>> read_shard(VolumeClient& root, snapshot::CutNumber cut,
                                                                 std::uint32_t index, Operation operation) {
  FHV_TRY_VALUE(co_return, shard, co_await open_snapshot_shard(root, cut, index));
  FHV_TRY_VALUE(co_return, result, co_await execute_operation(*shard, std::move(operation)));
  if (result.outcome == Outcome::ok) co_return std::move(result);
  co_return make_error(ErrorCode::corrupt, "shard {} answers with outcome {}", index,
                       std::to_underlying(result.outcome));
}

}  // namespace

Task<Result<ImportSettings>> read_bucket_settings(VolumeClient& root) {
  FHV_TRY_VALUE(co_return, named, co_await run_operation(root, GetSettings{}));
  ImportSettings settings{.settings = std::move(named.settings), .are_grants_suspended = named.are_grants_suspended};
  std::erase_if(settings.settings, [](const Setting& setting) { return setting.name == kLifecyclePauseSetting; });
  for (ListKeys command;;) {
    FHV_TRY_VALUE(co_return, page, co_await run_operation(root, command));
    for (KeyEntry& entry : page.keys) {
      if (is_bucket_key(entry) && entry.state != KeyState::suspended)
        settings.keys.push_back({entry.id, std::move(entry.access_key), entry.state != KeyState::active});
    }
    if (page.keys.size() < kMaxPageSize) co_return settings;
    command.after = page.keys.back().id;
  }
}

Task<Result<std::uint64_t>> BucketReader::start_reading(snapshot::SnapshotInfo snapshot,
                                                        std::optional<snapshot::SnapshotInfo> base) {
  FHV_TRY_VALUE(co_return, layout, co_await read_cut_layout(root_, snapshot.cut, snapshot.shard_count));
  layout_ = std::move(layout);
  Result<CutLayout> base_layout;
  if (base) base_layout = co_await read_cut_layout(root_, base->cut, base->shard_count);
  if (!base_layout) co_return std::unexpected(std::move(base_layout.error()));
  pipeline_.start_producer(add_changes(std::move(*base_layout)));
  co_return co_await estimate_large_object_bytes(root_, layout_);
}

Task<Status> BucketReader::add_changes(CutLayout base) {
  using Type = VersionChange::Type;
  for (VersionComparison comparison(root_, std::move(base), layout_);;) {
    FHV_TRY_VALUE(co_return, differences, co_await comparison.read_differences());
    if (differences.empty()) co_return Status();
    for (VersionDifference& difference : differences) {
      if (!difference.later) {
        VersionChange removal{Type::removal, {std::move(difference.key), difference.earlier->info.version}};
        co_await pipeline_.add_item(std::move(removal), 0);
        continue;
      }
      ObjectRecord& record = *difference.later;
      VersionChange change{difference.has_same_content() ? Type::update : Type::store,
                           describe_version(std::move(difference.key), record)};
      if (change.type == Type::update || record.info.blob == 0) {
        if (change.type == Type::store) change.data = std::move(record.inline_data);
        const std::size_t byte_count = change.data.size();
        co_await pipeline_.add_item(std::move(change), byte_count);
      } else if (change.has_chunks() || record.info.part_count != 0) {
        FHV_TRY(co_return, co_await add_chunked_version(std::move(change), std::move(record.info)));
      } else {
        co_await pipeline_.add_read(read_whole_version(std::move(change)), record.info.size);
      }
    }
  }
}

Task<Status> BucketReader::add_chunked_version(VersionChange change, ObjectInfo info) {
  const std::string key = change.version.key;
  std::vector<Segment> segments{{0, info.size}};
  std::string digests;
  while (change.part_sizes.size() < info.part_count) {
    const GetObject command{.key = key,
                            .includes_data = change.part_sizes.empty(),
                            .defers_data = true,
                            .version = info.get_version_id(),
                            .skipped_part_count = static_cast<std::uint32_t>(change.part_sizes.size()),
                            .max_part_count = kMaxPageSize};
    FHV_TRY_VALUE(co_return, object, co_await read_object(command));
    if (object.reply.parts.empty())
      co_return make_error(ErrorCode::corrupt, "object {:?} lacks some of its parts", key);
    if (command.includes_data) segments = std::move(object.reply.remainder);
    for (const ObjectReply::PartSummary& part : object.reply.parts) {
      change.part_sizes.push_back(part.size);
      digests += part.digest;
    }
  }
  change.part_digests = Bytes::copy_from(digests);
  co_await pipeline_.add_item(std::move(change), digests.size());
  info.attributes = {};
  for (const auto& [offset, length] : segments) {
    for (std::uint64_t position = 0; position < length; position += kChunkSize) {
      const Segment chunk{offset + position, std::min<std::uint64_t>(kChunkSize, length - position)};
      co_await pipeline_.add_read(read_chunk(key, info, chunk), chunk.length);
    }
  }
  co_return Status();
}

Task<Result<BucketItem>> BucketReader::read_whole_version(VersionChange change) {
  const GetObject command{.key = change.version.key, .version = change.version.id.value_or(VersionId())};
  FHV_TRY_VALUE(co_return, object, co_await read_object(command));
  change.data = std::move(object.data);
  co_return BucketItem(std::move(change));
}

Task<Result<BucketItem>> BucketReader::read_chunk(std::string key, ObjectInfo info, Segment segment) {
  if (has_blob_record(info)) {
    const ReadChunk command{info.blob, segment, std::move(key)};
    FHV_TRY_VALUE(co_return, chunk, co_await read_object(command));
    co_return BucketItem(std::move(chunk.data));
  }
  const GetObject command{.key = std::move(key), .version = info.get_version_id()};
  FHV_TRY_VALUE(co_return, object, co_await read_object(command));
  co_return BucketItem(std::move(object.data));
}

template <typename Operation>
Task<Result<ClientResult<typename Operation::Reply>>> BucketReader::read_object(Operation operation) {
  auto result = co_await read_shard(root_, layout_.cut, layout_.find_range(operation.key), operation);
  if (result && result->reply.redirect) {
    const auto [blob, segment] = *result->reply.redirect;
    auto chunk = co_await read_shard(root_, layout_.cut, blob.shard, ReadShardChunk{blob.id, segment});
    if (chunk) {
      result->data = std::move(chunk->data);
    } else {
      result = std::unexpected(std::move(chunk.error()));
    }
  }
  if (!result)
    result.error().message = fmt::format("cannot read object {:?}: {}", operation.key, result.error().message);
  co_return result;
}

}  // namespace fhv::backup
