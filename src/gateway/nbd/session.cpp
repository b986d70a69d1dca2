#include "gateway/nbd/session.h"

#include <poll.h>

#include "base/log.h"

namespace fhv::nbd {
namespace {

// A client that awaits the end of its connection finds its close recorded, unless the disk is unavailable.
constexpr Duration kCloseTimeout = 1s;

Task<Done> close_writer(Negotiation negotiation) {
  co_await negotiation.writer_connection->close(*negotiation.disk);
  negotiation.disk.reset();  // Ends the lease.
  co_return Done{};
}

}  // namespace

Task<> serve_connection(SessionContext& context, Stream& stream) {
  BufferedReader reader(stream);
  Result<Negotiation> negotiation = co_await run_handshake(context, stream, reader);
  Status status;
  if (!negotiation) {
    status = std::unexpected(std::move(negotiation.error()));
  } else if (negotiation->disk) {
    status = co_await run_transmission(context, stream, reader, *negotiation);
    // A client can reconnect after any other end.
    const bool is_closed_by_client = status || has_socket_event(stream, POLLRDHUP);
    if (is_closed_by_client && negotiation->writer_connection) {
      const Future<Done> closed = start_task(context.closings, close_writer(std::move(*negotiation)));
      co_await closed.wait_for(kCloseTimeout);
    }
  }
  if (status) co_return;
  // Many clients close their socket without NBD_CMD_DISC.
  const LogLevel level = status.error().code == ErrorCode::io_error ? LogLevel::debug : LogLevel::info;
  log_message(level, "closing NBD connection from '{}': {}", stream.get_peer_host(), status.error().message);
}

}  // namespace fhv::nbd
