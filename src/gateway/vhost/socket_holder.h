#pragma once

// QEMU discards the unread marks of its dirty log when a vhost-user socket closes, and continues its migration. So
// while it logs, a child process holds the socket too. After the gateway's end, that process closes it only once QEMU
// has read the marks (journal/decisions/vhost-restarts.md).

#include "gateway/vhost/control_channel.h"

namespace fhv::vhost {

// Its destruction has the same effect as the end of the gateway.
class SocketHolder {
 public:
  // `log` is the shared mapping of the dirty log.
  static Result<SocketHolder> start_process(const ControlChannel& channel, std::span<char> log);
  // Makes the process exit, whatever the log contains.
  void release_socket();

 private:
  UniqueDescriptor link_;  // To the process, which exits at a byte, and takes over at the end of the stream.
};

}  // namespace fhv::vhost
