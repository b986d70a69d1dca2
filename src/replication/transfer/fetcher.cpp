#include "replication/transfer/fetcher.h"

#include <algorithm>

namespace fhv {
namespace {

constexpr CallOptions kFragmentOptions{Channel::bulk, 30s};
// Requests beyond the round trip's worth, shared by all flows. They wait at the sources so that those links never idle.
constexpr double kSpareFragmentCount = 8;
constexpr int kMaxWindow = 64;
// An older delay says nothing about the source's queue now.
constexpr Duration kMaxDelayAge = 20ms;

}  // namespace

struct Fetcher::Fetch {
  const std::string& source_name;
  Path& path;
  FetchObserver& observer;
  std::size_t size = 0;
  Bytes payload;
  int outstanding_count = 0;
  std::optional<Error> error;
};

// One outstanding request of a flow.
class Fetcher::WindowSlot {
 public:
  WindowSlot(Path& path, std::uint64_t flow_id) : path_(&path), flow_id_(flow_id) {
    ++path.outstanding_counts[flow_id];
  }
  WindowSlot(WindowSlot&& other) noexcept : path_(std::exchange(other.path_, nullptr)), flow_id_(other.flow_id_) {}
  ~WindowSlot() {
    if (path_ == nullptr) return;
    if (--path_->outstanding_counts[flow_id_] == 0) path_->outstanding_counts.erase(flow_id_);
    path_->changed.notify_all();
  }

 private:
  Path* path_;
  std::uint64_t flow_id_;
};

Fetcher::Fetcher(Transport& transport)
    : transport_(transport),
      pacer_([&transport] { return transport.get_foreground_traffic().received_bytes; },
             [this](Duration duration) { hold_sources(duration); }) {}

// Requests that wait at their sources would otherwise be answered in the middle of a tenant's burst.
void Fetcher::hold_sources(Duration duration) {
  for (const auto& [source_name, path] : paths_) {
    if (path.outstanding_counts.empty()) continue;
    HoldFlowsRequest request{.duration_us = static_cast<std::uint64_t>(duration / 1us)};
    for (const auto& [flow_id, count] : path.outstanding_counts) request.flow_ids.push_back(flow_id);
    static_cast<void>(transport_.start_request(source_name, request, kFragmentOptions));
  }
}

std::size_t Fetcher::get_fragment_size(const Path& path) {
  return std::clamp(path.source_fragment_size, kKiB, pacer_.get_estimator().get_fragment_size());
}

int Fetcher::get_window(const Path& path, const TransferFlow& flow) {
  const RateEstimator& estimator = pacer_.get_estimator();
  const double round_trip_seconds =
      std::chrono::duration<double>(path.minimum_round_trip).count() + 2 * estimator.get_external_delay_seconds();
  const double fragment_count =
      estimator.get_capacity() * round_trip_seconds / static_cast<double>(estimator.get_fragment_size());
  const double shared_count = (kSpareFragmentCount + fragment_count) * pacer_.get_share(flow);
  return 1 + static_cast<int>(std::min<double>(shared_count + 0.5, kMaxWindow));
}

Task<Result<Bytes>> Fetcher::fetch_staged(std::string source_name, std::uint64_t staged_id, std::size_t size,
                                          FetchObserver& observer) {
  Fetch fetch{source_name, paths_[source_name], observer, size};
  TaskScope fragments;
  for (std::size_t offset = 0; offset < size && !fetch.error;) {
    const TransferFlow flow = observer.get_flow();
    const auto outstanding = fetch.path.outstanding_counts.find(flow.id);
    if (outstanding != fetch.path.outstanding_counts.end() && outstanding->second >= get_window(fetch.path, flow)) {
      co_await fetch.path.changed.wait();
      continue;
    }
    WindowSlot slot(fetch.path, flow.id);
    const std::size_t fragment_size = get_fragment_size(fetch.path);
    const std::size_t length = size - offset < fragment_size + fragment_size / 4 ? size - offset : fragment_size;
    co_await pacer_.acquire(flow, length);
    ++fetch.outstanding_count;
    Delivery delivery = std::exchange(fetch.path.unreported, {});
    delivery.is_delay_outdated = get_time() - fetch.path.last_delivery_time > kMaxDelayAge;
    fragments.spawn(fetch_fragment(fetch, {staged_id, offset, length, flow, delivery}, std::move(slot)));
    offset += length;
  }
  while (fetch.outstanding_count > 0 && !fetch.error) co_await fetch.path.changed.wait();
  if (fetch.error) co_return std::unexpected(std::move(*fetch.error));
  co_return std::move(fetch.payload);
}

Task<> Fetcher::fetch_fragment(Fetch& fetch, FetchFragmentRequest request, WindowSlot) {
  const Instant start = get_time();
  Result<FetchFragmentReply> reply = co_await transport_.call(fetch.source_name, request, kFragmentOptions);
  --fetch.outstanding_count;
  if (reply && reply->data.size() != request.length) {
    reply = make_error(ErrorCode::corrupt, "a fragment has {} bytes, not {}", reply->data.size(), request.length);
  }
  if (!reply) {
    fetch.error = std::move(reply.error());
    co_return;
  }
  const Instant now = get_time();
  Path& path = fetch.path;
  const Duration one_way_delay = now.time_since_epoch() - 1us * reply->send_time_us;
  const Duration queueing_delay = one_way_delay - path.one_way_delay.add_sample(one_way_delay);
  const Delivery delivery{request.length, static_cast<std::uint64_t>(queueing_delay / 1us)};
  pacer_.charge_foreground();
  pacer_.add_delivery(delivery);
  path.unreported = {path.unreported.byte_count + delivery.byte_count, delivery.queueing_delay_us};
  path.last_delivery_time = now;
  path.minimum_round_trip = path.round_trip.add_sample(now - start);
  path.source_fragment_size = reply->fragment_size;
  if (request.length == fetch.size) {
    fetch.payload = reply->data;
  } else {
    if (fetch.payload.empty()) fetch.payload = Bytes::allocate(fetch.size);
    std::ranges::copy(reply->data.view(), fetch.payload.mutable_data() + request.offset);
  }
  if (!fetch.observer.handle_fragment(*reply)) fetch.error = Error{ErrorCode::busy, "the fetch was abandoned"};
}

}  // namespace fhv
