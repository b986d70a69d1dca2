#include <set>

#include "base/metrics.h"
#include "client/snapshot_client.h"
#include "gateway/nbd/export_selection.h"
#include "gateway/nbd/wire.h"

namespace fhv::nbd {
namespace {

constexpr std::uint32_t kMaxOptionSize = 64 * kKiB;
constexpr Duration kOptionTimeout = 30s;  // For the client to take the previous reply and send its next option.
constexpr std::uint32_t kMinBlockSize = 1, kPreferredBlockSize = 4 * kKiB;

OptionReply get_error_reply(const Error& error) {
  if (is_retryable(error)) return OptionReply::error_shutdown;  // QEMU retries this one.
  const bool is_denied = error.code == ErrorCode::permission_denied || error.code == ErrorCode::fenced;
  return is_denied ? OptionReply::error_policy : OptionReply::error_unknown;
}

class Handshake {
 public:
  Handshake(SessionContext& context, Stream& stream, BufferedReader& reader)
      : context_(context), stream_(stream), reader_(reader) {}

  Task<Result<Negotiation>> negotiate_export() {
    append_fields(output_, kInitialMagic, kOptionMagic, std::uint16_t{kFixedNewstyle | kNoZeroes});
    Status status = co_await apply_timeout(receive_client_flags());
    while (status && !is_finished_) {
      status = co_await apply_timeout(receive_option());
      if (status) status = co_await handle_option();
    }
    if (status) status = co_await apply_timeout(flush_output());
    if (status) co_return std::move(negotiation_);
    if (negotiation_.writer_connection)
      std::ignore = start_writer_close(context_, std::move(negotiation_), /*is_closed=*/false);
    co_return std::unexpected(std::move(status.error()));
  }

 private:
  static Task<Status> apply_timeout(Task<Status> task) {
    co_return (co_await await_with_timeout(std::move(task), kOptionTimeout))
        .value_or(make_error(ErrorCode::timeout, "the handshake stalled for {} s", kOptionTimeout / 1s));
  }

  Task<Status> flush_output() { return stream_.write_all({Bytes::copy_from(std::exchange(output_, {}))}); }

  // Sends the pending replies, then reads `length` bytes into payload_.
  Task<Status> exchange_bytes(std::size_t length) {
    if (Status status = co_await flush_output(); !status) co_return status;
    Result<Bytes> bytes = co_await reader_.read_exactly(length);
    if (!bytes) co_return std::unexpected(std::move(bytes.error()));
    payload_ = std::move(*bytes);
    co_return Status{};
  }

  Task<Status> receive_client_flags() {
    if (Status status = co_await exchange_bytes(sizeof client_flags_); !status) co_return status;
    client_flags_ = FieldReader(payload_.view()).read_integer<std::uint32_t>();
    if ((client_flags_ & ~std::uint32_t{kFixedNewstyle | kNoZeroes}) == 0) co_return Status{};
    co_return make_error(ErrorCode::invalid_argument, "unknown client flags {:#x}", client_flags_);
  }

  Task<Status> receive_option() {
    if (Status status = co_await exchange_bytes(kOptionHeaderSize); !status) co_return status;
    FieldReader header(payload_.view());
    const auto magic = header.read_integer<std::uint64_t>();
    option_ = static_cast<Option>(header.read_integer<std::uint32_t>());
    const auto length = header.read_integer<std::uint32_t>();
    if (magic != kOptionMagic) co_return make_error(ErrorCode::invalid_argument, "wrong option magic {:#x}", magic);
    if (length > kMaxOptionSize) {
      co_return make_error(ErrorCode::invalid_argument, "option length {} exceeds {}", length, kMaxOptionSize);
    }
    co_return co_await exchange_bytes(length);
  }

  Task<Status> handle_option() {
    if ((option_ == Option::list || option_ == Option::structured_reply) && !payload_.empty()) {
      append_reply(OptionReply::error_invalid, "the option takes no data");
      co_return Status{};
    }
    switch (option_) {
      case Option::export_name:
        co_return co_await handle_export_name();
      case Option::abort:
        is_finished_ = true;
        append_reply(OptionReply::ack);
        break;
      case Option::list:
        co_await handle_list();
        break;
      case Option::info:
      case Option::go:
        co_await handle_info();
        break;
      case Option::structured_reply:
        negotiation_.uses_structured_replies = true;
        append_reply(OptionReply::ack);
        break;
      case Option::list_meta_context:
      case Option::set_meta_context:
        co_await handle_meta_context();
        break;
      default:
        append_reply(OptionReply::error_unsupported, fmt::format("unsupported option {}", std::to_underlying(option_)));
    }
    co_return Status{};
  }

  // This option has no error reply, so a failure closes the connection.
  Task<Status> handle_export_name() {
    Result<std::string> description = co_await open_export(std::string(payload_.view()), true);
    if (!description) co_return std::unexpected(std::move(description.error()));
    output_ += *description;
    if ((client_flags_ & kNoZeroes) == 0) output_.append(kExportPaddingSize, '\0');
    co_return Status{};
  }

  Task<> handle_list() {
    Result<std::vector<std::string>> names = context_.options.volume_names;
    if (names->empty()) names = co_await context_.list_block_volumes();
    if (!names) co_return append_error(names.error());
    for (const std::string& name : *names) {
      append_reply(OptionReply::server, pack_fields(static_cast<std::uint32_t>(name.size()), name));
    }
    append_reply(OptionReply::ack);
  }

  Task<> handle_info() {
    FieldReader fields(payload_.view());
    const std::string name(fields.read_string());
    fields.take_bytes(fields.read_integer<std::uint16_t>() * sizeof(InfoType));  // Every reply has the same items.
    if (!fields.is_complete()) co_return append_reply(OptionReply::error_invalid, "malformed export request");
    const Result<std::string> description = co_await open_export(name, option_ == Option::go);
    if (!description) co_return append_error(description.error());
    append_reply(OptionReply::info, pack_fields(InfoType::export_size, *description));
    append_reply(OptionReply::info,
                 pack_fields(InfoType::block_size, kMinBlockSize, kPreferredBlockSize, std::uint32_t{kMaxIoSize}));
    append_reply(OptionReply::ack);
  }

  Task<> handle_meta_context() {
    const bool is_listing = option_ == Option::list_meta_context;
    if (!is_listing) selected_contexts_.clear();
    FieldReader fields(payload_.view());
    const std::string name(fields.read_string());
    std::set<std::string_view> queries;
    for (auto count = fields.read_integer<std::uint32_t>(); count > 0 && !fields.has_failed(); --count)
      queries.insert(fields.read_string());
    if (!fields.is_complete()) co_return append_reply(OptionReply::error_invalid, "malformed metadata context request");
    if (!is_listing && !negotiation_.uses_structured_replies) {
      co_return append_reply(OptionReply::error_invalid, "metadata contexts require structured replies");
    }
    Result<std::vector<MetaContext>> contexts = co_await list_contexts(name);
    if (!contexts) co_return append_error(contexts.error());
    // A listing also takes no query, or a prefix that ends with a namespace or a type of context.
    std::erase_if(*contexts, [&](const MetaContext& context) {
      const std::string_view full_name = context.name;
      const bool has_prefix = queries.empty() || queries.contains(full_name.substr(0, full_name.find(':') + 1)) ||
                              (context.earlier_snapshot && queries.contains(kDirtyBitmapPrefix));
      return !queries.contains(full_name) && !(is_listing && has_prefix);
    });
    for (std::uint32_t id = 0; const MetaContext& context : *contexts)
      append_reply(OptionReply::meta_context, pack_fields(is_listing ? 0 : ++id, context.name));
    append_reply(OptionReply::ack);
    if (is_listing) co_return;
    context_export_name_ = name;
    selected_contexts_ = std::move(*contexts);
  }

  // A snapshot has one dirty bitmap for each earlier snapshot.
  Task<Result<std::vector<MetaContext>>> list_contexts(std::string export_name) {
    std::vector<MetaContext> contexts{{std::string(kAllocationContext)}};
    if (!snapshot::is_snapshot_path(export_name)) co_return contexts;
    FHV_TRY_VALUE(co_return, name, parse_export_name(export_name));
    FHV_TRY_VALUE(co_return, disk, co_await open_exported_disk(context_, name));
    FHV_TRY_VALUE(co_return, catalog, co_await snapshot::fetch_catalog(disk->get_root()));
    for (const snapshot::SnapshotInfo& earlier : catalog.snapshots) {
      if (is_complete(earlier) && earlier.cut < disk->get_snapshot()->cut)
        contexts.push_back({std::string(kDirtyBitmapPrefix) + earlier.name, earlier});
    }
    co_return contexts;
  }

  // Yields the export's size and transmission flags in wire format. With `is_selected`, it ends the handshake.
  Task<Result<std::string>> open_export(std::string name, bool is_selected) {
    FHV_TRY_VALUE(co_return, export_name, parse_export_name(name));
    auto disk = co_await open_exported_disk(context_, export_name);
    if (!disk) co_return std::unexpected(std::move(disk.error()));
    const block::DiskDescription description = (*disk)->get_description();
    negotiation_.is_read_only = is_export_read_only(context_.options, **disk);
    if (is_selected) {
      FHV_TRY_VALUE(co_return, peer, identify_peer(stream_));
      FHV_TRY(co_return,
              co_await select_export(context_, stream_, std::move(peer), name, std::move(*disk), negotiation_));
      if (context_export_name_ == name) negotiation_.meta_contexts = std::move(selected_contexts_);
      is_finished_ = true;
    }
    co_return pack_fields(description.size_bytes, get_transmission_flags());
  }

  // Every write is durable before its reply and nothing is cached, which is all that multi-conn requires. Behind a
  // proxy, concurrent writers would end each other's connections.
  std::uint16_t get_transmission_flags() const {
    const bool allows_multi_conn = negotiation_.is_read_only || !context_.options.is_proxied;
    return kHasFlags | kSendFlush | kSendFua | (allows_multi_conn ? kCanMultiConn : 0) |
           (negotiation_.uses_structured_replies ? kSendDontFragment : 0) |
           (negotiation_.is_read_only ? kReadOnly : kSendTrim | kSendWriteZeroes | kSendFastZero);
  }

  void append_reply(OptionReply type, std::string_view data = {}) {
    append_fields(output_, kOptionReplyMagic, option_, type, static_cast<std::uint32_t>(data.size()), data);
  }

  void append_error(const Error& error) {
    ++get_metric(MetricType::counter, "fhv_nbd_refused_handshakes_total", "NBD options answered with an error.",
                 format_metric_label("code", get_error_name(error.code)));
    append_reply(get_error_reply(error), std::string_view(error.message).substr(0, kMaxStringLength));
  }

  SessionContext& context_;
  Stream& stream_;
  BufferedReader& reader_;
  std::uint32_t client_flags_ = 0;
  Option option_ = Option::abort;
  Bytes payload_;
  std::string output_;
  std::vector<MetaContext> selected_contexts_;
  std::string context_export_name_;  // The export for which they were selected.
  Negotiation negotiation_;
  bool is_finished_ = false;
};

}  // namespace

Task<Result<Negotiation>> run_handshake(SessionContext& context, Stream& stream, BufferedReader& reader) {
  Handshake handshake(context, stream, reader);
  co_return co_await handshake.negotiate_export();
}

}  // namespace fhv::nbd
