#include "gateway/s3/transfer.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxPipelineDepth = 4;

}  // namespace

bool ChunkPipeline::reserve_slot() {
  if (pending_.size() <= spare_count_) return true;
  if (pending_.size() == kMaxPipelineDepth || gateway_.spare_chunk_count == 0) return false;
  --gateway_.spare_chunk_count;
  ++spare_count_;
  return true;
}

Task<S3Result<Bytes>> ChunkPipeline::take_result() {
  S3Result<Bytes> result = co_await pending_.front();
  pending_.pop_front();
  co_return result;
}

ObjectReader::ObjectReader(BucketHandle& bucket, const bucket::ClientResult<bucket::ObjectReply>& object)
    : bucket_(bucket),
      blob_(object.reply.info.blob),
      first_chunk_(object.data),
      remainder_(object.reply.remainder.begin(), object.reply.remainder.end()),
      pipeline_(bucket.get_gateway()) {
  if (!remainder_.empty()) scope_.spawn(renew_if_retired());
}

Task<S3Result<Bytes>> ObjectReader::read_chunk() {
  while (!remainder_.empty() && pipeline_.reserve_slot()) {
    bucket::Segment& segment = remainder_.front();
    const std::uint64_t length = std::min<std::uint64_t>(segment.length, bucket::kChunkSize);
    pipeline_.start_command(fetch_chunk({segment.offset, length}));
    segment = {segment.offset + length, segment.length - length};
    if (segment.length == 0) remainder_.pop_front();
  }
  if (!first_chunk_.empty() || pipeline_.is_empty()) co_return std::exchange(first_chunk_, {});
  co_return co_await pipeline_.take_result();
}

Task<S3Result<Bytes>> ObjectReader::fetch_chunk(bucket::Segment segment) {
  FHV_TRY_VALUE(co_return, chunk, co_await bucket_.execute(bucket::ReadChunk{blob_, segment}, {}, Step::continuation));
  co_return std::move(chunk.data);
}

// Polls with reads, so that a get writes nothing unless its object is replaced.
Task<> ObjectReader::renew_if_retired() {
  while (true) {
    co_await sleep_for(std::chrono::milliseconds(bucket::kRetirementGraceMs / 4));
    const auto state = co_await bucket_.execute(bucket::ReadChunk{blob_}, {}, Step::continuation);
    if (!state || !state->reply.is_retired) continue;
    static_cast<void>(co_await bucket_.execute(bucket::RenewBlob{blob_}, {}, Step::continuation));
  }
}

ContentWriter::~ContentWriter() {
  if (blob_ != 0) bucket_.get_gateway().reclaimer.discard_blob(bucket_.get_volume(), blob_);
}

Task<S3Result<ContentDigests>> ContentWriter::write_content(ContentSource& source, bucket::StageBlob stage,
                                                            ChecksumAlgorithm algorithm) {
  if (stage.size > bucket::kMaxBlobSize) {
    co_return make_s3_error(kEntityTooLarge, "The content has {} bytes; one request can store at most {}.", stage.size,
                            bucket::kMaxBlobSize);
  }
  ContentHasher hasher(algorithm);
  if (stage.upload != 0 || stage.size > bucket::kChunkSize) {
    FHV_TRY_VALUE(co_return, staged, co_await bucket_.execute(std::move(stage)));
    blob_ = staged.reply.blob;
    FHV_TRY(co_return, co_await write_blob(source, hasher));
    co_return hasher.finish();
  }
  while (true) {
    FHV_TRY_VALUE(co_return, chunk, co_await source.read_chunk());
    if (chunk.empty()) co_return hasher.finish();
    hasher.update(chunk.view());
    unstaged_.push_back(std::move(chunk));
  }
}

Task<S3Status> ContentWriter::write_blob(ContentSource& source, ContentHasher& hasher) {
  ChunkPipeline pipeline(bucket_.get_gateway());
  TaskScope scope;
  scope.spawn(renew_lease());
  for (std::uint64_t offset = 0;;) {
    FHV_TRY_VALUE(co_return, chunk, co_await source.read_chunk());
    if (chunk.empty()) break;
    if (!pipeline.reserve_slot()) {
      FHV_TRY(co_return, co_await pipeline.take_result());
    }
    pipeline.start_command(send_chunk(offset, chunk));
    offset += chunk.size();
    // Lets the chunk leave, and other requests run, before it is hashed.
    co_await sleep_for(0s);
    hasher.update(chunk.view());
  }
  while (!pipeline.is_empty()) {
    FHV_TRY(co_return, co_await pipeline.take_result());
  }
  co_return S3Status();
}

Task<S3Result<Bytes>> ContentWriter::send_chunk(std::uint64_t offset, Bytes data) {
  FHV_TRY(co_return, co_await bucket_.execute(bucket::WriteChunk{blob_, offset}, std::move(data), Step::continuation));
  co_return Bytes();
}

Task<> ContentWriter::renew_lease() {
  while (true) {
    co_await sleep_for(std::chrono::milliseconds(bucket::kLeaseMs / 4));
    // If the lease ends, the next chunk or the publication fails.
    static_cast<void>(co_await bucket_.execute(bucket::RenewBlob{blob_}, {}, Step::continuation));
  }
}

}  // namespace fhv::s3
