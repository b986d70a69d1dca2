#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "store/result.h"

namespace fhv::store {

// Returns a path that names the directory of the open `descriptor`, whatever is later mounted on it or renamed.
std::filesystem::path get_descriptor_path(int descriptor);
// For messages: replaces each result of get_descriptor_path in `text` with the directory's name.
std::string resolve_descriptor_paths(std::string text);

// An open file or directory. Its methods block.
class File {
 public:
  // A missing file is reported as `not_found`, a lack of descriptors or memory as `busy`, and DiskErrorKind::media as
  // `corrupt`, unless `flags` has O_CREAT.
  static Result<std::shared_ptr<File>> open(const std::filesystem::path& path, int flags);
  // The same for a file without which the store cannot continue. At the descriptor limit it uses a reserved descriptor.
  // If none is left, it fails with `io_error`: at once on an event loop, and otherwise after a minute of retries. It
  // retries such a `corrupt` after each of kReadRetryDelays.
  static Result<std::shared_ptr<File>> open_essential(const std::filesystem::path& path, int flags);
  File(int descriptor, std::filesystem::path path) : descriptor_(descriptor), path_(std::move(path)) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  int get_descriptor() const { return descriptor_; }
  // For messages only.
  std::filesystem::path get_path() const { return resolve_descriptor_paths(path_); }
  Result<std::uint64_t> get_size() const;
  // Fills `output` with one attempt, and with zeros beyond the end of the file. Returns the count of bytes before that
  // end. Only DiskErrorKind::media in the blocks of `output` fails with `corrupt`.
  Result<std::size_t> read_once(std::uint64_t offset, std::span<char> output) const;
  // The same, but retries a media error after each of kReadRetryDelays.
  Result<std::size_t> read_with_retries(std::uint64_t offset, std::span<char> output) const;
  Status write_data(std::uint64_t offset, std::string_view data) const;
  Status sync() const;
  // Returns the error "<operation> <path>: <strerror>".
  std::unexpected<Error> describe_failure(int error_number, std::string_view operation) const;

 private:
  int descriptor_;
  std::filesystem::path path_;
};

// Returns `buffer` with shared ownership of `file`, so that the descriptor stays open during asynchronous I/O.
Bytes attach_file(Bytes buffer, std::shared_ptr<File> file);

Status rename_file(const std::filesystem::path& source, const std::filesystem::path& target);
// Opens `path` for reading, with the additional `flags`, and syncs it.
Status sync_path(const std::filesystem::path& path, int flags = 0);

template <typename T>
bool is_corrupt(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::corrupt;
}

// Logs `error` and exits: after a failed write, neither the page cache nor a retry can be trusted (R14).
[[noreturn]] void terminate_process(const Error& error);

template <typename T>
T require_success(Result<T> result) {
  if (!result) terminate_process(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace fhv::store
