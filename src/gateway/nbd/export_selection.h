#pragma once

// Opens an export for a client, with its fencing and its in-use record. It sends nothing to the client.

#include "gateway/nbd/export_name.h"
#include "gateway/nbd/peer_process.h"
#include "gateway/nbd/session.h"

namespace fhv::nbd {

// Fails unless the gateway serves `export_name`, and a client that states it cannot expect other content. It changes
// nothing.
Task<Result<std::unique_ptr<block::DiskClient>>> open_exported_disk(SessionContext& context, ExportName export_name);

bool is_export_read_only(const ExportOptions& options, const block::DiskClient& disk);

// Binds `disk`, which open_exported_disk has opened for the export `name`, to `peer` on `stream`, and records that
// client. It sets every member of `negotiation` but `uses_structured_replies`, which it reads, and `meta_contexts`.
// After a success, the caller must pass `negotiation` to start_writer_close.
Task<Status> select_export(SessionContext& context, Stream& stream, PeerIdentity peer, std::string name,
                           std::unique_ptr<block::DiskClient> disk, Negotiation& negotiation);

}  // namespace fhv::nbd
