#pragma once

// The invariants of a tree's records. Commands keep them, but an import brings records that no command has written.

#include "volume/file/tree.h"

namespace fhv::file {

// Files up to this size are stored in a key, so that reading or moving one needs no disk read of its own.
inline constexpr std::uint64_t kMaxInlineSize = 4 * kKiB;

struct PositionRecord {
  std::string name;
  InodeNumber inode = 0;
  std::uint32_t type = 0;
  std::uint64_t cookie = 0;
};

struct Xattr {
  std::string name;
  std::string value;
};

// False if commands cannot safely use `inode`, which is stored as `number`.
bool is_valid_inode(const Inode& inode, InodeNumber number);
// False if a name of `file` in `directory` could close a cycle.
bool is_valid_child(const Inode& file, InodeNumber directory);

// Checks the content of a backup stream, in the stream's order. Each function fails with `corrupt`. Its memory use is
// 16 bytes for each file that is not inline, and for each inode of an increment.
class TreeValidator {
 public:
  // `id_bound` is as in get_id_bound. The stream's author must not know `seed`.
  TreeValidator(std::uint64_t id_bound, bool is_increment, std::uint64_t seed)
      : id_bound_(id_bound), is_increment_(is_increment), seed_(seed) {}

  // Precondition: is_backup_key(key). An empty `value` is a deletion.
  Status check_record(std::string_view key, const Bytes& value);
  Status check_written_range(const ExtentRange& range) const;
  // Checks that the records of a full stream agree with each other.
  Status check_references() const;

 private:
  bool add_inode(InodeNumber number, const Bytes& value);
  bool add_name(InodeNumber directory, std::string_view name, const Bytes& value);
  bool add_position(InodeNumber directory, std::string_view key, const Bytes& value);
  std::uint64_t hash_fields(std::initializer_list<std::uint64_t> fields, std::string_view text = {}) const;

  std::uint64_t id_bound_;
  bool is_increment_;
  std::uint64_t seed_;
  std::vector<std::pair<InodeNumber, std::uint64_t>> extent_ends_;  // Ascending.
  // Each compares two multisets: the hashes of one are added, and those of the other are subtracted.
  std::uint64_t content_balance_ = 0;   // Inline inodes, and their content.
  std::uint64_t link_balance_ = 0;      // Link counts, and positions.
  std::uint64_t entry_balance_ = 0;     // Entry counts, and names.
  std::uint64_t position_balance_ = 0;  // Names, and positions.
};

}  // namespace fhv::file
