#include "volume/file/consistency.h"

#include <algorithm>

namespace fhv::file {
namespace {

constexpr std::size_t kNumberKeySize = 1 + sizeof(InodeNumber);
// Leaves room for the increments of change times and cookies.
constexpr std::int64_t kMaxCounterValue = std::numeric_limits<std::int64_t>::max() - (1LL << 48);

struct OrphanPrefix {
  InodeNumber inode = 0;
};

template <typename Record>
std::optional<Record> decode_record(const Bytes& value) {
  if (value.view().front() != kFormatVersion) return std::nullopt;
  Result<Record> record = decode<Record>(value.view().substr(1));
  return record ? std::optional(std::move(*record)) : std::nullopt;
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && !name.contains('/') && !name.contains('\0') && name != "." &&
         name != "..";
}

// The finalizer of SplitMix64.
std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

bool is_valid_inode(const Inode& inode, InodeNumber number) {
  const Attributes& file = inode.attributes;
  if (file.inode != number || file.size > kMaxFileSize || file.change_time > kMaxCounterValue ||
      (number == kRootInode && (!S_ISDIR(file.mode) || inode.parent != kRootInode)) ||
      (inode.recount && std::max(inode.recount->start, inode.recount->end) > kMaxFileSize))
    return false;
  if (S_ISREG(file.mode)) return !inode.is_inline || std::max(file.size, file.allocated_bytes) <= kMaxInlineSize;
  if (!inode.is_inline) return false;
  if (S_ISDIR(file.mode)) return inode.next_cookie >= kFirstEntryCookie && inode.next_cookie <= kMaxCounterValue;
  if (S_ISLNK(file.mode)) return file.size <= kMaxLinkTargetLength;
  return S_ISCHR(file.mode) || S_ISBLK(file.mode) || S_ISFIFO(file.mode) || S_ISSOCK(file.mode);
}

// A directory has one parent, so a path from the root cannot reach it twice.
bool is_valid_child(const Inode& file, InodeNumber directory) {
  return !S_ISDIR(file.attributes.mode) || (file.parent == directory && file.attributes.inode != kRootInode);
}

Status TreeValidator::check_record(std::string_view key, const Bytes& value) {
  const auto type = static_cast<KeyType>(key.front());
  const InodeNumber number = parse_key_number(key.substr(0, kNumberKeySize));
  if (number > id_bound_) {
    return make_error(ErrorCode::corrupt, "the stream has inode {}, above its id_bound of {}", number, id_bound_);
  }
  bool is_valid = number != 0 && (key.size() > kNumberKeySize) == (type == KeyType::name || type == KeyType::position);
  if (is_valid && value.empty()) {
    if (type == KeyType::inode) extent_ends_.emplace_back(number, 0);
  } else if (is_valid && type == KeyType::inode) {
    is_valid = add_inode(number, value);
  } else if (is_valid && type == KeyType::name) {
    is_valid = add_name(number, key.substr(kNumberKeySize), value);
  } else if (is_valid && type == KeyType::position) {
    is_valid = add_position(number, key, value);
  } else if (is_valid && type == KeyType::content) {
    content_balance_ -= hash_fields({number, value.size()});
    is_valid = value.size() <= kMaxInlineSize;
  } else if (is_valid && type == KeyType::orphan) {
    is_valid = number != kRootInode && decode_record<OrphanPrefix>(value).value_or(OrphanPrefix{}).inode == number;
  } else if (is_valid) {
    is_valid = decode_record<std::vector<Xattr>>(value).has_value();
  }
  if (is_valid) return {};
  return make_error(ErrorCode::corrupt, "the stream has an invalid record of type '{}' for inode {}", key.front(),
                    number);
}

bool TreeValidator::add_inode(InodeNumber number, const Bytes& value) {
  const std::optional<Inode> inode = decode_record<Inode>(value);
  if (!inode || !is_valid_inode(*inode, number)) return false;
  const Attributes& file = inode->attributes;
  if (is_increment_ || !inode->is_inline) extent_ends_.emplace_back(number, inode->is_inline ? 0 : file.size);
  if (inode->is_inline && file.allocated_bytes != 0) content_balance_ += hash_fields({number, file.allocated_bytes});
  if (!S_ISDIR(file.mode)) {
    link_balance_ += file.link_count * hash_fields({number, file.mode & S_IFMT, 0});
    return true;
  }
  if (number != kRootInode) link_balance_ += hash_fields({number, S_IFDIR, inode->parent});
  entry_balance_ += inode->entry_count * hash_fields({number});
  return true;
}

bool TreeValidator::add_name(InodeNumber directory, std::string_view name, const Bytes& value) {
  const std::optional<NameRecord> record = decode_record<NameRecord>(value);
  if (!record || !is_valid_name(name) || record->inode <= kRootInode || record->inode > id_bound_) return false;
  entry_balance_ -= hash_fields({directory});
  position_balance_ += hash_fields({directory, record->inode, record->cookie}, name);
  return true;
}

bool TreeValidator::add_position(InodeNumber directory, std::string_view key, const Bytes& value) {
  const std::optional<PositionRecord> record = decode_record<PositionRecord>(value);
  if (!record || !is_valid_name(record->name) || record->cookie < kFirstEntryCookie ||
      key != make_position_key(directory, record->cookie))
    return false;
  link_balance_ -= hash_fields({record->inode, record->type, record->type == S_IFDIR ? directory : 0});
  position_balance_ -= hash_fields({directory, record->inode, record->cookie}, record->name);
  return true;
}

Status TreeValidator::check_written_range(const ExtentRange& range) const {
  const auto found = std::ranges::lower_bound(extent_ends_, std::pair(range.object, std::uint64_t{0}));
  const bool is_listed = found != extent_ends_.end() && found->first == range.object;
  // An increment lacks the inodes that have not been stored since its base.
  if (is_listed ? range.offset + range.length <= found->second : is_increment_ && range.object <= id_bound_) return {};
  return make_error(ErrorCode::corrupt, "the stream has {} bytes at offset {} of inode {}, beyond the end of its data",
                    range.length, range.offset, range.object);
}

Status TreeValidator::check_references() const {
  if (is_increment_ || (content_balance_ | link_balance_ | entry_balance_ | position_balance_) == 0) return {};
  return make_error(ErrorCode::corrupt, "the records of the stream form no tree: its inodes disagree with its {}",
                    content_balance_ != 0 ? "inline data" : "directory entries");
}

std::uint64_t TreeValidator::hash_fields(std::initializer_list<std::uint64_t> fields, std::string_view text) const {
  std::uint64_t hash = seed_;
  for (const std::uint64_t field : fields) hash = mix_bits(hash + field);
  for (const char character : text) hash = mix_bits(hash + static_cast<unsigned char>(character));
  return hash;
}

}  // namespace fhv::file
