#pragma once

#include "node/offload/blob_sender.h"
#include "volume/file/data_shard.h"

namespace fhv {

// What the owner of a file tree's root knows about the room on its data shards. Each growth starts a new generation, so
// their number is constant.
class DataShards {
 public:
  explicit DataShards(Volume& root);

  // Yields the index of a shard with room. If none has any, it adds shards, which cancels the caller with the
  // generation.
  Task<Result<std::uint32_t>> reserve_room(std::uint64_t byte_count);
  // Ends a reservation, of which `unused_bytes` have not been appended.
  void end_reservation(std::uint32_t index, std::uint64_t unused_bytes);
  // Has a copy of the root send a prefix of `range` to that shard.
  Task<Result<SentBlob>> send_blob(std::uint32_t index, ChangeRange range);
  // How often the mirror may have sent a blob without saying so.
  std::uint64_t get_unreported_blob_count() const { return unreported_blob_count_; }
  // For a shard of which `byte_count` bytes have been freed.
  void record_freed_bytes(std::uint32_t index, std::uint64_t byte_count);

  // True from the request for further shards until it fails or the generation ends.
  bool is_adding_shards() const { return is_adding_shards_; }

  VolumeClient& get_root() { return sender_.get_root(); }

 private:
  struct Shard {
    std::optional<file::DataShardStatus> status;  // Its allocated bytes include the reservations.
    bool is_describing = false;
    Instant retry_time = Instant::min();  // Of the next description, after a failure or on a full node.
    std::size_t reservation_count = 0;
    std::uint64_t last_turn = 0;
  };

  bool has_room(const Shard& shard) const;
  // Returns 0 if no shard has room.
  std::uint32_t choose_shard() const;
  // Starts the due descriptions, and returns whether any is in progress.
  bool start_descriptions();
  Task<> describe_shard(std::uint32_t index);
  Task<Result<file::DataShardStatus>> fetch_status(std::uint32_t index);
  Task<Result<std::uint64_t>> load_min_offset(std::uint32_t index);
  // Yields nullopt if the owner must send the blob itself.
  Task<std::optional<SentBlob>> send_from_mirror(SendBlobRequest request);
  Task<Status> add_shards();

  Volume& root_;
  BlobSender sender_{root_};
  const std::uint64_t shard_size_;
  std::vector<Shard> shards_;  // By index. The first is unused.
  std::size_t description_count_ = 0;
  std::uint64_t turn_ = 0;
  Instant mirror_retry_time_ = Instant::min();
  std::uint64_t unreported_blob_count_ = 0;
  bool is_adding_shards_ = false;
  Signal changed_;
};

}  // namespace fhv
