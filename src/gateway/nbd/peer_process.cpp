#include "gateway/nbd/peer_process.h"

#define XXH_INLINE_ALL
#include <sys/socket.h>
#include <xxhash.h>

#include <fstream>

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

// Distinguishes processes that reuse a pid. It is empty if /proc hides the process.
Result<std::string> read_start_time(pid_t pid) {
  constexpr int kFieldsBeforeStartTime =
      20;  // From the end of the command name, which may contain spaces; see proc(5).
  FHV_TRY_VALUE(return, fields, read_first_line(fmt::format("/proc/{}/stat", pid)));
  std::size_t position = fields.rfind(')');
  for (int count = 0; count < kFieldsBeforeStartTime && position != std::string::npos; ++count) {
    position = fields.find(' ', position + 1);
  }
  return position == std::string::npos ? "" : fields.substr(position, fields.find(' ', position + 1) - position);
}

std::uint64_t derive_id(std::string_view text) { return XXH3_64bits(text.data(), text.size()) | 1; }

}  // namespace

Result<PeerIdentity> identify_peer(const Stream& stream) {
  SocketAddress own_address;
  if (::getsockname(stream.get_descriptor(), own_address.get_pointer(), &own_address.length) != 0) return {};
  PeerIdentity identity;
  std::string text = stream.get_peer_host();
  if (is_peer_local(stream)) {
    FHV_TRY_VALUE(return, boot_id, read_first_line("/proc/sys/kernel/random/boot_id"));
    text += boot_id;
  }
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(stream.get_descriptor(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.pid != 0) {
    FHV_TRY_VALUE(return, start_time, read_start_time(peer.pid));
    text += fmt::format(" {}{}", peer.pid, start_time);
    identity.process = {derive_id(text)};
  }
  identity.writer = {
      derive_id(text.append(reinterpret_cast<const char*>(own_address.get_pointer()), own_address.length))};
  return identity;
}

}  // namespace fhv::nbd
