#include "gateway/nbd/peer_process.h"

#define XXH_INLINE_ALL
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
#include <xxhash.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/try.h"
#include "io/socket_address.h"

namespace fhv::nbd {
namespace {

// Returns an empty string if the file is absent or hidden.
Result<std::string> read_first_line(const std::string& path) {
  std::ifstream file(path);
  if (!file && (errno == EMFILE || errno == ENFILE || errno == ENOMEM))
    return make_error(ErrorCode::busy, "{}", make_system_error(errno, "open " + path).error().message);
  std::string line;
  std::getline(file, line);
  return line;
}

struct ProcessStatus {
  std::uint64_t flags = 0;
  std::uint64_t start_ticks = 0;
};

// Returns zeros if the process is absent or hidden.
Result<ProcessStatus> read_process_status(pid_t pid) {
  constexpr int kStateField = 3, kFlagsField = 9, kStartTimeField = 22;  // See proc(5).
  FHV_TRY_VALUE(return, line, read_first_line(fmt::format("/proc/{}/stat", pid)));
  std::istringstream fields(line.substr(line.rfind(')') + 1));  // The command name may contain spaces.
  ProcessStatus status;
  std::string field;
  for (int number = kStateField; number <= kStartTimeField && fields >> field; ++number) {
    if (number == kFlagsField) status.flags = std::strtoull(field.c_str(), nullptr, 10);
    if (number == kStartTimeField) status.start_ticks = std::strtoull(field.c_str(), nullptr, 10);
  }
  return status;
}

std::uint64_t derive_id(std::string_view text) { return XXH3_64bits(text.data(), text.size()) | 1; }

}  // namespace

Result<PeerIdentity> identify_peer(const Stream& stream) {
  SocketAddress own_address;
  if (::getsockname(stream.get_descriptor(), own_address.get_pointer(), &own_address.length) != 0) return {};
  PeerIdentity identity;
  std::string text = stream.get_peer_host();
  constexpr std::string_view kMappedPrefix = "::ffff:";  // Of an IPv4 client at a listener for both families.
  if (text.starts_with(kMappedPrefix)) text.erase(0, kMappedPrefix.size());
  FHV_TRY_VALUE(return, boot_id, read_first_line("/proc/sys/kernel/random/boot_id"));
  if (is_peer_local(stream)) text += boot_id;
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(stream.get_descriptor(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.pid != 0) {
    FHV_TRY_VALUE(return, status, read_process_status(peer.pid));
    text += fmt::format(" {}", peer.pid);
    if (status.start_ticks != 0) text += fmt::format(" {}", status.start_ticks);
    identity.ids.process = {derive_id(text)};
    identity.process = {peer.pid, status.start_ticks};
    identity.descriptor = stream.get_descriptor();
  }
  if (own_address.get_pointer()->sa_family == AF_UNIX) {
    const auto& path = reinterpret_cast<const sockaddr_un*>(own_address.get_pointer())->sun_path;
    identity.socket_path.assign(path, ::strnlen(path, sizeof path));
  } else {
    identity.boot_hash = derive_id(boot_id);
    identity.ids.is_tcp_client = true;
  }
  identity.ids.peer = {derive_id(text)};
  identity.ids.writer = {
      derive_id(text.append(reinterpret_cast<const char*>(own_address.get_pointer()), own_address.length))};
  return identity;
}

bool has_exited(const LocalProcess& process) {
  constexpr std::uint64_t kExitingFlag = 0x4;  // PF_EXITING, which is set before the descriptors are closed.
  if (::kill(process.pid, 0) != 0 && errno == ESRCH) return true;
  const Result<ProcessStatus> status = read_process_status(process.pid);
  if (!status || status->start_ticks == 0 || process.start_ticks == 0) return false;
  return status->start_ticks != process.start_ticks || (status->flags & kExitingFlag) != 0;
}

}  // namespace fhv::nbd
