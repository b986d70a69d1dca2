#include "base/metrics.h"
#include "gateway/nbd/peer_process.h"
#include "gateway/nbd/session.h"
#include "gateway/nbd/wire.h"

namespace fhv::nbd {
namespace {

// A shard that is down must not keep a client from the others.
constexpr Duration kShardPreparationTimeout = 1s;
constexpr std::uint32_t kMaxOptionSize = 64 * kKiB;
constexpr Duration kOptionTimeout = 30s;  // For the client to take the previous reply and send its next option.
constexpr std::uint32_t kMinBlockSize = 1, kPreferredBlockSize = 4 * kKiB;

OptionReply get_error_reply(const Error& error) {
  if (is_retryable(error)) return OptionReply::error_shutdown;  // QEMU retries this one.
  return error.code == ErrorCode::permission_denied ? OptionReply::error_policy : OptionReply::error_unknown;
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
    if (!status) co_return std::unexpected(std::move(status.error()));
    co_return std::move(negotiation_);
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
        handle_meta_context();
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

  void handle_meta_context() {
    const bool is_listing = option_ == Option::list_meta_context;
    if (!is_listing) context_export_name_.reset();
    FieldReader fields(payload_.view());
    const std::string_view name = fields.read_string();
    std::uint32_t query_count = fields.read_integer<std::uint32_t>();
    bool matches = is_listing && query_count == 0;
    for (; query_count > 0 && !fields.has_failed(); --query_count) {
      const std::string_view query = fields.read_string();
      matches |= query == kAllocationContext || (is_listing && query == "base:");
    }
    if (!fields.is_complete()) return append_reply(OptionReply::error_invalid, "malformed metadata context request");
    if (!is_listing && !negotiation_.uses_structured_replies) {
      return append_reply(OptionReply::error_invalid, "metadata contexts require structured replies");
    }
    if (matches) {
      append_reply(OptionReply::meta_context, pack_fields(is_listing ? 0 : kAllocationContextId, kAllocationContext));
      if (!is_listing) context_export_name_ = name;
    }
    append_reply(OptionReply::ack);
  }

  Status check_export_name(const std::string& name) const {
    const std::vector<std::string>& exported_names = context_.options.volume_names;
    if (name.empty()) return make_error(ErrorCode::not_found, "the export name is empty; it must be a volume name");
    if (!exported_names.empty() && std::ranges::find(exported_names, name) == exported_names.end()) {
      return make_error(ErrorCode::not_found, "volume '{}' is not exported by this gateway", name);
    }
    return validate_properties({.name = name, .size_bytes = kSectorSize});
  }

  // Yields the export's size and transmission flags in wire format. With `is_selected`, it ends the handshake.
  Task<Result<std::string>> open_export(std::string name, bool is_selected) {
    const ExportOptions& options = context_.options;
    if (Status status = check_export_name(name.substr(0, name.find('@'))); !status)
      co_return std::unexpected(std::move(status.error()));
    auto disk = co_await block::DiskClient::open_disk(context_.client, name, options.holder, options.attach_timeout);
    if (!disk) co_return std::unexpected(std::move(disk.error()));
    // Only a write claims a volume, unless its owner could then not admit the claimant's other connections.
    if (is_selected && !(*disk)->get_description().tracks_admission && !options.holder.empty() &&
        !options.is_read_only && (*disk)->is_writable()) {
      Status status = co_await (*disk)->attach_writer();
      if (!status && status.error().code != ErrorCode::fenced) co_return std::unexpected(std::move(status.error()));
    }
    const block::DiskDescription description = (*disk)->get_description();
    // A fenced writer's export stays writable: QEMU would reject a read-only one and reconnect, and never see EPERM.
    negotiation_.is_read_only = options.is_read_only || (*disk)->get_snapshot().has_value();
    if (is_selected) {
      co_await (*disk)->prepare_shards(kShardPreparationTimeout);
      negotiation_.connection = std::make_unique<SocketConnection>(stream_.watch_peer(), /*is_pipelined=*/true);
      (*disk)->bind_connection(*negotiation_.connection, identify_peer_process(stream_));
      negotiation_.disk = std::move(*disk);
      negotiation_.has_allocation_context = context_export_name_ == name;
      is_finished_ = true;
    }
    co_return pack_fields(description.size_bytes, get_transmission_flags());
  }

  // Every write is durable before its reply and nothing is cached, which is all that multi-conn requires.
  std::uint16_t get_transmission_flags() const {
    return kHasFlags | kSendFlush | kSendFua | kCanMultiConn |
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
  std::optional<std::string> context_export_name_;  // The export for which base:allocation was selected.
  Negotiation negotiation_;
  bool is_finished_ = false;
};

}  // namespace

Task<Result<Negotiation>> run_handshake(SessionContext& context, Stream& stream, BufferedReader& reader) {
  Handshake handshake(context, stream, reader);
  co_return co_await handshake.negotiate_export();
}

}  // namespace fhv::nbd
