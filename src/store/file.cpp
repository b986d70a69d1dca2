#include "store/file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"

namespace fhv::store {

Result<std::shared_ptr<File>> File::open(const std::filesystem::path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor >= 0) return std::make_shared<File>(descriptor, path);
  if (errno == ENOENT) return make_error(ErrorCode::not_found, "{} does not exist", path.string());
  const int error_number = errno;
  return make_system_error(error_number, "open " + path.string());
}

File::~File() { ::close(descriptor_); }

Status File::sync() const {
  if (::fsync(descriptor_) != 0) return describe_failure(errno, "fsync");
  return {};
}

std::unexpected<Error> File::describe_failure(int error_number, std::string_view operation) const {
  return make_system_error(error_number, fmt::format("{} {}", operation, path_.string()));
}

Bytes attach_file(Bytes buffer, std::shared_ptr<File> file) {
  const auto owner = std::make_shared<std::pair<Bytes, std::shared_ptr<File>>>(std::move(buffer), std::move(file));
  return {owner, owner->first.mutable_data(), owner->first.size()};
}

void terminate_process(const Error& error) {
  log_message(LogLevel::error, "terminating after a storage failure: {}", error.message);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace fhv::store
