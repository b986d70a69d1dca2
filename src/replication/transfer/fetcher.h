#pragma once

#include <atomic>
#include <list>
#include <map>

#include "protocol/peer_messages.h"
#include "replication/transfer/burst_meter.h"
#include "replication/transfer/path_delay.h"
#include "replication/transfer/pull_window.h"
#include "store/payload_stream.h"

namespace fhv {

// One volume's transfer from one source.
struct Flow {
  std::atomic<double> weight = 1;               // Its claim on the window, relative to the node's other flows.
  std::atomic<int> fetch_count = 0;             // Those with bytes left to request.
  std::atomic<std::size_t> reserved_bytes = 0;  // See PullWindow::get_request_size.
};

// One payload to fetch. The event loop and the Fetcher's thread share it.
struct FetchOrder {
  std::string source_name;
  std::uint64_t staged_id = 0;
  std::size_t size = 0;
  bool is_streamed = false;
  std::shared_ptr<Flow> flow;
  std::shared_ptr<PayloadWriter> writer;  // Takes the records of a streamed payload. If null, they are collected.

  std::atomic<std::size_t> received_size = 0;
  std::atomic<bool> is_abandoned = false;
};

// What no writer has taken.
struct FetchedPayload {
  ByteChain fragments;
  std::uint64_t checksum = 0;  // Their compute_payload_checksum, if they are streamed.
};

// Fetches payloads on one thread, in fragments that it requests only while the window has space.
class Fetcher {
 public:
  Fetcher(Transport& transport, PullWindow& window) : transport_(transport), window_(window) {}

  // Fails with `corrupt` if the source cannot read a streamed payload, and with `busy` if the order is abandoned.
  Task<Result<FetchedPayload>> fetch_payload(std::shared_ptr<FetchOrder> order);
  // The recent latency of a source's fragments, or a typical one.
  Duration get_latency(const std::string& source_name) const;

 private:
  struct Path {
    PathDelay probes;
    PathDelay replies;  // Includes the processes' delays.
    std::optional<Future<TransitTimes>> pending_probe;
    Duration latency{};     // A moving average of its fragments.
    int overdue_count = 0;  // Requests that no longer count towards the window.
  };
  struct Fetch;

  std::size_t get_request_size(const Flow& flow) const;
  void request_fragments();
  std::shared_ptr<Fetch> choose_fetch() const;
  void stop_requests(Fetch& fetch);
  Task<> fetch_fragment(std::shared_ptr<Fetch> fetch, std::size_t fragment_size);
  static Status accept_fragment(Fetch& fetch, std::size_t index, const FetchFragmentRequest& request, Bytes data);
  void fail_fetch(Fetch& fetch, Error error);
  void send_probe(const std::string& source_name, Path& path);
  Duration measure_delay(PathDelay& path_delay, const TransitTimes& times);
  void record_probe(Path& path, const TransitTimes& times);
  void record_latency(Path& path, const PullWindow::Request& request, Duration latency, bool is_overdue);

  Transport& transport_;
  PullWindow& window_;
  BurstMeter short_bursts_{25ms};
  BurstMeter long_bursts_{125ms};  // On a slow link, one fragment takes longer than the short interval.
  std::map<std::string, Path> paths_;
  std::list<std::shared_ptr<Fetch>> fetches_;  // With bytes left to request, oldest first.
  Instant next_probe_time_;
  std::size_t unprobed_bytes_ = PullWindow::kProbeIntervalBytes;
  Instant probe_expiry_time_;                    // Until then, the last probe's result applies.
  Duration least_round_trip_ = Duration::max();  // Of all sources.
  Duration queue_delay_{};                       // The latest estimate, from any source.
  Instant short_queue_time_;                     // When that was last within its target.
  Duration typical_latency_{};                   // A moving average of all fragments.
  bool is_requesting_ = false;
  TaskScope scope_;
};

}  // namespace fhv
