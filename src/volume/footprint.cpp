#include "volume/footprint.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "ownership/shards.h"
#include "volume/bucket/records.h"
#include "volume/file/tree.h"

namespace fhv {
namespace {

WrittenRange make_key_range(std::string_view key) { return {std::hash<std::string_view>{}(key), 0, 1}; }

bool is_content_key(VolumeKind kind, std::string_view key) {
  if (kind == VolumeKind::block || key.empty()) return false;
  if (kind == VolumeKind::bucket) {
    const auto table = static_cast<bucket::Table>(key.front());
    return bucket::is_object_table(table) || table == bucket::Table::parts || table == bucket::Table::settings;
  }
  const auto type = static_cast<file::KeyType>(key.front());
  return type == file::KeyType::name || type == file::KeyType::content || type == file::KeyType::xattrs;
}

// Covers the whole of each inode that `operations` store or delete, except `directories`.
void add_changed_inodes(const std::vector<Operation>& operations, std::initializer_list<file::InodeNumber> directories,
                        Footprint& footprint) {
  for (const Operation& operation : operations) {
    file::InodeNumber inode = 0;
    if (operation.key.size() != 1 + sizeof inode || operation.key.front() != std::to_underlying(file::KeyType::inode))
      continue;
    std::memcpy(&inode, &operation.key[1], sizeof inode);
    inode = std::byteswap(inode);
    if (std::ranges::count(directories, inode) == 0) footprint.push_back({inode, 0, kMaxObjectSize});
  }
}

// The operations do not show these: a small file has no extents, a truncation punches only what exists, an unlinked
// file can be retained, and every command stores the inode. A change of a file's attributes, size or names covers the
// whole file.
void add_file_ranges(const Bytes& command, const std::vector<Operation>& operations, Footprint& footprint) {
  const Result<file::FileRequest> request = decode<file::FileRequest>(command);
  if (!request) return;
  if (const auto* change = std::get_if<file::SetAttributes>(&request->command)) {
    footprint.push_back({change->inode, 0, kMaxObjectSize});
  } else if (const auto* allocation = std::get_if<file::Allocate>(&request->command)) {
    footprint.push_back({allocation->inode, 0, kMaxObjectSize});
  } else if (const auto* creation = std::get_if<file::Create>(&request->command)) {
    if (creation->changes.size) add_changed_inodes(operations, {creation->entry.directory}, footprint);
  } else if (const auto* removal = std::get_if<file::Remove>(&request->command)) {
    add_changed_inodes(operations, {removal->entry.directory}, footprint);
  } else if (const auto* rename = std::get_if<file::Rename>(&request->command)) {
    add_changed_inodes(operations, {rename->source.directory, rename->target.directory}, footprint);
  } else if (const auto* write = std::get_if<file::Write>(&request->command)) {
    const std::string key = file::make_key(file::KeyType::content, write->inode);
    const auto inline_write = std::ranges::find(operations, key, &Operation::key);
    if (inline_write != operations.end()) footprint.push_back({write->inode, 0, inline_write->data.size() + 1});
  }
}

// A command that restates what is stored, such as the deletion of an absent object or setting, has no operation. An
// earlier write from a closed connection conflicts with it all the same, so the footprint covers what it names.
// The records of a slice would displace the recent writes, and compute_key_access covers them.
void adjust_bucket_footprint(const Bytes& command, Footprint& footprint) {
  const Result<bucket::Command> decoded = decode<bucket::Command>(command);
  if (!decoded) return;
  if (bucket::manages_ranges(*decoded)) footprint.clear();
  const auto add_name = [&](bucket::Table table, std::string_view name) {
    footprint.push_back(make_key_range(bucket::make_key(table, name)));
  };
  if (const auto* deletion = std::get_if<bucket::DeleteObjects>(&decoded->operation)) {
    for (const std::string& key : deletion->keys) add_name(bucket::Table::objects, key);
  } else if (const auto* update = std::get_if<bucket::UpdateObject>(&decoded->operation)) {
    add_name(bucket::Table::objects, update->key);
  } else if (const auto* change = std::get_if<bucket::PutSetting>(&decoded->operation)) {
    add_name(bucket::Table::settings, change->setting.name);
  }
}

void merge_ranges(Footprint& footprint) {
  std::ranges::sort(footprint);
  std::size_t count = 0;
  for (const WrittenRange& range : footprint) {
    if (count > 0 && footprint[count - 1].object == range.object && range.start <= footprint[count - 1].end) {
      footprint[count - 1].end = std::max(footprint[count - 1].end, range.end);
    } else {
      footprint[count++] = range;
    }
  }
  footprint.resize(count);
}

}  // namespace

Footprint compute_footprint(VolumeKind kind, const Bytes& command, const std::vector<Operation>& operations) {
  Footprint footprint;
  for (const Operation& operation : operations) {
    if (operation.type == Operation::Type::put_key || operation.type == Operation::Type::delete_key) {
      if (is_content_key(kind, operation.key)) footprint.push_back(make_key_range(operation.key));
    } else if (kind != VolumeKind::bucket) {  // A blob has one writer, and is reached only through a key.
      const std::uint64_t length = std::max<std::uint64_t>(operation.length, operation.data.size());
      footprint.push_back({operation.object, operation.offset, operation.offset + length});
    }
  }
  if (kind == VolumeKind::file && !operations.empty()) add_file_ranges(command, operations, footprint);
  if (kind == VolumeKind::bucket && !operations.empty()) adjust_bucket_footprint(command, footprint);
  merge_ranges(footprint);
  return footprint;
}

Footprint compute_granted_ranges(VolumeKind kind, const Bytes& command) {
  if (kind != VolumeKind::file) return {};
  const Result<file::FileRequest> request = decode<file::FileRequest>(command);
  const auto* acquisition = request ? std::get_if<file::AcquireCapability>(&request->command) : nullptr;
  if (acquisition == nullptr) return {};
  if (std::max(acquisition->request.required, acquisition->request.preferred) < file::Capability::read) return {};
  return {{acquisition->inode, 0, kMaxObjectSize}};
}

KeyAccess compute_key_access(const VolumeProperties& properties, const Bytes& command) {
  KeyAccess access;
  if (!is_split(properties)) return access;
  Result<bucket::Command> decoded = decode<bucket::Command>(command);
  if (!decoded) return access;
  const auto add_keys = [&]<typename Operation>(Operation& operation) {
    if constexpr (bucket::HasObjectKey<Operation>) access.written.push_back(std::move(operation.key));
    if constexpr (std::is_same_v<Operation, bucket::DeleteObjects>) access.written = std::move(operation.keys);
    if constexpr (std::is_same_v<Operation, bucket::AttachSlice>) access.arrived = std::move(operation.slice.bounds);
    if constexpr (std::is_same_v<Operation, bucket::SetBounds>) access.arrived = std::move(operation.bounds);
  };
  std::visit(add_keys, decoded->operation);
  return access;
}

bool has_overlap(const Footprint& footprint, const WrittenRange& range) {
  const auto next = std::ranges::partition_point(footprint, [&](const WrittenRange& candidate) {
    return std::pair(candidate.object, candidate.end) <= std::pair(range.object, range.start);
  });
  return next != footprint.end() && next->object == range.object && next->start < range.end;
}

}  // namespace fhv
