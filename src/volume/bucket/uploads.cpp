#include "ownership/shards.h"
#include "volume/bucket/versions.h"

namespace fhv::bucket {
namespace {

using State = BlobRecord::State;

// Bounds the size of a mutation that deletes kMaxDeleteCount objects.
constexpr std::size_t kMaxUpdatedUploadCount = 8;

// Queues `range` for reclamation under this mutation's own id, so a command can call it once.
void queue_reclamation(Bucket& bucket, State state, ExtentRange range) {
  BlobRecord blob{.state = state, .range = range};
  const bool is_root = !has_parent(bucket.get_transaction().get_properties());
  store_blob(bucket, is_root ? BlobId{bucket.get_transaction().get_sequence()} : make_local_id(bucket), blob,
             bucket.get_time_ms());
}

}  // namespace

Handled<BlobRecord> load_upload(Bucket& bucket, std::string_view key, BlobId upload) {
  auto blob = load_blob(bucket, upload, State::upload);
  if (!blob || blob->object_key != key) return std::unexpected(Outcome::no_such_upload);
  return std::move(*blob);
}

void preserve_copy_time(Bucket& bucket, std::string_view key) {
  const auto object = bucket.load<ObjectRecord>(make_key(Table::objects, key));
  // A deletion must work on a full node.
  if (!object || object->copied_unix_ms == 0 || bucket.get_transaction().get_free_bytes() == 0) return;
  const std::string prefix = make_key(Table::uploads, key) + '\0';
  for (KeyValue& stored : bucket.get_transaction().scan_keys(prefix, get_prefix_end(prefix), kMaxUpdatedUploadCount)) {
    auto upload = bucket.parse<UploadRecord>(stored.value);
    if (!upload) return;
    upload->copied_unix_ms = object->copied_unix_ms;
    bucket.store(std::move(stored.key), *upload);
  }
}

void abort_upload(Bucket& bucket, BlobId id, BlobRecord& upload) {
  bucket.delete_named_key(make_upload_key(std::exchange(upload.object_key, {}), id));
  release_blob(bucket, id, upload, State::part_index, bucket.get_time_ms());
}

Handled<BlobReply> handle_command(Bucket& bucket, CreateUpload& command) {
  if (auto valid = check_object_key(bucket, command.key); !valid) return std::unexpected(valid.error());
  if (auto valid = check_attributes(bucket, command.attributes); !valid) return std::unexpected(valid.error());
  const std::uint64_t charge = get_charge(0, command.key, command.attributes);
  if (auto fits = bucket.check_quota(charge); !fits) return std::unexpected(fits.error());
  const BlobId id = make_blob_id(bucket);
  BlobRecord upload{.state = State::upload, .range = {id}, .charged_bytes = charge, .object_key = command.key};
  bucket.get_state().used_bytes += upload.charged_bytes;
  store_leased_blob(bucket, id, upload, bucket.get_time_ms() + kUploadIdleMs);
  compare_clocks(bucket, command.sender_unix_ms);
  bucket.store(make_upload_key(command.key, id),
               UploadRecord{.attributes = std::move(command.attributes),
                            .created_unix_ms = bucket.get_unix_ms(),
                            .age_start_unix_ms = get_age_start_ms(bucket, bucket.get_unix_ms())});
  return BlobReply{id};
}

Handled<StoredReply> handle_command(Bucket& bucket, PutPart& command) {
  if (command.number == 0 || command.number > kMaxPartCount) {
    return bucket.reject("part number {} is not between 1 and {}", command.number, kMaxPartCount);
  }
  if (auto valid = check_attributes(bucket, {command.etag, {}, command.checksum}); !valid) {
    return std::unexpected(valid.error());
  }
  auto upload = load_upload(bucket, command.key, command.upload);
  if (!upload) return std::unexpected(upload.error());
  auto blob = load_blob(bucket, command.blob, State::staged);
  if (!blob) return std::unexpected(Outcome::blob_expired);
  if (blob->range.object != command.upload) {
    return bucket.reject("blob {} was not staged for upload {}", command.blob, command.upload);
  }

  const std::string part_key = make_key(Table::parts, command.upload, command.number);
  if (const auto replaced = bucket.load<PartRecord>(part_key)) {
    const auto [offset, length] = replaced->part.segment;
    upload->charged_bytes -= get_charge(length);
    bucket.release_quota(get_charge(length));
    queue_reclamation(bucket, State::dead, {command.upload, offset, length});
  }
  const std::uint64_t now_ms = bucket.get_time_ms();
  const std::uint64_t unix_ms = bucket.get_unix_ms();
  const Segment segment{blob->range.offset, blob->range.length};
  bucket.store(part_key, PartRecord{.part = {command.number, segment, unix_ms, command.etag, command.checksum}});
  unindex_blob(bucket, command.blob, *blob);
  erase_blob(bucket, command.blob, *blob);
  upload->charged_bytes += blob->charged_bytes;
  upload->revision += 1;
  // The expiry advances in steps of a minute, so that a busy upload does not leave one tombstone per part.
  const bool is_expiry_current = upload->expiry_ms + kLeaseMs > now_ms + kUploadIdleMs;
  store_leased_blob(bucket, command.upload, *upload, is_expiry_current ? upload->expiry_ms : now_ms + kUploadIdleMs);
  return StoredReply{unix_ms};
}

Handled<PartsReply> handle_command(Bucket& bucket, ListParts& command) {
  if (command.max_count > kMaxPageSize)
    return bucket.reject("max_count {} exceeds {}", command.max_count, kMaxPageSize);
  const auto upload = load_upload(bucket, command.key, command.upload);
  if (!upload) return std::unexpected(upload.error());
  PartsReply reply{.revision = upload->revision};
  if (auto record = bucket.load<UploadRecord>(make_upload_key(command.key, command.upload))) {
    reply.attributes = std::move(record->attributes);
  }
  if (command.max_count == 0) return reply;
  for (const KeyValue& stored : bucket.get_transaction().scan_keys(
           make_key(Table::parts, command.upload, std::uint64_t{command.after} + 1),
           get_prefix_end(make_key(Table::parts, command.upload)), command.max_count + 1)) {
    reply.is_truncated = reply.parts.size() == command.max_count;
    if (reply.is_truncated) break;
    if (auto record = bucket.parse<PartRecord>(stored.value)) reply.parts.push_back(std::move(record->part));
  }
  return reply;
}

Handled<StoredReply> handle_command(Bucket& bucket, CompleteUpload& command) {
  if (auto valid = check_attributes(bucket, command.attributes); !valid) return std::unexpected(valid.error());
  if (command.segments.empty() || command.segments.size() > kMaxPartCount) {
    return bucket.reject("part count {} is not between 1 and {}", command.segments.size(), kMaxPartCount);
  }
  auto upload = load_upload(bucket, command.key, command.upload);
  if (!upload) return std::unexpected(upload.error());
  if (upload->revision != command.revision) return std::unexpected(Outcome::upload_changed);
  std::uint64_t size = 0;
  for (const auto& [offset, length] : command.segments) {
    size += length;
    if (length > kMaxBlobSize || offset > upload->range.length || offset + length > upload->range.length ||
        size > upload->charged_bytes) {
      return bucket.reject("{} bytes at offset {} are not a part of upload {}", length, offset, command.upload);
    }
  }
  const auto replaced = find_replaced_object(bucket, command.key, command.condition);
  if (!replaced) return std::unexpected(replaced.error());

  const std::string upload_key = make_upload_key(std::exchange(upload->object_key, {}), command.upload);
  const auto record = bucket.load<UploadRecord>(upload_key);
  const std::uint64_t start_ms = record ? record->created_unix_ms : bucket.get_unix_ms();
  bucket.delete_named_key(upload_key);
  queue_reclamation(bucket, State::part_index, {command.upload});
  start_retention(bucket, command.attributes, command.sender_unix_ms);
  ObjectInfo info{.attributes = std::move(command.attributes),
                  .size = size,
                  .blob = command.upload,
                  .part_count = static_cast<std::uint32_t>(command.segments.size())};
  // A gateway can have cached an undone completion, which had the same blob and date. Other objects keep revision 0,
  // since a gateway of release 0.4 drops the field from Condition::if_unchanged.
  const bool may_be_repeated = upload->is_restored || bucket.get_transaction().get_loss_generation() != 0;
  if (may_be_repeated) info.revision = make_range_shard_id(bucket.get_transaction());
  bucket.store(make_key(Table::manifests, command.upload),
               ManifestRecord{.segments = std::move(command.segments), .part_digests = command.part_digests});
  const StoredReply reply = publish_object(bucket, command.key, {.info = std::move(info)}, *replaced, start_ms,
                                           record ? record->copied_unix_ms : 0);
  if (may_be_repeated) upload->completed_unix_ms = get_publication_time_ms(bucket);
  upload->set_version(command.key, reply.version);
  release_blob(bucket, command.upload, *upload, State::published, 0);
  return reply;
}

Handled<NoReply> handle_command(Bucket& bucket, AbortUpload& command) {
  auto upload = load_upload(bucket, command.key, command.upload);
  if (!upload) return std::unexpected(upload.error());
  abort_upload(bucket, command.upload, *upload);
  return {};
}

}  // namespace fhv::bucket
