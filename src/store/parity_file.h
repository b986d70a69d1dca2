#pragma once

// A parity file holds its data unchanged, followed by a checksum for each 4 KiB block and by XOR parity, from which a
// damaged block is restored. docs/internals/formats.md describes the bytes.

#include <atomic>
#include <mutex>
#include <set>
#include <vector>

#include "store/file.h"

namespace fhv::store {

// Computes what follows the data of a parity file.
class ParityEncoder {
 public:
  void add_data(std::string_view data);
  std::uint64_t get_data_size() const { return data_size_; }
  // Returns the bytes to append to the data. No call may follow.
  std::string finish_trailer();

 private:
  void add_block(const char* block);

  std::uint64_t data_size_ = 0;
  std::string partial_block_;
  std::vector<std::uint32_t> checksums_;
  std::string parity_;
};

// Reads a parity file, or a plain file of format 1. Its methods block, and are thread-safe.
class ParityFile {
 public:
  static Result<std::unique_ptr<ParityFile>> open(const std::filesystem::path& path);
  explicit ParityFile(std::shared_ptr<File> file) : file_(std::move(file)) {}

  const File& get_file() const { return *file_; }
  std::uint64_t get_data_size() const { return data_size_; }
  bool has_parity() const { return !checksums_.empty(); }
  // Returns the count of bytes before the end of the data. Rewrites each damaged block that it restores, and fails with
  // `corrupt` if it cannot restore one.
  Result<std::size_t> read_data(std::uint64_t offset, std::span<char> output) const;
  // The same, but fails with `busy` unless the kernel's page cache holds the data intact. On a file system that cannot
  // tell, such as tmpfs, it is equal to read_data.
  Result<std::size_t> read_cached_data(std::uint64_t offset, std::span<char> output) const;

 private:
  Result<std::size_t> read_blocks(std::uint64_t offset, std::span<char> output, bool may_wait) const;
  Result<std::size_t> read_without_waiting(std::uint64_t offset, std::span<char> output) const;
  Status load_checksums(std::uint64_t block_count);
  bool is_intact(std::uint64_t index, std::span<const char> block) const;
  Status recover_block(std::uint64_t index, std::span<char> block) const;
  Status reconstruct_block(std::uint64_t index, std::span<char> block) const;
  void rewrite_range(std::uint64_t offset, std::string_view data) const;

  std::shared_ptr<File> file_;
  std::uint64_t data_size_ = 0;
  std::vector<std::uint32_t> checksums_;
  mutable std::atomic<bool> has_nonblocking_reads_ = true;
  mutable std::mutex mutex_;
  mutable std::set<std::uint64_t> retried_blocks_;  // Unrecoverable. A further read of one fails without the delays.
};

// Atomically replaces a plain file by a parity file with the same data. The caller syncs the directory.
Status add_parity(const std::filesystem::path& path);

}  // namespace fhv::store
