#pragma once

#include "client/block_client.h"
#include "io/stream.h"

namespace fhv::nbd {

struct LocalProcess {
  pid_t pid = 0;
  std::uint64_t start_ticks = 0;  // Distinguishes processes that reuse a pid. It is 0 if /proc hides the process.
};

// The client at the other end of a socket. Its ids outlast its connection and a restart of the gateway.
struct PeerIdentity {
  block::WriterIdentity ids;            // Without a group.
  std::optional<LocalProcess> process;  // Set with `ids.process`.
  std::string socket_path;              // Of the gateway's Unix socket.
  std::uint64_t boot_hash = 0;          // Over TCP, of the boot of the gateway's machine.
  int descriptor = -1;                  // Of the connection, if `process` is set.
  // The client states no export name, and does not notice a reconnection. So it keeps the content and the fences of its
  // first connection to the socket, whichever export that has later.
  bool is_bound_by_socket = false;
};

// Fails with `busy` if /proc cannot be read for lack of descriptors or memory, since another id would pass a fence.
Result<PeerIdentity> identify_peer(const Stream& stream);

// True if `process` has exited or is exiting, and false if that is unknown.
bool has_exited(const LocalProcess& process);

}  // namespace fhv::nbd
