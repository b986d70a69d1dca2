#include "backup/stream.h"

#include <bit>
#include <charconv>
#include <cstring>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/codec.h"
#include "base/json_input.h"
#include "base/try.h"
#include "ownership/configuration.h"
#include "store/packed_changes.h"
#include "volume/file/snapshot_support.h"

namespace fhv::backup {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kMagicSize = 8;
// Leaves room for the ids that an imported tree issues.
constexpr std::uint64_t kMaxIdBound = 1ULL << 63;
constexpr std::uint64_t kVersion = 1;
constexpr std::size_t kMaxHeaderSize = 64 * kKiB;

enum class RecordType : std::uint32_t {
  header = 1,
  data,
  hole,
  end,
  tree_record,
  file,
  bucket_settings,
  version,
  chunk
};

std::string_view get_magic(VolumeKind kind) {
  if (kind == VolumeKind::bucket) return "fhv-bckt";
  return kind == VolumeKind::file ? "fhv-tree" : "fhv-disk";
}

// Precedes the payload of a record.
struct RecordPrefix {
  RecordType type = RecordType::end;
  std::uint32_t payload_size = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::uint64_t payload_checksum = 0;
  std::uint64_t checksum = 0;
};
static_assert(sizeof(RecordPrefix) == 40);

template <typename T>
Bytes copy_object(const T& object) {
  return Bytes::copy_from({reinterpret_cast<const char*>(&object), sizeof object});
}

template <typename T>
T load_object(const Bytes& bytes) {
  T object;
  std::memcpy(&object, bytes.data(), sizeof object);
  return object;
}

std::uint64_t hash_bytes(const Bytes& bytes) { return compute_payload_checksum({&bytes, 1}); }

std::uint64_t compute_record_checksum(RecordPrefix prefix, std::uint64_t previous_checksum) {
  prefix.checksum = previous_checksum;
  return hash_bytes(copy_object(prefix));
}

// Returns the record's checksum.
std::uint64_t append_record(ByteChain& output, RecordPrefix prefix, Bytes payload, std::uint64_t previous_checksum) {
  prefix.payload_size = static_cast<std::uint32_t>(payload.size());
  prefix.payload_checksum = hash_bytes(payload);
  prefix.checksum = compute_record_checksum(prefix, previous_checksum);
  output.push_back(copy_object(prefix));
  if (!payload.empty()) output.push_back(std::move(payload));
  return prefix.checksum;
}

nlohmann::json format_label(const SnapshotLabel& label) {
  return {{"name", label.name}, {"id", fmt::format("{:016x}", label.id)}};
}

std::optional<SnapshotLabel> parse_label(const nlohmann::json& object) {
  if (!object.is_object()) return std::nullopt;
  const nlohmann::json name = object.value("name", nlohmann::json()), id = object.value("id", nlohmann::json());
  if (!name.is_string() || !id.is_string()) return std::nullopt;
  SnapshotLabel label{name.get<std::string>()};
  const auto& digits = id.get_ref<const std::string&>();
  const char* end = digits.data() + digits.size();
  if (std::from_chars(digits.data(), end, label.id, 16).ptr != end || label.id == 0) return std::nullopt;
  return label;
}

Result<StreamHeader> parse_header(std::string_view text, VolumeKind kind) {
  const auto error = make_error(ErrorCode::corrupt, "the stream has the malformed header {:?}", text.substr(0, 400));
  nlohmann::json object = parse_json_object<nlohmann::json>("", text).value_or(nullptr);
  if (!object.is_object()) return error;
  object.emplace("tenant", "");
  object.emplace("is_kept_whole", false);
  for (const char* key : {"iops_limit", "bandwidth_limit"}) object.emplace(key, 0U);
  if (kind != VolumeKind::file) object["id_bound"] = 0U;
  if (kind != VolumeKind::bucket) object["large_object_bytes"] = 0U;
  if (!object["volume"].is_string() || !object["tenant"].is_string() || !object["is_kept_whole"].is_boolean())
    return error;
  for (const char* key :
       {"size", "shard_size", "created_unix_ms", "iops_limit", "bandwidth_limit", "id_bound", "large_object_bytes"}) {
    if (!object[key].is_number_unsigned()) return error;
  }
  const std::optional<SnapshotLabel> snapshot = parse_label(object["snapshot"]), base = parse_label(object["base"]);
  if (!snapshot || (!base && !object["base"].is_null())) return error;
  StreamHeader header{.volume_name = object["volume"].get<std::string>(),
                      .snapshot = *snapshot,
                      .base = base,
                      .size_bytes = object["size"].get<std::uint64_t>(),
                      .shard_size = object["shard_size"].get<std::uint64_t>(),
                      .created_unix_ms = object["created_unix_ms"].get<std::uint64_t>(),
                      .tenant = object["tenant"].get<std::string>(),
                      .iops_limit = object["iops_limit"].get<std::uint64_t>(),
                      .bandwidth_limit = object["bandwidth_limit"].get<std::uint64_t>(),
                      .kind = kind,
                      .id_bound = object["id_bound"].get<std::uint64_t>(),
                      .large_object_bytes = object["large_object_bytes"].get<std::uint64_t>(),
                      .is_kept_whole = object["is_kept_whole"].get<bool>()};
  if (header.id_bound > kMaxIdBound) return error;
  if (!validate_properties({.name = header.volume_name, .kind = kind, .size_bytes = header.size_bytes})) return error;
  return header;
}

}  // namespace

std::size_t get_item_size(const BucketItem& item) {
  const auto* change = std::get_if<bucket::VersionChange>(&item);
  return change != nullptr ? change->version.key.size() + change->data.size() : std::get<Bytes>(item).size();
}

Status StreamEncoder::append_header(ByteChain& output, const StreamHeader& header) {
  nlohmann::json object = {{"volume", header.volume_name},
                           {"snapshot", format_label(header.snapshot)},
                           {"base", header.base ? format_label(*header.base) : nlohmann::json()},
                           {"size", header.size_bytes},
                           {"shard_size", header.shard_size},
                           {"created_unix_ms", header.created_unix_ms},
                           {"tenant", header.tenant},
                           {"iops_limit", header.iops_limit},
                           {"bandwidth_limit", header.bandwidth_limit}};
  if (header.is_kept_whole) object["is_kept_whole"] = true;
  if (header.kind == VolumeKind::file) object["id_bound"] = header.id_bound;
  if (header.kind == VolumeKind::bucket) object["large_object_bytes"] = header.large_object_bytes;
  // Version 0.4 accepted a tenant that is not UTF-8.
  const std::string text = object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  output.insert(output.end(), {Bytes::copy_from(get_magic(header.kind)), copy_object(kVersion)});
  checksum_ = append_record(output, {RecordType::header}, Bytes::copy_from(text), kVersion);
  if (header.kind != VolumeKind::bucket) return {};
  Bytes settings = encode(header.bucket_settings);
  if (settings.size() > kMaxExtentDataSize) {
    return make_error(ErrorCode::invalid_argument,
                      "the settings and the {} keys of bucket '{}' take {} bytes; the limit is {}",
                      header.bucket_settings.keys.size(), header.volume_name, settings.size(), kMaxExtentDataSize);
  }
  checksum_ = append_record(output, {RecordType::bucket_settings}, std::move(settings), checksum_);
  return {};
}

void StreamEncoder::append_extent(ByteChain& output, StreamExtent extent) {
  if (!extent.key.empty()) {
    const RecordPrefix prefix{.type = RecordType::tree_record, .offset = extent.key.size()};
    checksum_ = append_record(output, prefix, Bytes::copy_from(extent.key.append(extent.data.view())), checksum_);
    return;
  }
  if (std::exchange(inode_, extent.inode) != extent.inode)
    checksum_ = append_record(output, {.type = RecordType::file, .offset = inode_}, {}, checksum_);
  const RecordPrefix prefix{.type = extent.data.empty() ? RecordType::hole : RecordType::data,
                            .offset = extent.offset,
                            .length = extent.length};
  checksum_ = append_record(output, prefix, std::move(extent.data), checksum_);
}

void StreamEncoder::append_item(ByteChain& output, const BucketItem& item) {
  if (const auto* change = std::get_if<bucket::VersionChange>(&item)) {
    checksum_ = append_record(output, {RecordType::version}, encode(*change), checksum_);
  } else {
    checksum_ = append_record(output, {RecordType::chunk}, std::get<Bytes>(item), checksum_);
  }
}

void StreamEncoder::append_end(ByteChain& output) { append_record(output, {RecordType::end}, {}, checksum_); }

struct StreamDecoder::Record {
  RecordPrefix prefix;
  Bytes payload;
};

Result<StreamHeader> StreamDecoder::read_header() {
  FHV_TRY_VALUE(return, magic, read_exactly(kMagicSize));
  constexpr VolumeKind kKinds[] = {VolumeKind::block, VolumeKind::file, VolumeKind::bucket};
  const VolumeKind* kind = std::ranges::find(kKinds, magic.view(), get_magic);
  if (kind == std::end(kKinds)) {
    return make_error(ErrorCode::corrupt, "the input starts with {:?}, so it is not from `fhv snapshot export`",
                      magic.view());
  }
  FHV_TRY_VALUE(return, version, read_exactly(sizeof kVersion));
  checksum_ = load_object<std::uint64_t>(version);
  if (checksum_ != kVersion) {
    return make_error(ErrorCode::unsupported, "the stream has version {}, but this release reads only version {}",
                      checksum_, kVersion);
  }
  FHV_TRY_VALUE(return, record, read_record());
  if (record.prefix.type != RecordType::header || record.payload.size() > kMaxHeaderSize)
    return make_error(ErrorCode::corrupt, "the stream starts with no header of at most {} bytes", kMaxHeaderSize);
  Result<StreamHeader> header = parse_header(record.payload.view(), *kind);
  if (!header) return header;
  is_tree_ = *kind == VolumeKind::file;
  // A tree has no range before its first `file` record.
  size_bytes_ = is_tree_ ? 0 : header->size_bytes;
  is_increment_ = header->base.has_value();
  if (*kind != VolumeKind::bucket) return header;
  FHV_TRY_VALUE(return, second_record, read_record());
  Result<bucket::ImportSettings> settings = decode<bucket::ImportSettings>(second_record.payload);
  if (second_record.prefix.type != RecordType::bucket_settings || !settings)
    return make_error(ErrorCode::corrupt, "the header of the stream is not followed by the bucket's settings");
  if (const Status valid = bucket::validate_settings(*settings); !valid)
    return make_error(ErrorCode::corrupt, "in the stream, {}", valid.error().message);
  header->bucket_settings = std::move(*settings);
  return header;
}

Result<std::optional<StreamExtent>> StreamDecoder::read_extent() {
  const std::uint64_t start = position_;
  FHV_TRY_VALUE(return, record, read_record());
  const RecordPrefix& prefix = record.prefix;
  if (is_tree_ && prefix.type == RecordType::tree_record) return parse_tree_record(record, start);
  if (is_tree_ && prefix.type == RecordType::file && prefix.offset > inode_) {
    inode_ = prefix.offset;
    extent_end_ = 0;
    size_bytes_ = kMaxObjectSize;
    FHV_TRY_VALUE(return, first_range, read_record());
    record = std::move(first_range);
  }
  if (prefix.type == RecordType::end) {
    FHV_TRY(return, check_input_end());
    return std::nullopt;
  }
  const bool is_data = prefix.type == RecordType::data && prefix.payload_size == prefix.length;
  const bool is_hole = prefix.type == RecordType::hole && prefix.payload_size == 0;
  if ((!is_data && !is_hole) || prefix.length == 0 || prefix.offset < extent_end_ || prefix.offset > size_bytes_ ||
      prefix.length > size_bytes_ - prefix.offset) {
    return make_error(ErrorCode::corrupt,
                      "the record at byte {} of the stream, with type {}, offset {} and length {}, is no extent "
                      "between offsets {} and {}",
                      start, std::to_underlying(prefix.type), prefix.offset, prefix.length, extent_end_, size_bytes_);
  }
  extent_end_ = prefix.offset + prefix.length;
  return StreamExtent{prefix.offset, prefix.length, std::move(record.payload), inode_};
}

Result<StreamExtent> StreamDecoder::parse_tree_record(const Record& record, std::uint64_t start) {
  const std::string_view key = record.payload.view().substr(0, record.prefix.offset);
  const std::size_t value_size = record.payload.size() - key.size();
  if (key.size() != record.prefix.offset || key.size() > kMaxKeySize || !file::is_backup_key(key) || key <= last_key_ ||
      inode_ != 0 || value_size > kMaxValueSize || (value_size == 0 && !is_increment_)) {
    return make_error(ErrorCode::corrupt, "the file tree record at byte {} of the stream is malformed or out of order",
                      start);
  }
  last_key_ = key;
  return StreamExtent{.data = record.payload.slice(key.size()), .key = last_key_};
}

Result<std::optional<BucketItem>> StreamDecoder::read_item() {
  const std::uint64_t start = position_;
  FHV_TRY_VALUE(return, record, read_record());
  if (!unread_part_sizes_.empty()) {
    const auto size = std::min<std::uint64_t>(unread_part_sizes_.back(), bucket::kChunkSize);
    if (record.prefix.type != RecordType::chunk || record.payload.size() != size) {
      return make_error(ErrorCode::corrupt,
                        "the record at byte {} of the stream is no chunk of {} bytes of object {:?}", start, size,
                        last_key_);
    }
    unread_part_sizes_.back() -= size;
    if (unread_part_sizes_.back() == 0) unread_part_sizes_.pop_back();
    return std::move(record.payload);
  }
  if (record.prefix.type == RecordType::end) {
    FHV_TRY(return, check_input_end());
    return std::nullopt;
  }
  Result<bucket::VersionChange> change = decode<bucket::VersionChange>(record.payload);
  if (record.prefix.type != RecordType::version || !change)
    return make_error(ErrorCode::corrupt, "the record at byte {} of the stream is no version of an object", start);
  if (const Status valid = bucket::validate_change(*change); !valid)
    return make_error(ErrorCode::corrupt, "at byte {} of the stream, {}", start, valid.error().message);
  FHV_TRY(return, check_order(*change, start));
  if (change->has_chunks()) {
    for (const bucket::Segment& part : bucket::compute_blob_layout(*change) | std::views::reverse) {
      if (part.length != 0) unread_part_sizes_.push_back(part.length);
    }
  }
  return std::move(*change);
}

// Of the versions that a key keeps, only the newest can be current, and only one can be the null version.
Status StreamDecoder::check_order(const bucket::VersionChange& change, std::uint64_t start) {
  const bucket::ObjectVersion& version = change.version;
  const bool is_kept = change.type != bucket::VersionChange::Type::removal;
  const bool is_null = is_kept && version.id.value_or(bucket::VersionId()).is_null();
  const bool is_ordered =
      version.key > last_key_ || (version.key == last_key_ && version.get_ordinal() < key_history_.last_ordinal &&
                                  !(is_kept && version.noncurrent_unix_ms == 0 && key_history_.has_version) &&
                                  !(is_null && key_history_.has_null_version));
  if (!is_ordered || (!is_increment_ && change.type != bucket::VersionChange::Type::store)) {
    return make_error(ErrorCode::corrupt, "the version of object {:?} at byte {} of the stream is out of order",
                      version.key, start);
  }
  if (version.key != last_key_) key_history_ = {};
  last_key_ = version.key;
  key_history_ = {version.get_ordinal(), key_history_.has_version || is_kept, key_history_.has_null_version || is_null};
  return {};
}

Status StreamDecoder::check_input_end() {
  FHV_TRY_VALUE(return, rest, read_input_(1));
  if (rest.empty()) return {};
  return make_error(ErrorCode::corrupt, "the input continues after the end of the stream, at byte {}", position_);
}

Result<StreamDecoder::Record> StreamDecoder::read_record() {
  const std::uint64_t start = position_;
  FHV_TRY_VALUE(return, bytes, read_exactly(sizeof(RecordPrefix)));
  const auto prefix = load_object<RecordPrefix>(bytes);
  if (prefix.checksum != compute_record_checksum(prefix, checksum_) || prefix.payload_size > kMaxExtentDataSize)
    return make_error(ErrorCode::corrupt, "the record at byte {} of the stream is corrupt or out of order", start);
  checksum_ = prefix.checksum;
  FHV_TRY_VALUE(return, payload, read_exactly(prefix.payload_size));
  if (hash_bytes(payload) != prefix.payload_checksum)
    return make_error(ErrorCode::corrupt, "the data of the record at byte {} of the stream is corrupt", start);
  return Record{prefix, std::move(payload)};
}

Result<Bytes> StreamDecoder::read_exactly(std::size_t length) {
  FHV_TRY_VALUE(return, bytes, read_input_(length));
  position_ += bytes.size();
  if (bytes.size() < length) return make_error(ErrorCode::corrupt, "the stream is truncated after {} bytes", position_);
  return bytes;
}

}  // namespace fhv::backup
