// Record marking over TCP (RFC 5531, section 11), and the limits on connections.

#include "gateway/nfs/server.h"

#include <bit>

#include "base/log.h"
#include "base/metrics.h"
#include "client/caller_connection.h"
#include "io/deadline_timer.h"
#include "volume/file/export_rules.h"

namespace fhv::file {
namespace {

constexpr std::size_t kMaxConnectionCount = 4096;
constexpr std::size_t kMaxPendingCallCount = 64;  // Per connection; further calls wait in the socket.
constexpr std::size_t kMaxReplyBacklog = 8 * kMiB;
constexpr std::size_t kMaxRecordSize = kMaxNfsTransferSize + 4 * kKiB;
constexpr std::size_t kLargeRecordSize = kMaxNfsTransferSize / 4;
constexpr std::size_t kMaxFragmentCount = 1024;
constexpr std::uint32_t kLastFragmentBit = 1U << 31;
constexpr Duration kFirstCallTimeout = 10s;
constexpr Duration kRecordTimeout = 60s;
constexpr Duration kIdleTimeout = 6min;  // Linux closes an idle connection itself after 5 minutes.
constexpr Duration kIdleSampleInterval = 100ms;

class Connection {
 public:
  Connection(const NfsService& service, Stream& stream, std::string address)
      : service_(service), stream_(stream), peer_{std::move(address), &connection_} {}

  Task<> serve() {
    scope_.spawn(sample_idle_time());
    for (Duration timeout = kFirstCallTimeout;; timeout = kIdleTimeout) {
      timer_.clear_deadline();
      while (pending_count_ >= kMaxPendingCallCount) co_await call_finished_.wait();
      timer_.set_timeout(timeout);
      co_await writer_.wait_for_backlog(kMaxReplyBacklog);
      Result<Bytes> record = co_await read_record();
      if (!record) {
        if (record.error().code == ErrorCode::invalid_argument) close_connection(record.error());
        co_return;
      }
      scope_.spawn(answer_call(std::move(*record)));
    }
  }

 private:
  Task<Result<Bytes>> read_record() {
    ByteChain fragments;
    std::size_t size = 0;
    for (std::uint32_t mark = 0; (mark & kLastFragmentBit) == 0;) {
      is_between_records_ = fragments.empty();
      const Result<Bytes> header = co_await reader_.read_exactly(sizeof mark);
      is_between_records_ = false;
      if (!header) co_return header;
      if (fragments.empty()) timer_.set_timeout(kRecordTimeout);
      std::memcpy(&mark, header->data(), sizeof mark);
      mark = std::byteswap(mark);
      size += mark & ~kLastFragmentBit;
      if (size > kMaxRecordSize || fragments.size() == kMaxFragmentCount) {
        co_return make_error(ErrorCode::invalid_argument, "a record of {} bytes exceeds {} bytes or {} fragments", size,
                             kMaxRecordSize, kMaxFragmentCount);
      }
      // Another connection's large write leaves first, so that the gateway and the owner work at the same time.
      if (size >= kLargeRecordSize) co_await defer_until_idle();
      Result<Bytes> fragment = co_await reader_.read_exactly(mark & ~kLastFragmentBit);
      if (!fragment) co_return fragment;
      fragments.push_back(std::move(*fragment));
    }
    co_return Bytes::concatenate(fragments);
  }

  Task<> answer_call(Bytes record) {
    ++pending_count_;
    Result<ByteChain> reply = co_await execute_rpc_call(service_, peer_, std::move(record));
    --pending_count_;
    call_finished_.notify_all();
    if (!reply) co_return close_connection(reply.error());
    if (reply->empty()) co_return;
    if (peer_.resends.needs_empty_input() && is_input_empty()) peer_.resends.record_empty_input();
    const std::uint32_t mark = std::byteswap(static_cast<std::uint32_t>(get_total_size(*reply)) | kLastFragmentBit);
    reply->insert(reply->begin(), Bytes::copy_from({reinterpret_cast<const char*>(&mark), sizeof mark}));
    writer_.enqueue(std::move(*reply));
  }

  bool is_input_empty() const {
    return is_between_records_ && connection_.is_open() && (watch_ == nullptr || !watch_->has_read_ahead());
  }

  // A late sample counts for little more than its interval, since a pause of the gateway delays the resends too.
  Task<> sample_idle_time() {
    while (peer_.resends.is_in_resend_period()) {
      const Instant start_time = get_time();
      co_await sleep_for(kIdleSampleInterval);
      if (pending_count_ > 0 || !is_input_empty()) continue;
      peer_.resends.record_empty_input();
      peer_.resends.record_idle_time(std::min(get_time() - start_time, 2 * kIdleSampleInterval));
    }
  }

  void close_connection(const Error& error) {
    log_message(LogLevel::warning, "closing the NFS connection from {}: {}", stream_.get_peer_host(), error.message);
    stream_.shut_down();
  }

  const NfsService& service_;
  Stream& stream_;
  PeerWatch* const watch_ = stream_.watch_peer();
  SocketConnection connection_{watch_, /*is_pipelined=*/true};
  NfsPeer peer_;
  BufferedReader reader_{stream_};
  BatchWriter writer_{stream_};
  DeadlineTimer timer_{[this] { stream_.shut_down(); }};
  std::size_t pending_count_ = 0;
  bool is_between_records_ = false;
  Signal call_finished_;
  TaskScope scope_;
};

Task<> serve_connection(const NfsService& service, std::unique_ptr<Stream> stream, Metric& connection_count) {
  const std::string host = stream->get_peer_host();
  const Result<std::string> address = parse_export_address(host.substr(0, host.find('%')));
  if (!address || std::cmp_greater_equal(connection_count.load(), kMaxConnectionCount)) co_return;
  ++connection_count;
  co_await Connection(service, *stream, *address).serve();
  --connection_count;
}

}  // namespace

Task<> serve_nfs(const NfsService& service, Listener& listener) {
  Metric& connection_count = get_metric(MetricType::gauge, "fhv_nfs_connections", "Open NFS connections.");
  TaskScope connections;
  while (true) connections.spawn(serve_connection(service, co_await listener.accept_stream(), connection_count));
}

}  // namespace fhv::file
