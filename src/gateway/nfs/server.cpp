// Record marking over TCP (RFC 5531, section 11), and the limits on connections.

#include "gateway/nfs/server.h"

#include <bit>

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "client/caller_connection.h"
#include "gateway/nfs/reply_writer.h"
#include "io/deadline_timer.h"
#include "io/scoped_amount.h"
#include "volume/file/export_rules.h"

namespace fhv::file {
namespace {

constexpr std::size_t kMaxConnectionCount = 4096;
// Per connection, and until the reply is sent. Further calls wait in the socket.
constexpr std::size_t kMaxPendingCallCount = 64;
constexpr std::size_t kMaxStalledCallCount = 192;            // In addition; see TreeCalls.
constexpr std::size_t kMaxUnreservedRecordSize = 2 * kKiB;   // Above a call's header and first file handle.
constexpr std::size_t kMaxBufferedFragmentSize = 64 * kKiB;  // A larger one is read only after its reservation.
constexpr std::size_t kMaxRecordSize = kMaxNfsTransferSize + 4 * kKiB;
constexpr std::size_t kLargeRecordSize = kMaxNfsTransferSize / 4;
constexpr std::size_t kMaxFragmentCount = 1024;
constexpr Duration kFirstCallTimeout = 10s;
constexpr Duration kRecordTimeout = 60s;
constexpr Duration kIdleTimeout = 6min;  // Linux closes an idle connection itself after 5 minutes.
constexpr Duration kReplyTimeout = 3min;

// The addresses whose connection for several trees the gateway has closed, until they reconnect.
using SharingAddresses = std::multiset<std::string>;

class Connection {
 public:
  Connection(const NfsService& service, SharingAddresses& sharing_addresses, Stream& stream, std::string address)
      : service_(service),
        sharing_addresses_(sharing_addresses),
        stream_(stream),
        peer_{std::move(address), &connection_} {
    connection_.require_proof([this](ProbeKind kind) { return writer_.send_probe(kind); });
    connection_.has_few_probes = true;
    if (sharing_addresses_.extract(peer_.address)) peer_.tree_calls.mark_shared();
    peer_.on_discarded_mutation = [this](VolumeId tree) { scope_.spawn(request_resends(tree)); };
  }

  Task<> serve() {
    scope_.spawn(close_when_stalled());
    for (Duration timeout = kFirstCallTimeout;; timeout = kIdleTimeout) {
      timer_.clear_deadline();
      while (!can_read_call()) co_await call_finished_.wait_for(TreeCalls::kStallTime / 2);
      timer_.set_timeout(timeout);
      Result<Record> record = co_await read_record();
      if (!record) {
        if (record.error().code == ErrorCode::invalid_argument) close_connection(record.error());
        co_return;
      }
      scope_.spawn(answer_call(std::move(*record)));
    }
  }

 private:
  struct Record {
    ByteChain fragments;
    MemoryBudget::Reservation memory;
    bool exceeds_budget = false;
  };

  bool can_read_call() const {
    return pending_count_ < kMaxPendingCallCount ||
           pending_count_ <
               kMaxPendingCallCount + std::min(peer_.tree_calls.count_stalled_calls(), kMaxStalledCallCount);
  }

  Task<Result<Record>> read_record() {
    Record record;
    std::size_t size = 0;
    for (std::uint32_t mark = 0; (mark & kLastFragmentBit) == 0;) {
      const bool is_first = record.fragments.empty();
      is_between_records_ = is_first;
      const Result<Bytes> header = co_await reader_.read_exactly(sizeof mark);
      is_between_records_ = false;
      FHV_TRY(co_return, header);
      if (is_first) timer_.set_timeout(kRecordTimeout);
      std::memcpy(&mark, header->data(), sizeof mark);
      mark = std::byteswap(mark);
      const std::size_t length = mark & ~kLastFragmentBit;
      size += length;
      if (size > kMaxRecordSize || record.fragments.size() == kMaxFragmentCount) {
        co_return make_error(ErrorCode::invalid_argument, "a record of {} bytes exceeds {} bytes or {} fragments", size,
                             kMaxRecordSize, kMaxFragmentCount);
      }
      FHV_TRY_VALUE(
          co_return, start,
          co_await reader_.read_exactly(length > kMaxBufferedFragmentSize ? kMaxUnreservedRecordSize : length));
      const std::size_t max_size = (mark & kLastFragmentBit) != 0 ? size : kMaxRecordSize;
      if (is_first && max_size > kMaxUnreservedRecordSize)
        co_await reserve_memory(record, find_call_tree(service_, start.view()), max_size);
      if (start.size() == length) {
        record.fragments.push_back(std::move(start));
        continue;
      }
      reader_.unread(std::move(start));
      // Another connection's large write leaves first, so that the gateway and the owner work at the same time.
      if (size >= kLargeRecordSize) co_await defer_until_idle();
      FHV_TRY_VALUE(co_return, fragment, co_await reader_.read_exactly(length));
      record.fragments.push_back(std::move(fragment));
    }
    co_return record;
  }

  // A shared connection does not wait for one tree's memory. It reads the call only to refuse it.
  Task<> reserve_memory(Record& record, VolumeId tree, std::size_t size) {
    timer_.clear_deadline();
    const Duration timeout = tree == exhausted_tree_ ? 0s : TreeCalls::kStallTime;
    const Instant deadline = peer_.tree_calls.is_shared() ? get_time() + timeout : Instant::max();
    record.memory = co_await service_.memory->reserve_bytes({tree, peer_.address}, size, deadline);
    record.exceeds_budget = !record.memory;
    exhausted_tree_ = record.exceeds_budget ? std::optional(tree) : std::nullopt;
    if (record.exceeds_budget) record.memory = co_await service_.memory->reserve_bytes({{}, peer_.address}, size);
    timer_.set_timeout(kRecordTimeout);
  }

  Task<> answer_call(Record record) {
    const auto pending = std::make_shared<ScopedAmount>(pending_count_, 1, call_finished_);
    Bytes call = Bytes::concatenate(std::exchange(record.fragments, {}));
    Result<ByteChain> reply = co_await execute_rpc_call(service_, peer_, std::move(call), record.exceeds_budget);
    if (!reply) co_return close_connection(reply.error());
    if (reply->empty()) co_return;
    if (peer_.resends.needs_empty_input() && is_input_empty()) peer_.resends.record_empty_input();
    reply->back() = attach_owner(reply->back(), pending);
    writer_.send_reply(std::move(*reply));
  }

  Task<> close_when_stalled() {
    while (true) {
      const bool had_backlog = writer_.get_backlog_size() > 0;
      const std::uint64_t transferred_size = stream_.get_transferred_size();
      co_await sleep_for(kReplyTimeout);
      if (had_backlog && stream_.get_transferred_size() == transferred_size) stream_.shut_down();
    }
  }

  bool is_input_empty() const {
    return is_between_records_ && connection_.is_open() && (watch_ == nullptr || !watch_->has_read_ahead());
  }

  Task<> request_resends(VolumeId tree) {
    co_await wait_until_resendable(service_, peer_, tree);
    if (sharing_addresses_.size() == kMaxConnectionCount) sharing_addresses_.clear();
    if (peer_.tree_calls.is_shared()) sharing_addresses_.insert(peer_.address);
    log_message(LogLevel::info, "closing the NFS connection from {}, so that it resends its changes to tree {:016x}",
                stream_.get_peer_host(), tree.value);
    stream_.shut_down();
  }

  void close_connection(const Error& error) {
    log_message(LogLevel::warning, "closing the NFS connection from {}: {}", stream_.get_peer_host(), error.message);
    stream_.shut_down();
  }

  const NfsService& service_;
  SharingAddresses& sharing_addresses_;
  Stream& stream_;
  PeerWatch* const watch_ = stream_.watch_peer();
  SocketConnection connection_{watch_, /*is_pipelined=*/true};
  NfsPeer peer_;
  std::size_t pending_count_ = 0;
  Signal call_finished_;
  BufferedReader reader_{stream_};
  ReplyWriter writer_{stream_};
  DeadlineTimer timer_{[this] { stream_.shut_down(); }};
  std::optional<VolumeId> exhausted_tree_;  // That of the last reservation, if it failed.
  bool is_between_records_ = false;
  TaskScope scope_;
};

Task<> serve_connection(const NfsService& service, SharingAddresses& sharing_addresses, std::unique_ptr<Stream> stream,
                        std::string address, Metric& connection_count) {
  if (std::cmp_greater_equal(connection_count.load(), kMaxConnectionCount)) co_return;
  ++connection_count;
  co_await Connection(service, sharing_addresses, *stream, std::move(address)).serve();
  --connection_count;
}

}  // namespace

Task<> serve_nfs(const NfsService& service, Listener& listener, TrustedLocalClients trusted) {
  Metric& connection_count = get_metric(MetricType::gauge, "fhv_nfs_connections", "Open NFS connections.");
  SharingAddresses sharing_addresses;
  TaskScope connections;
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener.accept_stream();
    const std::string host = stream->get_peer_host();
    const Result<std::string> address = parse_export_address(host.substr(0, host.find('%')));
    if (!address) continue;
    if (const Status allowed = check_local_user(*stream, *address, trusted)) {
      connections.spawn(serve_connection(service, sharing_addresses, std::move(stream), *address, connection_count));
    } else {
      log_message(LogLevel::warning, "refusing the NFS connection from {}: {}", host, allowed.error().message);
    }
  }
}

}  // namespace fhv::file
