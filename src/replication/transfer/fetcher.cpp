#include "replication/transfer/fetcher.h"

#include <algorithm>

#include "base/try.h"
#include "replication/transfer/record.h"
#include "store/packed_changes.h"

namespace fhv {
namespace {

constexpr CallOptions kFragmentOptions{Channel::bulk, 30s};
// A reply is overdue after this time plus so many typical latencies. It waits at a slow source, so the window serves
// the others until it has arrived. A source that is usually that slow gets one request at a time, outside the window.
constexpr Duration kOverdueTime = 10ms;
constexpr int kOverdueFactor = 3;
// If the queue seems too long for this time, the routes may have changed, and the base delays are measured anew.
constexpr Duration kBaseLifetime = 5s;
// Without a probe's reply for this long, the fragments stand in for the probes: UDP may be blocked.
constexpr Duration kProbeLifetime = 2s;
constexpr double kMaxReservedSeconds = 0.5;  // Of the link's time.

// A source is late beyond this part of the reply target. The bound lets one that has recovered be noticed.
constexpr double kToleratedPart = 0.5;
constexpr double kMaxLateness = 6;

// One outlier at most doubles the average, and the first prompt reply ends a run of them.
void update_average(Duration& average, Duration sample) {
  average += average == Duration() ? sample : std::min((sample - average) / 4, average);
  average = std::min(average, 4 * sample);
}

}  // namespace

// Requests outlive a cancelled fetch, since their replies still cross the link.
struct Fetcher::Fetch {
  std::shared_ptr<FetchOrder> order;
  Path& path;
  Flow* flow = nullptr;  // Null once nothing is left to request.
  std::size_t requested_size = 0;
  ByteChain fragments;
  std::vector<std::uint64_t> checksums;  // Of the collected records.
  Future<Status> result;
};

Task<Result<FetchedPayload>> Fetcher::fetch_payload(std::shared_ptr<FetchOrder> order) {
  if (order->size == 0) co_return FetchedPayload{};
  struct Registration {
    Fetcher& fetcher;
    std::shared_ptr<Fetch> fetch;
    ~Registration() {
      fetch->result.set_value({});
      fetcher.stop_requests(*fetch);
    }
  };
  const auto fetch = std::make_shared<Fetch>(Fetch{order, paths_[order->source_name], order->flow.get()});
  const Registration registration{*this, fetch};
  fetches_.push_back(fetch);
  ++fetch->flow->fetch_count;
  request_fragments();
  FHV_TRY(co_return, co_await fetch->result);
  if (order->writer) co_return FetchedPayload{};
  FetchedPayload payload{std::move(fetch->fragments)};
  if (!order->is_streamed) co_return payload;
  // In this order, the bytes are never without a checksum.
  payload.checksum = compute_payload_checksum(payload.fragments);
  for (std::size_t index = 0; const Bytes& record : payload.fragments)
    FHV_TRY(co_return, verify_payload_checksum(fetch->checksums[index++], compute_payload_checksum({&record, 1})));
  co_return payload;
}

Duration Fetcher::get_latency(const std::string& source_name) const {
  const auto path = paths_.find(source_name);
  return path == paths_.end() || path->second.latency == Duration() ? typical_latency_ : path->second.latency;
}

void Fetcher::stop_requests(Fetch& fetch) {
  if (fetch.flow == nullptr) return;
  --std::exchange(fetch.flow, nullptr)->fetch_count;
  std::erase_if(fetches_, [&](const auto& other) { return other.get() == &fetch; });
}

// Every call to the host waits behind the reserved bytes. So they occupy the link for two short intervals, which lets
// them double per round trip on a faster one, or for as long as other traffic does in a fragment's latency.
std::size_t Fetcher::get_request_size(const Flow& flow) const {
  const double other_rate = std::max(long_bursts_.get_peak_rate() - static_cast<double>(window_.get_host_rate()), 0.0);
  const double other_bytes = std::min(other_rate * std::chrono::duration<double>(typical_latency_).count(),
                                      long_bursts_.get_peak_rate() * kMaxReservedSeconds);
  const std::size_t limit = std::max(2 * short_bursts_.get_peak_bytes(), static_cast<std::size_t>(other_bytes));
  return window_.get_request_size(flow.reserved_bytes, limit);
}

void Fetcher::request_fragments() {
  if (std::exchange(is_requesting_, true)) return;
  while (std::shared_ptr<Fetch> fetch = choose_fetch()) {
    const std::size_t fragment_size = get_request_size(*fetch->flow);
    if (fetch->order->is_abandoned) {
      fail_fetch(*fetch, {ErrorCode::busy, "the fetch was abandoned"});
    } else {
      scope_.spawn(fetch_fragment(std::move(fetch), fragment_size));
    }
  }
  is_requesting_ = false;
}

// A lottery, in which the flows share the bytes by their weights. A late source supplies less, so that it does not
// occupy the window that the others could use.
std::shared_ptr<Fetcher::Fetch> Fetcher::choose_fetch() const {
  const auto tolerated_latency = static_cast<double>(window_.get_reply_target().count()) * kToleratedPart;
  const bool has_space = window_.get_request_size() > 0;
  const auto is_eligible = [&](const Fetch& fetch) {
    return fetch.path.overdue_count == 0 &&
           (has_space || (fetch.flow->reserved_bytes > 0 && get_request_size(*fetch.flow) > 0));
  };
  const auto count_tickets = [&](const Fetch& fetch) {
    if (!is_eligible(fetch)) return 0.0;
    const double lateness =
        std::clamp(static_cast<double>(fetch.path.latency.count()) / tolerated_latency, 1.0, kMaxLateness);
    return fetch.flow->weight / fetch.flow->fetch_count / (lateness * lateness);
  };
  double ticket = 0;
  for (const auto& fetch : fetches_) ticket += count_tickets(*fetch);
  if (ticket == 0) return nullptr;
  ticket *= static_cast<double>(draw_random() >> 11) * 0x1p-53;
  const Flow* winner = nullptr;
  for (auto fetch = fetches_.begin(); fetch != fetches_.end() && ticket >= 0; ++fetch) {
    if (is_eligible(**fetch)) winner = (*fetch)->flow;
    ticket -= count_tickets(**fetch);
  }
  return *std::ranges::find(fetches_, winner, [](const auto& fetch) { return fetch->flow; });
}

Task<> Fetcher::fetch_fragment(std::shared_ptr<Fetch> fetch, std::size_t fragment_size) {
  const FetchOrder& order = *fetch->order;
  const std::size_t unrequested_size = order.size - fetch->requested_size;
  std::size_t length =
      unrequested_size / std::max<std::size_t>((unrequested_size + fragment_size / 2) / fragment_size, 1);
  if (order.writer && length < unrequested_size) {
    constexpr std::size_t kUnit = PayloadWriter::kAlignment;
    length = std::min(std::max(length / kUnit, 1UZ) * kUnit, unrequested_size);
  }
  const FetchFragmentRequest request{order.staged_id, fetch->requested_size, length};
  const std::size_t index = fetch->fragments.size();
  fetch->fragments.emplace_back();
  fetch->checksums.emplace_back();
  fetch->requested_size += length;
  if (fetch->requested_size == order.size) stop_requests(*fetch);

  Path& path = fetch->path;
  const Instant start = get_time();
  const PullWindow::Request slot = window_.start_request(length);
  unprobed_bytes_ += length;
  send_probe(order.source_name, path);
  const Future<Result<Bytes>> pending = transport_.start_request(order.source_name, request, kFragmentOptions);
  const Duration timeout = kOverdueTime + kOverdueFactor * typical_latency_;
  const bool is_overdue = path.latency > timeout || !co_await pending.wait_for(timeout);
  if (is_overdue) {
    ++path.overdue_count;
    window_.release_request(slot);
    request_fragments();
  }
  Result<FetchFragmentReply> reply = co_await Transport::decode_reply<FetchFragmentReply>(pending);
  if (const std::size_t size = length + (order.is_streamed ? kRecordTrailerSize : 0);
      reply && reply->data.size() != size) {
    reply = make_error(ErrorCode::corrupt, "a fragment has {} bytes, not {}", reply->data.size(), size);
  }
  if (reply) record_latency(path, slot, get_time() - start, is_overdue);
  if (is_overdue) {
    --path.overdue_count;
  } else {
    window_.release_request(slot);
  }

  if (!reply) fail_fetch(*fetch, std::move(reply.error()));
  request_fragments();
  if (fetch->result.is_ready()) co_return;
  if (Status accepted = accept_fragment(*fetch, index, request, std::move(reply->data)); !accepted)
    fail_fetch(*fetch, std::move(accepted.error()));
}

Status Fetcher::accept_fragment(Fetch& fetch, std::size_t index, const FetchFragmentRequest& request, Bytes data) {
  FetchOrder& order = *fetch.order;
  if (order.is_streamed) fetch.checksums[index] = take_record_checksum(data, request);
  if (order.writer) {
    FHV_TRY(return, order.writer->write_record(request.offset, data, fetch.checksums[index]));
  } else {
    fetch.fragments[index] = std::move(data);
  }
  order.received_size += request.length;
  if (order.received_size == order.size) fetch.result.set_value({});
  return {};
}

void Fetcher::fail_fetch(Fetch& fetch, Error error) {
  stop_requests(fetch);
  fetch.result.set_value(std::unexpected(std::move(error)));
}

void Fetcher::send_probe(const std::string& source_name, Path& path) {
  const Instant now = get_time();
  if (now < next_probe_time_ || unprobed_bytes_ < PullWindow::kProbeIntervalBytes) return;
  if (path.pending_probe && path.pending_probe->is_ready()) return;
  unprobed_bytes_ = 0;
  next_probe_time_ = now + window_.get_probe_interval();
  // A further request for the same answer replaces one that was lost.
  if (!path.pending_probe) path.pending_probe.emplace();
  transport_.send_timed_echo_request(source_name, *path.pending_probe);
}

// A new source's first sample has waited in the same queue as the others.
Duration Fetcher::measure_delay(PathDelay& path_delay, const TransitTimes& times) {
  const Duration round_trip = times.outbound + times.inbound;
  least_round_trip_ = std::min(least_round_trip_, round_trip);
  return path_delay.record_sample(times, std::clamp(queue_delay_, Duration(), round_trip - least_round_trip_));
}

void Fetcher::record_probe(Path& path, const TransitTimes& times) {
  queue_delay_ = measure_delay(path.probes, times);
  const Duration outbound_delay = times.outbound + times.inbound - path.probes.get_base_round_trip() - queue_delay_;
  window_.record_probe(PullWindow::Probe{queue_delay_, outbound_delay, least_round_trip_});
}

void Fetcher::record_latency(Path& path, const PullWindow::Request& request, Duration latency, bool is_overdue) {
  const Instant now = get_time();
  for (BurstMeter* meter : {&short_bursts_, &long_bursts_}) meter->record_arrival(request.byte_count, now);
  if (now - short_queue_time_ > kBaseLifetime) {
    for (auto& [source_name, other] : paths_) other.probes = other.replies = {};
    least_round_trip_ = Duration::max();
    queue_delay_ = {};
  }
  Duration reply_delay = measure_delay(path.replies, {.inbound = latency});
  if (path.pending_probe && path.pending_probe->is_ready()) {
    record_probe(path, std::exchange(path.pending_probe, {})->get_value());
    probe_expiry_time_ = now + kProbeLifetime;
  } else if (now >= probe_expiry_time_) {
    window_.record_probe(std::nullopt);
    // A queue delays every reply, and a late thread only some.
    queue_delay_ = std::min(reply_delay, queue_delay_ + (reply_delay - queue_delay_) / 8);
  }
  reply_delay = std::max(reply_delay, latency - path.probes.get_base_round_trip());
  update_average(path.latency, latency);
  update_average(typical_latency_, latency);
  if (queue_delay_ <= window_.get_queue_target()) short_queue_time_ = now;
  const Duration queue_delay = std::min(queue_delay_, reply_delay);
  window_.record_reply(request, {latency, is_overdue ? queue_delay : reply_delay, queue_delay});
}

}  // namespace fhv
