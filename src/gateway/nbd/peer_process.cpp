#include "gateway/nbd/peer_process.h"

#define XXH_INLINE_ALL
#include <sys/socket.h>
#include <xxhash.h>

#include <fstream>

namespace fhv::nbd {
namespace {

// Returns an empty string if the file cannot be read.
std::string read_first_line(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Distinguishes processes that reuse a pid. It is empty if /proc hides the process.
std::string read_start_time(pid_t pid) {
  constexpr int kFieldsBeforeStartTime =
      20;  // From the end of the command name, which may contain spaces; see proc(5).
  const std::string fields = read_first_line(fmt::format("/proc/{}/stat", pid));
  std::size_t position = fields.rfind(')');
  for (int count = 0; count < kFieldsBeforeStartTime && position != std::string::npos; ++count) {
    position = fields.find(' ', position + 1);
  }
  return position == std::string::npos ? "" : fields.substr(position, fields.find(' ', position + 1) - position);
}

}  // namespace

block::ProcessId identify_peer_process(const Stream& stream) {
  static const std::string kBootId = read_first_line("/proc/sys/kernel/random/boot_id");
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(stream.get_descriptor(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.pid == 0) return {};
  const std::string text = fmt::format("{} {}{}", kBootId, peer.pid, read_start_time(peer.pid));
  return {XXH3_64bits(text.data(), text.size()) | 1};
}

}  // namespace fhv::nbd
