#include "io/file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "io/descriptor.h"

namespace fhv {
namespace {

std::unexpected<Error> make_file_error(std::string_view operation, const std::filesystem::path& path) {
  const int error = errno;
  return make_system_error(error, fmt::format("{} '{}'", operation, path.string()));
}

bool write_contents(int descriptor, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t count = ::write(descriptor, contents.data(), contents.size());
    if (count < 0) return false;
    contents.remove_prefix(count);
  }
  return true;
}

}  // namespace

Result<std::string> read_small_file(const std::filesystem::path& path, std::size_t max_size) {
  const UniqueDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_file_error("cannot read", path);
  std::string contents;
  std::array<char, 16 * kKiB> buffer;
  while (contents.size() <= max_size) {
    const ssize_t count = ::read(file.get(), buffer.data(), buffer.size());
    if (count < 0) return make_file_error("cannot read", path);
    if (count == 0) return contents;
    contents.append(buffer.data(), count);
  }
  return make_error(ErrorCode::invalid_argument, "'{}' exceeds the limit of {} bytes", path.string(), max_size);
}

Status write_file_atomically(const std::filesystem::path& path, std::string_view contents, mode_t mode,
                             ExistingFile existing_file) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const UniqueDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file) return make_file_error("cannot write", path);
  if (struct stat old{}; ::stat(path.c_str(), &old) == 0) std::ignore = ::fchown(file.get(), old.st_uid, old.st_gid);
  const auto publish = [&] {
    if (existing_file == ExistingFile::replace) return ::rename(temporary_path.c_str(), path.c_str()) == 0;
    return ::link(temporary_path.c_str(), path.c_str()) == 0 || errno == EEXIST;
  };
  Status status;
  if (::fchmod(file.get(), mode) != 0 || !write_contents(file.get(), contents) || ::fsync(file.get()) != 0 ||
      !publish()) {
    status = make_file_error("cannot write", path);
  }
  ::unlink(temporary_path.c_str());
  const std::filesystem::path directory_path = path.has_parent_path() ? path.parent_path() : ".";
  const UniqueDescriptor directory(::open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (status && (!directory || ::fsync(directory.get()) != 0)) return make_file_error("cannot sync", directory_path);
  return status;
}

}  // namespace fhv
