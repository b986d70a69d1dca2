#include "simulation/stream_files.h"

#include <sys/mman.h>
#include <unistd.h>

#include "backup/import.h"
#include "base/log.h"
#include "base/try.h"

namespace fhv::simulation {
namespace {

void ignore_progress(std::uint64_t /*offset*/, std::uint64_t /*size_bytes*/) {}

void rewind_file(const UniqueDescriptor& file) { FHV_CHECK(::lseek(file.get(), 0, SEEK_SET) == 0); }

void apply_extent(StreamContent& content, const backup::StreamExtent& extent) {
  if (!extent.key.empty()) {
    content.records.erase(extent.key);
    if (!extent.data.empty()) content.records.emplace(extent.key, extent.data);
    return;
  }
  std::vector<std::optional<char>>& bytes = content.files[extent.inode];
  if (!extent.data.empty()) bytes.resize(std::max(bytes.size(), extent.offset + extent.length));
  for (std::uint64_t index = 0; index < extent.length && extent.offset + index < bytes.size(); ++index)
    bytes[extent.offset + index] = extent.data.empty() ? std::nullopt : std::optional(extent.data.view()[index]);
  while (!bytes.empty() && !bytes.back()) bytes.pop_back();
  if (bytes.empty()) content.files.erase(extent.inode);
}

void apply_items(StreamContent& content, backup::StreamDecoder& decoder) {
  using Type = bucket::VersionChange::Type;
  std::pair<std::string, std::uint64_t> position;
  while (const std::optional<backup::BucketItem> item = decoder.read_item().value()) {
    const auto* change = std::get_if<bucket::VersionChange>(&*item);
    if (change == nullptr) {
      content.versions.at(position).chunks += std::get<Bytes>(*item).view();
      continue;
    }
    position = {change->version.key, change->version.get_ordinal()};
    if (change->type == Type::store) content.versions[position] = {*change};
    if (change->type == Type::update) content.versions[position].change.version = change->version;
    if (change->type == Type::removal) content.versions.erase(position);
  }
}

}  // namespace

UniqueDescriptor create_stream_file() {
  UniqueDescriptor file(::memfd_create("stream", MFD_CLOEXEC));
  FHV_CHECK(file);
  return file;
}

Task<Result<UniqueDescriptor>> export_file(Client& client, snapshot::SnapshotPath path, std::string base_name) {
  UniqueDescriptor file = create_stream_file();
  FHV_TRY(co_return, co_await backup::export_snapshot(client, path, base_name, file.get(), ignore_progress));
  co_return file;
}

Task<Status> import_file(Transport& transport, UniqueDescriptor file, std::string name) {
  rewind_file(file);
  backup::StreamInput input(file.get(), ignore_progress);
  const VolumeSpec spec{{.name = std::move(name)}};
  FHV_TRY(co_return, co_await backup::import_stream(transport, input, spec, {"operator"}));
  co_return Status();
}

void StreamContent::apply_stream(const UniqueDescriptor& file) {
  rewind_file(file);
  backup::BufferedReader reader(file.get());
  backup::StreamDecoder decoder([&](std::size_t length) { return reader.read_bytes(length); });
  if (decoder.read_header().value().kind == VolumeKind::bucket) return apply_items(*this, decoder);
  while (const std::optional<backup::StreamExtent> extent = decoder.read_extent().value()) apply_extent(*this, *extent);
}

}  // namespace fhv::simulation
