#include "gateway/nbd/export_selection.h"

#include "base/try.h"
#include "gateway/nbd/proxied_connection.h"
#include "gateway/nbd/resend_journal.h"

namespace fhv::nbd {
namespace {

// A shard that is down must not keep a client from the others.
constexpr Duration kShardPreparationTimeout = 1s;
// These give a client a separate record for each kind of export. They keep the lowest bit, which makes an id nonzero.
constexpr std::uint64_t kReaderIdMask = 2, kExportIdMask = 4;

// For a refusal that concerns only the plain name of `disk`.
std::unexpected<Error> suggest_export_id(const block::DiskClient& disk, Error error) {
  if (const Result<ExportName> name = get_export_name(disk); name && error.code != ErrorCode::not_found)
    error.message += fmt::format("; a new client can open the export '{}'", format_export_name(*name));
  return std::unexpected(std::move(error));
}

// Fails if a client that states `name` may expect other content than that of `disk`.
Status check_export_id(const block::DiskClient& disk, const ExportName& name) {
  if (name.id) {
    FHV_TRY_VALUE(return, current_name, get_export_name(disk));
    if (current_name.id == name.id) return {};
    return make_error(ErrorCode::not_found, "export '{}' was deleted or restored; that name now has the id {:016x}",
                      format_export_name(name), *current_name.id);
  }
  if (!disk.get_description().may_have_outdated_client) return {};
  const auto refusal = make_error(ErrorCode::fenced,
                                  "volume '{0}' was restored, and a client that opened it under a release before 0.4 "
                                  "could reconnect; once every such client has stopped, run `fhv attachment reset {0}`",
                                  name.path);
  return suggest_export_id(disk, refusal.error());
}

std::unique_ptr<CallerConnection> create_connection(const ExportOptions& options, Stream& stream,
                                                    ReplyWriter& reply_writer) {
  PeerWatch* const watch = stream.watch_peer();
  if (options.is_proxied && watch != nullptr) return std::make_unique<ProxiedConnection>(*watch);
  auto connection = std::make_unique<SocketConnection>(watch, /*is_pipelined=*/true);
  connection->require_proof([&reply_writer](ProbeKind kind) { return reply_writer.send_probe(kind); });
  return connection;
}

// Yields true if the export is writable.
Task<Result<bool>> record_client(const ExportOptions& options, block::DiskClient& disk, bool is_read_only,
                                 bool is_reader) {
  if (!is_read_only) co_return co_await disk.record_writer(options.attach_timeout, options.waits_if_detached);
  if (is_reader && disk.get_snapshot()) {
    const Status status = co_await disk.store_client_record(options.attach_timeout, options.waits_if_detached);
    if (!status) co_return suggest_export_id(disk, status.error());
  } else if (is_reader) {
    FHV_TRY(co_return, co_await disk.record_reader());
  }
  co_return false;
}

}  // namespace

Task<Result<std::unique_ptr<block::DiskClient>>> open_exported_disk(SessionContext& context, ExportName export_name) {
  const ExportOptions& options = context.options;
  const std::string& name = export_name.path;
  if (name.empty()) co_return make_error(ErrorCode::not_found, "the export name is empty; it must be a volume name");
  const std::string volume_name = name.substr(0, name.find('@'));
  const auto is_listed = [&](const std::string& listed) { return listed == name || listed == volume_name; };
  if (!options.volume_names.empty() && std::ranges::none_of(options.volume_names, is_listed)) {
    co_return make_error(ErrorCode::not_found, "volume '{}' is not exported by this gateway", name);
  }
  FHV_TRY(co_return, validate_properties({.name = volume_name, .size_bytes = kSectorSize}));
  FHV_TRY_VALUE(co_return, disk,
                co_await block::DiskClient::open_disk(context.client, name, options.holder, options.attach_timeout,
                                                      options.waits_if_detached));
  FHV_TRY(co_return, check_export_id(*disk, export_name));
  co_return std::move(disk);
}

// A fenced writer's export stays writable: QEMU would reject a read-only one and reconnect, and never see EPERM.
bool is_export_read_only(const ExportOptions& options, const block::DiskClient& disk) {
  return options.is_read_only || disk.get_snapshot().has_value();
}

Task<Status> select_export(SessionContext& context, Stream& stream, PeerIdentity peer, std::string name,
                           std::unique_ptr<block::DiskClient> disk, Negotiation& negotiation) {
  FHV_TRY_VALUE(co_return, export_name, parse_export_name(name));
  negotiation.is_read_only = is_export_read_only(context.options, *disk);
  co_await disk->prepare_shards(kShardPreparationTimeout);
  negotiation.reply_writer = std::make_unique<ReplyWriter>(stream, negotiation.uses_structured_replies);
  negotiation.connection = create_connection(context.options, stream, *negotiation.reply_writer);
  const std::optional<snapshot::SnapshotInfo>& snapshot = disk->get_snapshot();
  peer.ids.states_export_id = export_name.id && peer.ids.writer;
  if (peer.ids.states_export_id) peer.ids.writer.value ^= kExportIdMask;
  // An address has one record for all read-only exports of a disk that it opens by a plain name.
  const bool is_reader = negotiation.is_read_only && peer.ids.writer && !peer.process && !export_name.id;
  if (is_reader)
    peer.ids = {.writer = {peer.ids.writer.value ^ kReaderIdMask}, .peer = peer.ids.peer, .is_reader = true};
  const ExportId id{snapshot && !is_reader ? snapshot->id.value : disk->get_volume_id().value};
  if (peer.process) co_await wait_for_earlier_closes(peer, name, id);
  auto writer = std::make_unique<WriterConnection>(peer, is_reader ? "" : name, id, disk->get_open_epoch(),
                                                   /*has_record=*/is_reader || !negotiation.is_read_only);
  peer.ids.group = writer->get_group_id();
  // Every earlier client of an address without a record has closed the disk or is fenced, or was confirmed as stopped.
  const auto is_own_record = [&](const block::Writer& record) {
    return record.id == peer.ids.writer && block::prevents_restore(record);
  };
  if (!peer.process && !negotiation.is_read_only &&
      std::ranges::none_of(disk->get_description().writers, is_own_record))
    writer->get_resend_journal()->discard_records();
  negotiation.is_for_deleted_volume = writer->get_bound_export_id() != id;
  if (peer.is_bound_by_socket && peer.process) {
    disk->inherit_fences(writer->get_bound_open_epoch());
    negotiation.is_for_deleted_volume |= disk->get_description().restore_epoch > disk->get_open_epoch();
  }
  if (!negotiation.is_for_deleted_volume) {
    disk->bind_connection(*negotiation.connection, peer.ids,
                          negotiation.is_read_only ? HoldMode::reading : HoldMode::open);
    Result<bool> is_writable = co_await record_client(context.options, *disk, negotiation.is_read_only, is_reader);
    if (!is_writable) {
      // The record can exist nevertheless. A refused reader must not keep that of its address from ending.
      std::ignore = start_writer_close(context, {.disk = std::move(disk), .writer_connection = std::move(writer)},
                                       /*is_closed=*/is_reader);
      co_return std::unexpected(std::move(is_writable.error()));
    }
    negotiation.is_read_only = !*is_writable;
  }
  negotiation.writer_connection = std::move(writer);
  negotiation.disk = std::move(disk);
  co_return Status();
}

}  // namespace fhv::nbd
