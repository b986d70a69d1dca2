#include "gateway/nbd/export_binding.h"

#define XXH_INLINE_ALL
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <atomic>
#include <sstream>

#include "base/log.h"
#include "gateway/nbd/resend_journal.h"
#include "io/timeouts.h"

namespace fhv::nbd {
namespace {

void remove_exited_processes(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    std::istringstream name(entry->path().filename().string());
    LocalProcess process;
    char separator = 0;
    name >> process.pid >> separator >> process.start_ticks;
    if (name && process.pid != 0 && has_exited(process)) ::unlink(entry->path().c_str());
  }
}

// Returns an empty path if the directory cannot be created, or if another user could change it.
std::filesystem::path prepare_address_directory() {
  std::error_code error;
  const char* const runtime_directory = std::getenv("RUNTIME_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  std::filesystem::path directory =
      runtime_directory != nullptr ? runtime_directory : std::filesystem::temp_directory_path(error);
  directory /= fmt::format("fhv-nbd-{}.clients", ::geteuid());
  if (!error) ::mkdir(directory.c_str(), S_IRWXU);
  struct stat status{};
  if (!error && ::lstat(directory.c_str(), &status) == 0 && (status.st_mode & ~S_ISGID) == (S_IFDIR | S_IRWXU) &&
      status.st_uid == ::geteuid())
    return directory;
  log_message(LogLevel::warning,
              "{} is not a directory of uid {} with mode 0700, so a resend over TCP can repeat a write; set "
              "RUNTIME_DIRECTORY",
              directory.string(), ::geteuid());
  return {};
}

void remove_expired_journals(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    // Another gateway may be about to open a younger one.
    const auto write_time = entry->last_write_time(error);
    if (!error && write_time + kMutationOutcomeTimeout < std::filesystem::file_time_type::clock::now())
      ResendJournal::remove_expired_file(entry->path());
  }
}

}  // namespace

// After a power loss, a file can lack request numbers that have been used, so each boot has its own.
std::string make_address_journal_path(const PeerIdentity& peer, ExportId id) {
  if (peer.boot_hash == 0) return "";
  const std::filesystem::path directory = prepare_address_directory();
  if (directory.empty()) return "";
  if (static bool has_cleaned = false; !std::exchange(has_cleaned, true)) remove_expired_journals(directory);
  return directory / fmt::format("{:016x}_{:016x}_{:016x}.writes", peer.boot_hash, peer.ids.writer.value, id.value);
}

std::string make_client_path_prefix(const PeerIdentity& peer) {
  const std::filesystem::path directory = peer.socket_path + ".clients";
  ::mkdir(directory.c_str(), S_IRWXU);
  // An NBD gateway has one socket with many clients, and a vhost gateway many sockets with few.
  static std::atomic<bool> has_cleaned = false;
  if (!has_cleaned.exchange(true) || peer.is_bound_by_socket) remove_exited_processes(directory);
  const LocalProcess process = peer.process.value_or(LocalProcess());
  return directory / fmt::format("{}_{}_", process.pid, process.start_ticks);
}

ExportBinding::ExportBinding(const PeerIdentity& peer, std::string_view export_name, ExportId id,
                             std::uint64_t open_epoch)
    : id_(id), open_epoch_(open_epoch) {
  if (!peer.process || peer.socket_path.empty()) return;
  const auto format_path = [&, prefix = make_client_path_prefix(peer)](std::string_view name) {
    return fmt::format("{}{:016x}", prefix, XXH64(name.data(), name.size(), peer.ids.process.value));
  };
  path_ = format_path(peer.is_bound_by_socket ? "" : export_name);
  if (peer.is_bound_by_socket) ::rename(format_path(export_name).c_str(), path_.c_str());  // A link of release 0.5.
  std::error_code error;
  if (const std::filesystem::path target = std::filesystem::read_symlink(path_, error); !error) {
    char* suffix = nullptr;
    id_ = {std::strtoull(target.c_str(), &suffix, 16)};
    inherited_count_ = *suffix == '_' ? std::strtoull(suffix + 1, &suffix, 10) : 1;
    if (*suffix == '_') open_epoch_ = std::strtoull(suffix + 1, nullptr, 10);
    return;
  }
  store_connection_count(1);
}

void ExportBinding::store_connection_count(std::size_t connection_count) const {
  if (path_.empty()) return;
  const std::string new_path = path_.string() + ".new";
  ::unlink(new_path.c_str());
  std::error_code error;
  std::filesystem::create_symlink(fmt::format("{:016x}_{}_{}", id_.value, connection_count, open_epoch_), new_path,
                                  error);
  if (!error) std::filesystem::rename(new_path, path_, error);
  if (error) log_message(LogLevel::warning, "cannot update {}: {}", path_.string(), error.message());
}

std::string ExportBinding::format_journal_path() const {
  return path_.empty() ? "" : fmt::format("{}_{:016x}.writes", path_.string(), id_.value);
}

void ExportBinding::remove_link() const {
  if (path_.empty()) return;
  ::unlink(format_journal_path().c_str());
  ::unlink(path_.c_str());
}

}  // namespace fhv::nbd
