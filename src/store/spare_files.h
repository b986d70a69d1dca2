#pragma once

#include <cstdint>
#include <filesystem>

namespace fhv::store {

// Empty files with allocated blocks, which become the files that a start creates. Once root has used the blocks that
// ext4 reserves for it, every freed block refills those, so the reserve file cannot help an unprivileged process.
// A rename needs no new block. The methods block, and treat a failure as the absence of a spare.
class SpareFiles {
 public:
  explicit SpareFiles(const std::filesystem::path& data_directory) : path_(data_directory / "spare-files") {}

  // Allocates the files for a store whose reserve has `reserve_size`, if the file system withholds blocks from this
  // process and has ample space. They never shrink.
  void allocate_files(std::uint64_t reserve_size) const;
  // True if the file system has less space than some spare.
  bool may_be_needed() const;
  // If the file system lacks `byte_count` bytes, renames the smallest spare that has them to `path`, and returns true.
  // Truncating that file would free them.
  bool replace_file(const std::filesystem::path& path, std::uint64_t byte_count) const;

 private:
  std::filesystem::path path_;
};

}  // namespace fhv::store
