#pragma once

// Moves object data between the gateway and a bucket in pipelined chunks, in bounded memory.

#include <deque>

#include "gateway/s3/bucket_handle.h"
#include "gateway/s3/content_source.h"

namespace fhv::s3 {

// The chunk commands that one transfer has in progress.
class ChunkPipeline {
 public:
  explicit ChunkPipeline(Gateway& gateway) : gateway_(gateway) {}
  ~ChunkPipeline() { gateway_.spare_chunk_count += spare_count_; }

  // False if the pipeline is full, or the gateway has no memory to spare. True if the pipeline is empty.
  bool reserve_slot();
  // Precondition: reserve_slot returned true.
  void start_command(Task<S3Result<Bytes>> command) { pending_.push_back(start_task(scope_, std::move(command))); }
  bool is_empty() const { return pending_.empty(); }
  // Yields the result of the oldest command. Precondition: !is_empty().
  Task<S3Result<Bytes>> take_result();

 private:
  Gateway& gateway_;
  std::size_t spare_count_ = 0;
  std::deque<Future<S3Result<Bytes>>> pending_;
  TaskScope scope_;
};

// Reads the selection of one GetObject. If the object is replaced meanwhile, it keeps the old version's blob alive.
class ObjectReader final : public ContentSource {
 public:
  ObjectReader(BucketHandle& bucket, const bucket::ClientResult<bucket::ObjectReply>& object);
  Task<S3Result<Bytes>> read_chunk() override;

 private:
  Task<S3Result<Bytes>> fetch_chunk(bucket::Segment segment);
  Task<> renew_if_retired();

  BucketHandle& bucket_;
  bucket::BlobId blob_;
  Bytes first_chunk_;
  std::deque<bucket::Segment> remainder_;
  ChunkPipeline pipeline_;
  TaskScope scope_;
};

// Makes content ready for one PutObject or PutPart. Unless mark_published is called, destruction frees what it staged.
class ContentWriter {
 public:
  explicit ContentWriter(BucketHandle& bucket) : bucket_(bucket) {}
  ~ContentWriter();

  // Consumes `source`, which has stage.size bytes. A small object stays in memory; anything else is staged.
  Task<S3Result<ContentDigests>> write_content(ContentSource& source, bucket::StageBlob stage,
                                               ChecksumAlgorithm algorithm);
  bucket::BlobId get_blob() const { return blob_; }
  Bytes get_unstaged_data() const { return Bytes::concatenate(unstaged_); }
  void mark_published() { blob_ = 0; }

 private:
  Task<S3Status> write_blob(ContentSource& source, ContentHasher& hasher);
  Task<S3Result<Bytes>> send_chunk(std::uint64_t offset, Bytes data);
  Task<> renew_lease();

  BucketHandle& bucket_;
  bucket::BlobId blob_ = 0;
  ByteChain unstaged_;
};

}  // namespace fhv::s3
