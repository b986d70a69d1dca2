#include "gateway/nbd/export_binding.h"

#define XXH_INLINE_ALL
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <mutex>
#include <sstream>

#include "base/log.h"

namespace fhv::nbd {
namespace {

void remove_exited_processes(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    std::istringstream name(entry->path().filename().string());
    LocalProcess process;
    char separator = 0;
    name >> process.pid >> separator >> process.start_ticks;
    if (name && entry->is_symlink(error) && has_exited(process)) ::unlink(entry->path().c_str());
  }
}

}  // namespace

ExportBinding::ExportBinding(const PeerIdentity& peer, std::string_view export_name, ExportId id) : id_(id) {
  if (!peer.process || peer.socket_path.empty()) return;
  const std::filesystem::path directory = peer.socket_path + ".clients";
  static std::once_flag cleanup_flag;
  std::call_once(cleanup_flag, remove_exited_processes, directory);
  path_ = directory / fmt::format("{}_{}_{:016x}", peer.process->pid, peer.process->start_ticks,
                                  XXH64(export_name.data(), export_name.size(), peer.ids.process.value));
  std::error_code error;
  if (const std::filesystem::path target = std::filesystem::read_symlink(path_, error); !error) {
    char* suffix = nullptr;
    id_ = {std::strtoull(target.c_str(), &suffix, 16)};
    inherited_count_ = *suffix == '_' ? std::strtoull(suffix + 1, nullptr, 10) : 1;
    return;
  }
  ::mkdir(directory.c_str(), S_IRWXU);
  std::filesystem::create_symlink(fmt::format("{:016x}", id.value), path_, error);
  if (error) log_message(LogLevel::warning, "cannot create {}: {}", path_.string(), error.message());
}

void ExportBinding::store_connection_count(std::size_t connection_count) const {
  if (path_.empty()) return;
  const std::string new_path = path_.string() + ".new";
  ::unlink(new_path.c_str());
  std::error_code error;
  std::filesystem::create_symlink(fmt::format("{:016x}_{}", id_.value, connection_count), new_path, error);
  if (!error) std::filesystem::rename(new_path, path_, error);
  if (error) log_message(LogLevel::warning, "cannot update {}: {}", path_.string(), error.message());
}

void ExportBinding::remove_link() const {
  if (!path_.empty()) ::unlink(path_.c_str());
}

}  // namespace fhv::nbd
