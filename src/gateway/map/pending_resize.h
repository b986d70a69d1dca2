#pragma once

// Linux 6.12 changes a device's size only once its requests are answered, and meanwhile accepts no new socket. So a
// child process makes the change. It holds the socket and the state of the request that is being served, and no signal
// ends it while it waits. A server's successor takes both from it (journal/decisions/kernel-device-resends.md).

#include <memory>

#include "base/bytes.h"
#include "gateway/map/mapping.h"

namespace fhv::map {

// The state is right after every single store, so the server can be killed anywhere.
class PendingResize {
 public:
  // Precondition: every byte that has been read from `socket` belongs to a request whose reply has been sent.
  static Result<PendingResize> start_process(const MappedDevice& mapped, std::uint64_t size_bytes, int socket);
  // Returns the resize that an earlier server has left, if any, and then sets `socket`.
  static Result<std::optional<PendingResize>> adopt_process(const MappingRequest& request, UniqueDescriptor& socket);

  bool has_ended() const;
  // Reports the failure of a child of this process. Precondition: has_ended.
  Status collect_status() const;

  // What has been received of the current request.
  std::string_view get_request() const;
  // Extends that towards `size` bytes without blocking. Returns false if the socket is empty.
  Result<bool> receive_bytes(int socket, std::size_t size);
  // `start` is the count of the bytes that the connection has sent.
  void store_reply(const ByteChain& reply, std::uint64_t start);
  // Returns the rest of the stored reply once the connection has sent `sent_size` bytes, or none unless it has begun.
  std::optional<std::string_view> find_reply_rest(std::uint64_t sent_size) const;
  void end_request();

 private:
  struct Progress;
  struct State;

  PendingResize(UniqueDescriptor process, std::shared_ptr<State> state)
      : process_(std::move(process)), state_(std::move(state)) {}
  static Result<std::shared_ptr<State>> map_state(int descriptor);
  Progress& get_progress() const;
  void replace_progress(const Progress& progress);

  UniqueDescriptor process_;  // A pidfd.
  std::shared_ptr<State> state_;
};

}  // namespace fhv::map
