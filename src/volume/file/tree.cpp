#include "volume/file/tree.h"

#include <algorithm>
#include <bit>

#include "ownership/shards.h"
#include "volume/file/consistency.h"
#include "volume/file/loss_offset.h"

namespace fhv::file {
namespace {

constexpr Timestamp kMaxFileTimeLead = 1s / 1ns;

void append_number(std::string& key, std::uint64_t number) {
  const std::uint64_t big_endian = std::byteswap(number);
  key.append(reinterpret_cast<const char*>(&big_endian), sizeof big_endian);
}

// The root of an empty volume.
Inode make_initial_root(const VolumeProperties& properties) {
  const auto time = static_cast<Timestamp>(properties.created_unix_ms * 1'000'000);
  return {.attributes = {.inode = kRootInode,
                         .mode = kInitialRootMode,
                         .link_count = 2,
                         .access_time = time,
                         .modify_time = time,
                         .change_time = time},
          .parent = kRootInode,
          .are_mounts_counted = true};
}

AccessedFile* find_accessed_file(Tree& tree, InodeNumber inode) {
  for (AccessedFile& file : tree.accessed_files) {
    if (file.loaded.inode == inode) return &file;
  }
  return nullptr;
}

SessionId get_writer(const Caller& caller) { return caller.first_session != 0 ? caller.first_session : caller.session; }

Timestamp get_data_change_time(const Inode& inode) {
  return inode.data_change_time != 0 ? inode.data_change_time : inode.attributes.change_time;
}

}  // namespace

std::string make_key(KeyType type, std::uint64_t number) {
  std::string key(1, std::to_underlying(type));
  append_number(key, number);
  return key;
}

std::uint64_t parse_key_number(std::string_view key) {
  std::uint64_t big_endian = 0;
  if (key.size() == 1 + sizeof big_endian) std::memcpy(&big_endian, &key[1], sizeof big_endian);
  return std::byteswap(big_endian);
}

std::string make_name_key(const EntryName& entry) { return make_key(KeyType::name, entry.directory) + entry.name; }

std::string make_position_key(InodeNumber directory, std::uint64_t cookie) {
  std::string key = make_key(KeyType::position, directory);
  append_number(key, cookie);
  return key;
}

Tree::Tree(Transaction& transaction, Caller caller, const Bytes& payload)
    : transaction(transaction),
      caller(std::move(caller)),
      payload(payload),
      current_time(static_cast<Timestamp>(transaction.get_unix_nanoseconds())) {}

FileResult<Inode> Tree::load_inode(InodeNumber number) {
  std::optional<Inode> inode = load_record<Inode>(make_key(KeyType::inode, number));
  if (!inode && number == kRootInode) inode = make_initial_root(transaction.get_properties());
  if (!inode) return std::unexpected(ESTALE);
  if (!is_valid_inode(*inode, number)) return std::unexpected(EIO);
  if (!caller.export_address.empty() && !transaction.is_read_only()) {
    const Attributes& attributes = inode->attributes;
    loaded_attributes_.push_back({number, attributes.size, attributes.modify_time, attributes.change_time});
  }
  if (S_ISREG(inode->attributes.mode) && !transaction.is_read_only() && find_accessed_file(*this, number) == nullptr) {
    accessed_files.push_back({inode->attributes});
  }
  return *inode;
}

void Tree::store_inode(const Inode& inode) {
  const InodeNumber number = inode.attributes.inode;
  const auto loaded = std::ranges::find(loaded_attributes_, number, &PreviousAttributes::inode);
  if (loaded != loaded_attributes_.end()) previous_attributes.push_back(*loaded);
  if (inode.recount) overcounted_inode = number;
  if (AccessedFile* file = find_accessed_file(*this, number)) file->stored = inode.attributes;
  store_record(make_key(KeyType::inode, number), inode);
}

void Tree::free_inode(const Inode& inode) {
  const InodeNumber number = inode.attributes.inode;
  transaction.delete_key(make_key(KeyType::inode, number));
  if (!inode.is_inline) {
    transaction.punch_extent({number, 0, inode.attributes.size});
  } else if (inode.attributes.allocated_bytes > 0) {
    transaction.delete_key(make_key(KeyType::content, number));
  }
  if (inode.has_xattrs) transaction.delete_key(make_key(KeyType::xattrs, number));
  if (std::string key = make_key(KeyType::locks, number); transaction.get_value(key)) {
    transaction.delete_key(std::move(key));
  }
}

Sequence Tree::get_unique_sequence() {
  const std::string key = make_key(KeyType::loss_offset);
  const LossOffset stored = load_record<LossOffset>(key).value_or(LossOffset{});
  const LossOffset offset = stored.get_current(transaction);
  if (offset.own != 0 && offset != stored) store_record(key, offset);
  return offset.get_unique_sequence(transaction);
}

// NFS clients detect changes by this value, and the next owner's clock may be behind.
void Tree::update_change_time(Inode& inode) const {
  if (S_ISREG(inode.attributes.mode)) inode.data_change_time = get_data_change_time(inode);
  inode.attributes.change_time = std::max(current_time, inode.attributes.change_time + 1);
}

Timestamp Tree::get_foreign_change_time(const Inode& inode) const {
  return caller.session != 0 && get_writer(caller) == inode.last_writer ? inode.foreign_change_time
                                                                        : get_data_change_time(inode);
}

void Tree::update_modify_time(Inode& inode, bool is_writeback) {
  if (AccessedFile* file = find_accessed_file(*this, inode.attributes.inode)) {
    file->has_changed_data = true;
    file->is_writeback = is_writeback;
  }
  if (S_ISREG(inode.attributes.mode)) {
    inode.foreign_change_time = caller.session != 0 ? get_foreign_change_time(inode) : 0;
    inode.last_writer = get_writer(caller);
  }
  update_change_time(inode);
  inode.data_change_time = 0;
  inode.attributes.modify_time = get_file_time(inode);
}

// The change time is distinct for each change. After a fast clock it advances only by nanoseconds, which tools that
// compare seconds would not notice.
Timestamp Tree::get_file_time(const Inode& inode) const {
  const Timestamp change_time = inode.attributes.change_time;
  return change_time - current_time <= kMaxFileTimeLead ? change_time : current_time;
}

FileResult<void> Tree::check_quota(std::uint64_t byte_count) const {
  const std::uint64_t quota = transaction.get_properties().size_bytes;
  if (quota != 0 && byte_count != 0 && get_used_bytes() + byte_count > quota) {
    return std::unexpected(EDQUOT);
  }
  // The root holds at most this much of the data.
  if (const VolumeProperties& properties = transaction.get_properties(); !properties.is_kept_whole)
    byte_count = std::min(byte_count, 2 * get_shard_size(properties));
  if (byte_count > transaction.get_free_bytes()) return std::unexpected(ENOSPC);
  return {};
}

void Tree::report_format_error(const std::string& key, const Bytes& value) {
  const int version = value.empty() ? 0 : static_cast<std::uint8_t>(value.data()[0]);
  format_error = make_error(version == kFormatVersion ? ErrorCode::corrupt : ErrorCode::unsupported,
                            "cannot decode the file tree record '{}' with format version {}; this build reads {}",
                            key.front(), version, kFormatVersion)
                     .error();
}

}  // namespace fhv::file
