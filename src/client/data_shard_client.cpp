#include "client/data_shard_client.h"

#include "client/snapshot_client.h"
#include "io/task_pool.h"
#include "ownership/shards.h"

namespace fhv::file {
namespace {

constexpr std::size_t kMaxConcurrentRequestCount = 32;

class ReadAssembly {
 public:
  explicit ReadAssembly(std::size_t length) : length_(length) {}

  Status store_part(std::size_t position, const Bytes& part) {
    if (position > length_ || part.size() > length_ - position) {
      return make_error(ErrorCode::corrupt, "{} bytes at position {} exceed a read of {} bytes", part.size(), position,
                        length_);
    }
    if (part.size() == length_ && !has_overlaps) {
      data = part;
      return {};
    }
    if (data.empty()) data = Bytes::allocate(length_);
    std::ranges::copy(part.view(), data.mutable_data() + position);
    return {};
  }

  Bytes data;
  bool has_overlaps = false;
  bool is_complete = true;

 private:
  const std::size_t length_;
};

// All `ranges` are on one shard.
Task<Status> read_ranges(VolumeClient& root, std::span<const RemoteRange> ranges, ReadAssembly& assembly,
                         const ShardAdmission& admit_request) {
  const std::uint32_t shard_index = get_address_shard(ranges.front().address);
  const std::shared_ptr<void> admission = admit_request ? admit_request(shard_index) : nullptr;
  if (admit_request && !admission)
    co_return make_error(ErrorCode::busy, "too many reads wait for data shard {}", shard_index);
  ReadBlobRanges command;
  for (const RemoteRange& range : ranges) command.ranges.push_back({get_address_offset(range.address), range.length});
  FHV_TRY_VALUE(co_return, shard, co_await open_data_shard(root, shard_index));
  FHV_TRY_VALUE(co_return, reply, co_await shard->execute(snapshot::make_call(command)));
  FHV_TRY_VALUE(co_return, has_ranges, decode<ReadBlobRanges::Reply>(reply.result));
  assembly.is_complete &= has_ranges;
  if (!has_ranges) co_return Status();
  if (!std::ranges::equal(reply.data, ranges, {}, &Bytes::size, &RemoteRange::length))
    co_return make_error(ErrorCode::corrupt, "a data shard's reply does not match the {} ranges", ranges.size());
  for (std::size_t index = 0; index < ranges.size(); ++index)
    FHV_TRY(co_return, assembly.store_part(ranges[index].position, reply.data[index]));
  co_return Status();
}

}  // namespace

Task<Result<std::shared_ptr<VolumeClient>>> open_data_shard(VolumeClient& root, std::uint32_t index) {
  const Configuration& configuration = root.get_configuration();
  if (index == 0 || index >= count_shards(configuration.properties))
    co_return make_error(ErrorCode::corrupt, "file tree '{}' has no data shard {}", configuration.properties.name,
                         index);
  co_return co_await root.open_shard(get_shard_id(configuration.volume, configuration.properties, index));
}

Task<Result<std::optional<Bytes>>> assemble_read(VolumeClient& root, const ReadLayout& layout,
                                                 const std::vector<Bytes>& attachments,
                                                 const ShardAdmission& admit_request) {
  if (attachments.size() != layout.attached_positions.size() || layout.length > kMaxTransferSize) {
    co_return make_error(ErrorCode::corrupt, "the layout of a read of {} bytes does not match its {} attachments",
                         layout.length, attachments.size());
  }
  ReadAssembly assembly(layout.length);
  assembly.has_overlaps = !attachments.empty();
  for (std::size_t index = 0; index < attachments.size(); ++index)
    FHV_TRY(co_return, assembly.store_part(layout.attached_positions[index], attachments[index]));
  std::vector<RemoteRange> ranges = layout.remote_ranges;
  std::ranges::sort(ranges, {}, &RemoteRange::address);
  std::vector<Task<Status>> reads;
  for (std::span<const RemoteRange> remaining = ranges; !remaining.empty();) {
    const std::uint64_t shard_end = make_address(get_address_shard(remaining.front().address) + 1, 0);
    const std::size_t range_count =
        std::ranges::lower_bound(remaining, shard_end, {}, &RemoteRange::address) - remaining.begin();
    const std::size_t count = std::clamp<std::size_t>(range_count, 1, kMaxBlobRangeCount);
    reads.push_back(read_ranges(root, remaining.first(count), assembly, admit_request));
    remaining = remaining.subspan(count);
  }
  FHV_TRY(co_return, co_await await_first_failure(std::move(reads), kMaxConcurrentRequestCount));
  co_return assembly.is_complete ? std::optional(std::move(assembly.data)) : std::nullopt;
}

}  // namespace fhv::file
