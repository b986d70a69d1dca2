#include "gateway/s3/transfer.h"

#include <atomic>

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxPipelineDepth = 5;
// The process's slots. Only the first kMaxPipeliningSlotCount can be a transfer's second or later one.
constexpr std::size_t kMaxSlotCount = 192;
constexpr std::size_t kMaxPipeliningSlotCount = 128;
constexpr int kMaxStageCount = 32;
constexpr int kMaxOpenCount = 8;
constexpr Duration kLateReplyDelay = std::chrono::milliseconds(bucket::kMinRetirementGraceMs / 4);
constexpr Duration kShardPollInterval = 1s;
constexpr Duration kShardPollTimeout = 2s;

std::atomic<std::size_t> used_slot_count = 0;

bool acquire_slot(std::size_t limit) {
  if (used_slot_count.fetch_add(1, std::memory_order_relaxed) < limit) return true;
  used_slot_count.fetch_sub(1, std::memory_order_relaxed);
  return false;
}

Task<bool> is_shard_serving(VolumeClient& root, std::uint32_t index) {
  const auto shard = co_await bucket::open_bucket_shard(root, index);
  co_return shard && (co_await (*shard)->wait_until_attached(kShardPollTimeout)).has_value();
}

// Yields nullopt if the shard answers no poll. The command itself can wait for long behind the chunks of other puts.
Task<std::optional<S3Result<Bytes>>> open_shard_blob(BucketHandle& bucket, bucket::BlobReply staged,
                                                     std::uint64_t size) {
  const bucket::ShardBlob blob = *staged.shard_blob;
  const bucket::OpenShardBlob command{blob.id, size, staged.shard_size, staged.counts_snapshots};
  TaskScope scope;
  Future<S3Result<Bytes>> answer = start_task(scope, bucket.execute_on_shard(blob.shard, command, {}, Step::boundary));
  while (!co_await answer.wait_for(kShardPollInterval)) {
    const std::optional<bool> is_serving =
        co_await await_with_timeout(is_shard_serving(*bucket.get_volume(), blob.shard), kShardPollTimeout);
    if (!is_serving.value_or(false) && !answer.is_ready()) co_return std::nullopt;
  }
  co_return co_await answer;
}

}  // namespace

ChunkPipeline::~ChunkPipeline() { used_slot_count.fetch_sub(slot_count_, std::memory_order_relaxed); }

std::size_t ChunkPipeline::reserve_chunk(std::size_t held_count) {
  const std::size_t chunk_count = pending_.size() + held_count;
  if (chunk_count == slot_count_ && slot_count_ < kMaxPipelineDepth &&
      acquire_slot(slot_count_ == 0 ? kMaxSlotCount : kMaxPipeliningSlotCount)) {
    ++slot_count_;
  }
  if (chunk_count < slot_count_) return bucket::kChunkSize;
  return chunk_count == 0 ? kSmallChunkSize : 0;
}

Task<S3Result<Bytes>> ChunkPipeline::take_result() {
  S3Result<Bytes> result = co_await pending_.front();
  pending_.pop_front();
  co_return result;
}

Task<S3Status> ChunkPipeline::wait_for_results() const {
  for (const Future<S3Result<Bytes>>& result : pending_) {
    co_await result.wait_until(Instant::max());
    if (!result.get_value()) co_return std::unexpected(result.get_value().error());
  }
  co_return S3Status();
}

Task<S3Result<bucket::ClientResult<bucket::ObjectReply>>> open_object(BucketHandle& bucket, bucket::GetObject command) {
  for (int attempt_count = 0; attempt_count < kMaxOpenCount; ++attempt_count) {
    const Instant start_time = get_time();
    FHV_TRY_VALUE(co_return, object, co_await bucket.execute(command));
    const bucket::ObjectReply& reply = object.reply;
    if (reply.remainder.empty() && reply.attached.length <= kSmallChunkSize) co_return std::move(object);
    if (!bucket::has_blob_record(reply.info)) {
      // No lease keeps such an object, so its data must come with the reply.
      if (!std::exchange(command.defers_data, false)) co_return std::move(object);
      continue;
    }
    if (get_time() - start_time < kLateReplyDelay) co_return std::move(object);
    const bucket::ReadChunk poll{.blob = reply.info.blob, .key = command.key};
    const auto state = co_await bucket.execute(poll);
    if (state && !state->reply.is_retired) co_return std::move(object);
    command.defers_data = true;
  }
  co_return make_s3_error(kSlowDown, "The object was replaced during each of {} attempts to read it.", kMaxOpenCount);
}

ObjectReader::ObjectReader(BucketHandle& bucket, const std::string& key,
                           bucket::ClientResult<bucket::ObjectReply>& object)
    : bucket_(bucket),
      key_(key),
      info_(object.reply.info),
      is_unsecured_(object.reply.has_short_grace),
      unread_(std::exchange(object.data, {})),
      remainder_(object.reply.remainder.begin(), object.reply.remainder.end()) {
  // What exceeds the budget is dropped, and read again when the client is ready for it.
  if (const auto [offset, length] = object.reply.attached;
      length > kSmallChunkSize && length > pipeline_.reserve_chunk()) {
    unread_ = Bytes::copy_from(unread_.view().substr(0, kSmallChunkSize));
    remainder_.push_front({offset + kSmallChunkSize, length - kSmallChunkSize});
    is_first_segment_billed_ = true;
  }
  if (!remainder_.empty() && bucket::has_blob_record(info_) && !is_unsecured_)
    scope_.spawn(bucket_.renew_reader_lease(info_.blob, key_));
}

// A selection that fits into the pipeline needs no write, unless a limit or a slow shard would delay the response.
Task<S3Status> ObjectReader::secure_remainder() {
  if (remainder_.empty()) {
    std::optional<S3Status> status = co_await await_with_timeout(pipeline_.wait_for_results(), kLateReplyDelay);
    if (status) co_return std::move(*status);
  }
  const Future<bool> first_renewal;
  scope_.spawn(bucket_.renew_reader_lease(info_.blob, key_, first_renewal));
  co_await first_renewal.wait_until(Instant::max());
  if (first_renewal.get_value()) co_return S3Status();
  if (remainder_.empty()) co_return co_await pipeline_.wait_for_results();
  // A bucket that takes no write must stay readable, so the get fails only if the blob is gone.
  FHV_TRY(co_return, co_await fetch_chunk({}, bucket::kUnbilled));
  co_return S3Status();
}

Task<S3Result<Bytes>> ObjectReader::read_chunk(std::size_t max_length) {
  while (!remainder_.empty()) {
    bucket::Segment& segment = remainder_.front();
    const auto length = std::min<std::uint64_t>(segment.length, pipeline_.reserve_chunk(unread_.empty() ? 0 : 1));
    if (length == 0) break;
    const bucket::Segment chunk{segment.offset, length};
    const bucket::Billing billing{.omits_bytes = is_first_segment_billed_};
    pipeline_.start_command(bucket::has_blob_record(info_) ? fetch_chunk(chunk, billing) : fetch_range(chunk, billing));
    segment = {segment.offset + length, segment.length - length};
    if (segment.length != 0) continue;
    remainder_.pop_front();
    is_first_segment_billed_ = false;
  }
  if (std::exchange(is_unsecured_, false)) FHV_TRY(co_return, co_await secure_remainder());
  if (unread_.empty() && !pipeline_.is_empty()) {
    FHV_TRY_VALUE(co_return, chunk, co_await pipeline_.take_result());
    unread_ = std::move(chunk);
  }
  if (unread_.size() <= max_length) co_return std::exchange(unread_, {});
  co_return std::exchange(unread_, unread_.slice(max_length)).slice(0, max_length);
}

Task<S3Result<Bytes>> ObjectReader::fetch_chunk(bucket::Segment segment, bucket::Billing billing) {
  const bucket::ReadChunk command{info_.blob, segment, key_, info_.published_unix_ms};
  FHV_TRY_VALUE(co_return, chunk, co_await bucket_.execute(command, {}, Step::continuation, billing));
  co_return std::move(chunk.data);
}

// An object without a blob record is readable only by its key, and only until it is replaced.
Task<S3Result<Bytes>> ObjectReader::fetch_range(bucket::Segment segment, bucket::Billing billing) {
  const bucket::ByteRange range{segment.offset, segment.offset + segment.length - 1};
  const bucket::GetObject command{.key = key_, .range = range, .version = info_.get_version_id()};
  FHV_TRY_VALUE(co_return, object, co_await bucket_.execute(command, {}, Step::continuation, billing));
  const bucket::ObjectInfo& info = object.reply.info;
  if (info.blob != info_.blob || info.modified_unix_ms != info_.modified_unix_ms ||
      info.attributes.etag != info_.attributes.etag)
    co_return translate_outcome(bucket::Outcome::blob_expired, "");
  co_return std::move(object.data);
}

void ContentWriter::mark_published() {
  renewal_.cancel();
  blob_ = 0;
  if (shard_blob_) report_step("published");
}

void ContentWriter::discard_blob() {
  if (blob_ != 0) bucket_.get_gateway().reclaimer.discard_blob(bucket_.get_range(), {std::exchange(blob_, 0), key_});
}

Task<S3Result<bucket::BlobReply>> ContentWriter::request_blob(bucket::StageBlob stage) {
  bool needs_assignment =
      stage.size > bucket::kMaxRootOnlySize && has_range_shards(bucket_.get_volume()->get_configuration().properties);
  for (bucket::BlobReply assignment;; needs_assignment = true) {
    if (needs_assignment) {
      const bucket::AssignShard command{stage.may_overfill, stage.avoided_shards};
      FHV_TRY_VALUE(co_return, assigned, co_await bucket_.execute(command));
      stage.assigned = assigned.reply.shard_blob;
      stage.may_overfill = true;
      assignment = assigned.reply;
    }
    FHV_TRY_VALUE(co_return, staged, co_await bucket_.execute(stage));
    if (needs_assignment) {
      staged.reply.shard_size = assignment.shard_size;
      staged.reply.counts_snapshots = assignment.counts_snapshots;
    }
    if (!staged.reply.needs_assignment) co_return staged.reply;
  }
}

// No content has been consumed yet, so a data shard that is full or unavailable is replaced with another.
Task<S3Status> ContentWriter::stage_blob(bucket::StageBlob stage) {
  UnavailableShards& unavailable_shards = bucket_.get_gateway().unavailable_shards;
  for (int attempt_count = 1;; ++attempt_count) {
    const VolumeId root = bucket_.get_volume()->get_configuration().volume;
    FHV_TRY_VALUE(co_return, staged, co_await request_blob(unavailable_shards.avoid_shards(root, stage)));
    blob_ = staged.blob;
    shard_blob_ = staged.shard_blob;
    if (observe_reservation) observe_reservation(staged.reserved_version);
    if (!shard_blob_) co_return S3Status();
    report_step("staged");
    TaskScope opening_renewal;
    opening_renewal.spawn(renew_lease());
    const std::uint32_t shard = shard_blob_->shard;
    const std::optional<S3Result<Bytes>> answer = co_await open_shard_blob(bucket_, staged, stage.size);
    S3Result<Bytes> opened = answer.value_or(make_s3_error(kSlowDown, "Data shard {} does not answer.", shard));
    if (opened) {
      unavailable_shards.record_success(root, shard);
      report_step("opened");
      co_return S3Status();
    }
    discard_blob();
    if (attempt_count == kMaxStageCount) {
      // A restore makes the root forget which shards the snapshots fill, and it learns of one per attempt.
      if (!opened.error().has_kind(kInsufficientStorage) || std::exchange(stage.may_overfill, true))
        co_return std::unexpected(std::move(opened.error()));
      attempt_count = 0;
    }
    // A missing blob is no fault of the shard: it has freed a later one.
    if (!opened.error().has_kind(kInternalError)) stage.avoided_shards.push_back(shard);
    // A shard that is moving or failing over will have room again, so it is no reason to add one.
    stage.may_overfill |= answer && opened.error().has_kind(kSlowDown);
    if (!answer) unavailable_shards.record_timeout(root, shard);
  }
}

Task<S3Result<ContentDigests>> ContentWriter::write_content(ContentSource& source, bucket::StageBlob stage,
                                                            ChecksumAlgorithm algorithm) {
  if (stage.size > bucket::kMaxBlobSize) {
    co_return make_s3_error(kEntityTooLarge, "The content has {} bytes; one request can store at most {}.", stage.size,
                            bucket::kMaxBlobSize);
  }
  key_ = stage.key;
  stage.reserves_version = observe_reservation != nullptr;
  ContentHasher hasher(algorithm);
  const Configuration& root = bucket_.get_volume()->get_configuration();
  // A staged put waits for the first data shard, whereas any other would overfill the root meanwhile.
  const bool uses_data_shards = is_sharded(root.properties) || bucket_.get_gateway().grower.is_growing(root.volume);
  if (stage.upload == 0 && stage.size > kSmallChunkSize && stage.size <= bucket::kChunkSize) {
    stage.is_required = unstaged_slot_.emplace().reserve_chunk() < stage.size;
  }
  if (stage.is_required || stage.upload != 0 ||
      stage.size > (uses_data_shards ? bucket::kMaxRootOnlySize : bucket::kChunkSize)) {
    FHV_TRY(co_return, co_await stage_blob(std::move(stage)));
  }
  if (blob_ != 0) {
    unstaged_slot_.reset();
    FHV_TRY(co_return, co_await write_blob(source, hasher));
    co_return hasher.finish();
  }
  while (true) {
    FHV_TRY_VALUE(co_return, chunk, co_await source.read_chunk(bucket::kChunkSize));
    if (chunk.empty()) co_return hasher.finish();
    hasher.update(chunk.view());
    unstaged_.push_back(std::move(chunk));
  }
}

Task<S3Status> ContentWriter::write_blob(ContentSource& source, ContentHasher& hasher) {
  ChunkPipeline pipeline;
  renewal_.spawn(renew_lease());
  for (std::uint64_t offset = 0;;) {
    const std::size_t max_length = pipeline.reserve_chunk();
    if (max_length == 0) {
      FHV_TRY(co_return, co_await pipeline.take_result());
      continue;
    }
    FHV_TRY_VALUE(co_return, chunk, co_await source.read_chunk(max_length));
    if (chunk.empty()) break;
    pipeline.start_command(send_chunk(offset, chunk));
    offset += chunk.size();
    // Lets the chunk leave, and other requests run, before it is hashed.
    co_await sleep_for(0s);
    hasher.update(chunk.view());
  }
  while (!pipeline.is_empty()) {
    FHV_TRY(co_return, co_await pipeline.take_result());
  }
  if (shard_blob_) {
    report_step("written");
    FHV_TRY(co_return, co_await bucket_.execute_on_shard(shard_blob_->shard, bucket::SealShardBlob{shard_blob_->id}, {},
                                                         Step::continuation));
    report_step("sealed");
  }
  co_return S3Status();
}

Task<S3Result<Bytes>> ContentWriter::send_chunk(std::uint64_t offset, Bytes data) {
  if (!shard_blob_) {
    const bucket::WriteChunk command{blob_, offset, key_};
    FHV_TRY_VALUE(co_return, written, co_await bucket_.execute(command, data, Step::continuation));
    if (!written.reply.redirect) co_return Bytes();
    shard_blob_ = written.reply.redirect;
  }
  const bucket::AdmitChunk admission{blob_, data.size(), key_};
  FHV_TRY(co_return, co_await bucket_.execute(admission, {}, Step::continuation));
  report_step("admitted");
  co_return co_await bucket_.execute_on_shard(shard_blob_->shard, bucket::WriteShardChunk{shard_blob_->id, offset},
                                              std::move(data), Step::continuation);
}

Task<> ContentWriter::renew_lease() {
  while (true) {
    co_await sleep_for(std::chrono::milliseconds(bucket::kLeaseMs / 4));
    // If the lease ends, the next chunk or the publication fails.
    const bucket::RenewBlob renewal{.blob = blob_, .key = key_};
    static_cast<void>(co_await bucket_.execute(renewal, {}, Step::continuation));
  }
}

}  // namespace fhv::s3
