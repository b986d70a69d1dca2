#pragma once

// Moves object data between the gateway and a bucket in pipelined chunks, in bounded memory.

#include <deque>

#include "gateway/s3/bucket_handle.h"
#include "gateway/s3/content_source.h"

namespace fhv::s3 {

// What any transfer may hold without a share of the process's budget.
inline constexpr std::size_t kSmallChunkSize = 128 * kKiB;

// The chunks that one transfer holds. Each slot is bucket::kChunkSize bytes of a budget that the whole process shares.
// A transfer that gets no slot proceeds with one small chunk at a time, so stalled clients never block another one.
class ChunkPipeline {
 public:
  ChunkPipeline() = default;
  ChunkPipeline(const ChunkPipeline&) = delete;
  ~ChunkPipeline();

  // Returns the permitted size of a further chunk, beside those of the pending commands and `held_count` others. It is
  // 0 only if there is such a chunk.
  std::size_t reserve_chunk(std::size_t held_count = 0);
  void start_command(Task<S3Result<Bytes>> command) { pending_.push_back(start_task(scope_, std::move(command))); }
  bool is_empty() const { return pending_.empty(); }
  // Yields the result of the oldest command. Precondition: !is_empty().
  Task<S3Result<Bytes>> take_result();
  // Yields the first failure, or success once every command has a result.
  Task<S3Status> wait_for_results() const;

 private:
  std::size_t slot_count_ = 0;
  std::deque<Future<S3Result<Bytes>>> pending_;
  TaskScope scope_;
};

// Runs `command` for an ObjectReader. A reply that has waited on a busy link can describe a version whose grace period
// is ending, so the object is then fetched again.
Task<S3Result<bucket::ClientResult<bucket::ObjectReply>>> open_object(BucketHandle& bucket, bucket::GetObject command);

// An owner of release 0.5 evaluates no condition.
inline bucket::ReadVerdict get_read_verdict(const bucket::GetObject& command, const bucket::ObjectReply& reply) {
  return reply.verdict != bucket::ReadVerdict::met
             ? reply.verdict
             : evaluate_conditions(command.conditions, reply.info, reply.rollback_unix_ms);
}

// Reads the selection of one GetObject. If the object is replaced meanwhile, it keeps the old version's blob alive.
class ObjectReader final : public ContentSource {
 public:
  // Takes `object.data`. The arguments must outlive the reader.
  ObjectReader(BucketHandle& bucket, const std::string& key, bucket::ClientResult<bucket::ObjectReply>& object);
  // The caller releases each chunk before it reads the next.
  Task<S3Result<Bytes>> read_chunk(std::size_t max_length) override;

 private:
  // Yields once no stall or partition of this gateway can lose the rest of the selection to a short grace period.
  Task<S3Status> secure_remainder();
  Task<S3Result<Bytes>> fetch_chunk(bucket::Segment segment, bucket::Billing billing);
  Task<S3Result<Bytes>> fetch_range(bucket::Segment segment, bucket::Billing billing);

  BucketHandle& bucket_;
  const std::string& key_;
  const bucket::ObjectInfo& info_;
  bool is_unsecured_;
  Bytes unread_;
  std::deque<bucket::Segment> remainder_;
  bool is_first_segment_billed_ = false;
  ChunkPipeline pipeline_;
  TaskScope scope_;
};

// Makes content ready for one PutObject or PutPart. Unless mark_published is called, destruction frees what it staged.
class ContentWriter {
 public:
  explicit ContentWriter(BucketHandle& bucket) : bucket_(bucket) {}
  ~ContentWriter() { discard_blob(); }

  // Precondition: the bucket is open.
  // Consumes `source`, which has at most stage.size bytes. A small object for the root stays in memory if the budget
  // allows; anything else is staged.
  Task<S3Result<ContentDigests>> write_content(ContentSource& source, bucket::StageBlob stage,
                                               ChecksumAlgorithm algorithm);
  bucket::BlobId get_blob() const { return blob_; }
  Bytes get_unstaged_data() const { return Bytes::concatenate(unstaged_); }
  void mark_published();

  // If it is set, it receives BlobReply::reserved_version before the content is read.
  std::function<void(std::optional<bucket::VersionId>)> observe_reservation;

 private:
  // Sets blob_, unless the root takes the content with its PutObject.
  Task<S3Status> stage_blob(bucket::StageBlob stage);
  Task<S3Result<bucket::BlobReply>> request_blob(bucket::StageBlob stage);
  void discard_blob();
  void report_step(std::string_view step) const { bucket_.get_gateway().options.step_observer.report_step(step); }
  Task<S3Status> write_blob(ContentSource& source, ContentHasher& hasher);
  Task<S3Result<Bytes>> send_chunk(std::uint64_t offset, Bytes data);
  Task<> renew_lease();

  BucketHandle& bucket_;
  std::string key_;
  bucket::BlobId blob_ = 0;
  std::optional<bucket::ShardBlob> shard_blob_;
  ByteChain unstaged_;
  TaskScope renewal_;                           // Lasts until the publication, which can wait for the bucket's limit.
  std::optional<ChunkPipeline> unstaged_slot_;  // Holds the share of the budget for unstaged_.
};

}  // namespace fhv::s3
