#pragma once

#include <filesystem>
#include <memory>

#include "store/result.h"

namespace fhv::store {

// An open file or directory. Its methods block.
class File {
 public:
  // A missing file is reported as `not_found`.
  static Result<std::shared_ptr<File>> open(const std::filesystem::path& path, int flags);
  File(int descriptor, std::filesystem::path path) : descriptor_(descriptor), path_(std::move(path)) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  int get_descriptor() const { return descriptor_; }
  Status sync() const;
  // Returns the error "<operation> <path>: <strerror>".
  std::unexpected<Error> describe_failure(int error_number, std::string_view operation) const;

 private:
  int descriptor_;
  std::filesystem::path path_;
};

// Returns `buffer` with shared ownership of `file`, so that the descriptor stays open during asynchronous I/O.
Bytes attach_file(Bytes buffer, std::shared_ptr<File> file);

// Logs `error` and exits: after a failed write, neither the page cache nor a retry can be trusted (R14).
[[noreturn]] void terminate_process(const Error& error);

template <typename T>
T require_success(Result<T> result) {
  if (!result) terminate_process(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace fhv::store
