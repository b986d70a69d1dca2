#pragma once

#include <functional>
#include <map>

#include "client/block_client.h"
#include "client/caller_connection.h"
#include "gateway/nbd/reply_writer.h"
#include "gateway/nbd/writer_connection.h"
#include "io/stream.h"
#include "volume/snapshot/commands.h"

namespace fhv::nbd {

struct ExportOptions {
  std::vector<std::string> volume_names;  // The volumes to serve, with their snapshots; empty serves all.
  std::string holder;                     // If not empty, writers attach exclusively under this name.
  bool is_read_only = false;
  // Uses ProxiedConnection, which keeps R11 for clients behind a proxy or a tunnel. It is off by default since it ends
  // multi-conn for writers, and makes them reconnect after a failover (journal/decisions/closed-connections.md).
  bool is_proxied = false;
  Duration attach_timeout = 1s;    // How long a handshake waits for a volume that is not attached.
  bool waits_if_detached = false;  // As in DiskClient::open_disk.
};

// Sets `attach_timeout` and `waits_if_detached` for a gateway's --retry-timeout.
inline ExportOptions apply_retry_timeout(ExportOptions options, Duration retry_timeout) {
  options.attach_timeout = std::max(options.attach_timeout, retry_timeout);
  options.waits_if_detached = retry_timeout > 0s;
  return options;
}

// What the connections of one thread share.
struct SessionContext {
  const ExportOptions& options;
  Client& client;
  std::function<Task<Result<std::vector<std::string>>>()> list_block_volumes;
  std::size_t buffered_bytes = 0;  // The payload of the requests in progress.
  std::map<VolumeId, std::weak_ptr<std::size_t>> buffered_bytes_by_volume;
  Signal buffer_released;
  TaskScope closings;  // The calls of WriterConnection::close, which can outlast their sockets.
};

// What a block status request reports.
struct MetaContext {
  std::string name;
  std::optional<snapshot::SnapshotInfo> earlier_snapshot;  // For a dirty bitmap. Otherwise this is base:allocation.
};

// The outcome of a handshake.
struct Negotiation {
  std::unique_ptr<ReplyWriter> reply_writer;  // It and `connection` must not outlive the stream.
  std::unique_ptr<CallerConnection> connection;
  std::unique_ptr<block::DiskClient> disk;
  std::unique_ptr<WriterConnection> writer_connection;  // Set with `disk`.
  bool is_for_deleted_volume = false;  // The client expects a predecessor of `disk`, so every request fails.
  bool is_read_only = false;
  bool uses_structured_replies = false;
  std::vector<MetaContext> meta_contexts;  // The id of each is its index plus 1.
};

// Runs the fixed newstyle handshake. The result has no disk if the client left without selecting an export.
Task<Result<Negotiation>> run_handshake(SessionContext& context, Stream& stream, BufferedReader& reader);
// Serves requests until the client disconnects, violates the protocol, or has a request refused. Succeeds if the client
// has closed the export, so that it will not reconnect.
Task<Status> run_transmission(SessionContext& context, Stream& stream, BufferedReader& reader,
                              const Negotiation& negotiation);
// Ends a connection that has a `writer_connection`. The result is set once the writer's record needs no further step.
Future<Done> start_writer_close(SessionContext& context, Negotiation negotiation, bool is_closed);
// Runs both phases.
Task<> serve_connection(SessionContext& context, Stream& stream);

}  // namespace fhv::nbd
