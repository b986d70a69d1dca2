// Decodes the input as a backup stream: as it is, and with valid checksums, which random mutations would not reach.
// What an import accepts of it is then stored and read.

#include <cstring>

#include "backup/stream.h"
#include "base/log.h"
#include "base/try.h"
#include "replication/owner_transaction.h"
#include "store/packed_changes.h"
#include "support/local_file_tree.h"
#include "volume/file/consistency.h"

namespace fhv::backup {
namespace {

// The layout of docs/internals/formats.md.
constexpr std::size_t kFirstRecordOffset = 16;
constexpr std::uint64_t kInitialChecksum = 1;
struct RecordPrefix {
  std::uint32_t type, payload_size;
  std::uint64_t offset, length, payload_checksum, checksum;
};

struct DecodedStream {
  StreamHeader header;
  std::vector<StreamExtent> extents;
  std::vector<BucketItem> items;
  bool operator==(const DecodedStream&) const = default;
};

std::uint64_t compute_checksum(std::string_view text) {
  const Bytes bytes = Bytes::copy_from(text);
  return compute_payload_checksum({&bytes, 1});
}

std::string recompute_checksums(std::string stream) {
  RecordPrefix prefix{};
  std::uint64_t previous_checksum = kInitialChecksum;
  for (std::size_t offset = kFirstRecordOffset; offset + sizeof prefix <= stream.size();
       offset += sizeof prefix + prefix.payload_size) {
    std::memcpy(&prefix, &stream[offset], sizeof prefix);
    prefix.payload_checksum =
        compute_checksum(std::string_view(stream).substr(offset + sizeof prefix, prefix.payload_size));
    prefix.checksum = previous_checksum;
    previous_checksum = prefix.checksum = compute_checksum({reinterpret_cast<const char*>(&prefix), sizeof prefix});
    std::memcpy(&stream[offset], &prefix, sizeof prefix);
  }
  return stream;
}

// An import relies on the order of the versions, and on the chunks of each adding up to its size.
Status decode_items(StreamDecoder& decoder, DecodedStream& stream) {
  std::optional<std::pair<std::string, std::uint64_t>> previous_position;
  for (std::uint64_t missing_bytes = 0;;) {
    FHV_TRY_VALUE(return, item, decoder.read_item());
    const auto* chunk = item ? std::get_if<Bytes>(&*item) : nullptr;
    FHV_CHECK((chunk != nullptr) == (missing_bytes != 0));
    if (!item) return {};
    stream.items.push_back(*item);
    if (chunk != nullptr) {
      FHV_CHECK(!chunk->empty() && chunk->size() <= std::min<std::uint64_t>(missing_bytes, bucket::kChunkSize));
      missing_bytes -= chunk->size();
      continue;
    }
    const auto& change = std::get<bucket::VersionChange>(*item);
    const std::pair position(change.version.key, ~change.version.get_ordinal());
    FHV_CHECK(previous_position < position && !position.first.empty() && !position.first.contains('\0'));
    previous_position = position;
    if (change.type == bucket::VersionChange::Type::store) {
      missing_bytes = change.version.size - change.data.size();
    } else {
      FHV_CHECK(stream.header.base && change.data.empty());
    }
  }
}

// An import writes each extent before it sees the next, so their bounds are checked even if the stream fails later.
Result<DecodedStream> decode_stream(std::string_view input) {
  StreamDecoder decoder([&](std::size_t length) -> Result<Bytes> {
    FHV_CHECK(length <= kMaxExtentDataSize);
    Bytes bytes = Bytes::copy_from(input.substr(0, length));
    input.remove_prefix(bytes.size());
    return bytes;
  });
  FHV_TRY_VALUE(return, header, decoder.read_header());
  DecodedStream stream{header};
  if (header.kind == VolumeKind::bucket) FHV_TRY(return, decode_items(decoder, stream));
  for (std::uint64_t previous_end = 0; header.kind != VolumeKind::bucket;) {
    FHV_TRY_VALUE(return, extent, decoder.read_extent());
    if (!extent) break;
    const bool is_tree = header.kind == VolumeKind::file;
    const StreamExtent previous = stream.extents.empty() ? StreamExtent{} : stream.extents.back();
    if (!extent->key.empty()) {
      FHV_CHECK(is_tree && previous.inode == 0 && previous.key < extent->key && !is_reserved_key(extent->key));
      FHV_CHECK(extent->key.size() <= kMaxKeySize && extent->data.size() <= kMaxValueSize);
      stream.extents.push_back(*extent);
      continue;
    }
    FHV_CHECK(is_tree == (extent->inode != 0) && previous.inode <= extent->inode);
    if (previous.inode != extent->inode) previous_end = 0;
    const std::uint64_t end = extent->offset + extent->length;
    FHV_CHECK(previous_end <= extent->offset && extent->offset < end &&
              end <= (is_tree ? kMaxObjectSize : header.size_bytes));
    FHV_CHECK(extent->data.empty() || extent->data.size() == extent->length);
    previous_end = end;
    stream.extents.push_back(*extent);
  }
  FHV_CHECK(input.empty());
  return stream;
}

std::string encode_stream(const DecodedStream& stream) {
  StreamEncoder encoder;
  ByteChain output;
  FHV_CHECK(encoder.append_header(output, stream.header).has_value());
  for (const BucketItem& item : stream.items) encoder.append_item(output, item);
  for (const StreamExtent& extent : stream.extents) encoder.append_extent(output, extent);
  encoder.append_end(output);
  return std::string(Bytes::concatenate(output).view());
}

void apply_operations(MemoryStore& store, VolumeId volume, std::vector<Operation> operations) {
  const Sequence sequence = store.get_copy(volume).applied + 1;
  store.append(volume, {sequence, std::move(operations)});
  store.apply(volume, sequence);
}

// Imports each version without its chunks, and reads its attributes.
void use_bucket(const DecodedStream& stream) {
  const ManualScheduler scheduler;
  const Configuration configuration{.volume = {1}, .generation = 1, .properties = {"bucket", VolumeKind::bucket}};
  const PendingKeys no_pending_keys;
  MemoryStore store;
  VolumeClock clock;
  for (const BucketItem& item : stream.items) {
    const auto* change = std::get_if<bucket::VersionChange>(&item);
    if (change == nullptr) continue;
    OwnerTransaction write(store, configuration, &no_pending_keys, kTiB, &clock);
    if (!execute_import_command(write, bucket::ImportVersions{{*change}}, {})) return;
    apply_operations(store, configuration.volume, write.take_operations());
    OwnerTransaction read(store, configuration, nullptr, kTiB, &clock);
    const bucket::Command command{std::nullopt, bucket::GetObject{.key = change->version.key, .includes_data = false}};
    FHV_CHECK(execute_bucket_command(read, encode(command), {}).has_value());
  }
}

Status validate_tree(const DecodedStream& stream) {
  file::TreeValidator validator(stream.header.id_bound, stream.header.base.has_value(), /*seed=*/1);
  for (const StreamExtent& extent : stream.extents) {
    if (!extent.key.empty()) {
      FHV_TRY(return, validator.check_record(extent.key, extent.data));
    } else if (!extent.data.empty()) {
      FHV_TRY(return, validator.check_written_range({extent.inode, extent.offset, extent.length}));
    }
  }
  return validator.check_references();
}

// Imports a full stream, and reads and extends the files with the lowest numbers. Each command may fail.
void use_tree(const DecodedStream& stream) {
  constexpr file::InodeNumber kLastUsedInode = 32;
  if (!validate_tree(stream) || stream.header.base) return;
  file::LocalFileTree tree;
  for (const StreamExtent& extent : stream.extents) {
    if (extent.data.empty()) continue;
    const Operation operation{.type = extent.key.empty() ? Operation::Type::write_extent : Operation::Type::put_key,
                              .key = extent.key,
                              .object = extent.inode,
                              .offset = extent.offset,
                              .data = extent.data};
    apply_operations(tree.store, file::LocalFileTree::kVolume, {operation});
  }
  for (file::InodeNumber inode = file::kRootInode; inode <= kLastUsedInode; ++inode) {
    std::ignore = tree.execute({}, file::Read{inode, 0, 64 * kKiB});
    std::ignore = tree.execute({}, file::Write{inode}, "appended");
  }
}

void check_stream(std::string_view input) {
  const Result<DecodedStream> stream = decode_stream(input);
  if (!stream) {
    FHV_CHECK(stream.error().code == ErrorCode::corrupt || stream.error().code == ErrorCode::unsupported);
    return;
  }
  const std::string encoded = encode_stream(*stream);
  FHV_CHECK(recompute_checksums(encoded) == encoded);  // Otherwise every mutation would stop at a checksum.
  const Result<DecodedStream> decoded_again = decode_stream(encoded);
  FHV_CHECK(decoded_again && *decoded_again == *stream);
  if (stream->header.kind == VolumeKind::bucket) use_bucket(*stream);
  if (stream->header.kind == VolumeKind::file) use_tree(*stream);
}

}  // namespace
}  // namespace fhv::backup

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(data, data + size);
  fhv::backup::check_stream(input);
  fhv::backup::check_stream(fhv::backup::recompute_checksums(input));
  return 0;
}
