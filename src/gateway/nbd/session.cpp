#include "gateway/nbd/session.h"

#include "base/log.h"

namespace fhv::nbd {
namespace {

// A client that awaits the end of its connection finds its close recorded, unless the disk is unavailable.
constexpr Duration kCloseTimeout = 1s;

// How long the lease outlasts an interrupted connection, whose process may be exiting.
constexpr Duration kExitTimeout = 1s;

// Unless `is_closed`, the gateway, the network or a proxy may have ended the connection, and a running client
// reconnects.
Task<Done> close_writer(Negotiation negotiation, bool is_closed) {
  WriterConnection& connection = *negotiation.writer_connection;
  if (!is_closed) is_closed = co_await connection.wait_for_exit(kExitTimeout);
  if (is_closed) {
    // A restore that lacks space blocks the removal of a reader's record, and deleting the snapshot may be its remedy.
    if (negotiation.is_read_only) negotiation.disk->stop_lease_renewals();
    co_await connection.close(*negotiation.disk);
  }
  negotiation.disk->release_lease();
  if (co_await connection.watch_process()) co_await connection.close(*negotiation.disk);
  negotiation.disk.reset();
  co_return Done{};
}

}  // namespace

Future<Done> start_writer_close(SessionContext& context, Negotiation negotiation, bool is_closed) {
  negotiation.disk->unbind_connection();
  negotiation.connection.reset();
  negotiation.reply_writer.reset();
  return start_task(context.closings, close_writer(std::move(negotiation), is_closed));
}

Task<> serve_connection(SessionContext& context, Stream& stream) {
  BufferedReader reader(stream);
  Result<Negotiation> negotiation = co_await run_handshake(context, stream, reader);
  Status status;
  if (!negotiation) {
    status = std::unexpected(std::move(negotiation.error()));
  } else if (negotiation->disk) {
    status = co_await run_transmission(context, stream, reader, *negotiation);
    const bool is_closed = status.has_value();
    const Future<Done> closed = start_writer_close(context, std::move(*negotiation), is_closed);
    if (is_closed) co_await closed.wait_for(kCloseTimeout);
  }
  if (status) co_return;
  // Many clients close their socket without NBD_CMD_DISC.
  const LogLevel level = status.error().code == ErrorCode::io_error ? LogLevel::debug : LogLevel::info;
  log_message(level, "closing NBD connection from '{}': {}", stream.get_peer_host(), status.error().message);
}

}  // namespace fhv::nbd
