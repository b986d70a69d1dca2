#include "replication/transfer/fetcher.h"

#include <algorithm>

namespace fhv {
namespace {

constexpr CallOptions kFragmentOptions{Channel::bulk, 30s};
// A reply is overdue after this time plus so many times its source's last latency. The window then serves the others.
constexpr Duration kOverdueTime = 20ms;
constexpr int kOverdueFactor = 4;
// Bounds how much less a source is asked for its latency, so that one that has recovered is noticed.
constexpr int kMaxLatencyRatio = 16;
// If no reply was on time for this long, the routes may have changed, and the base latencies are measured anew.
constexpr Duration kBaseLifetime = 2s;

}  // namespace

// Requests outlive a cancelled fetch, since their replies still cross the link.
struct Fetcher::Fetch {
  std::string source_name;
  Path& path;
  std::uint64_t staged_id = 0;
  std::size_t size = 0;
  Flow* flow = nullptr;  // Null once nothing is left to request.
  FragmentObserver observer;
  std::size_t requested_size = 0;
  std::size_t received_size = 0;
  ByteChain fragments;
  Future<Status> result;
};

Task<Result<ByteChain>> Fetcher::fetch_staged(std::string source_name, std::uint64_t staged_id, std::size_t size,
                                              Flow& flow, FragmentObserver observer) {
  if (size == 0) co_return ByteChain{};
  Path& path = paths_[source_name];
  struct Registration {
    Fetcher& fetcher;
    std::shared_ptr<Fetch> fetch;
    ~Registration() {
      fetch->result.set_value({});
      fetcher.stop_requests(*fetch);
    }
  };
  const auto fetch = std::make_shared<Fetch>(Fetch{source_name, path, staged_id, size, &flow, std::move(observer)});
  const Registration registration{*this, fetch};
  fetches_.push_back(fetch);
  ++flow.fetch_count;
  request_fragments();
  if (Status fetched = co_await fetch->result; !fetched) co_return std::unexpected(std::move(fetched.error()));
  co_return std::move(fetch->fragments);
}

void Fetcher::stop_requests(Fetch& fetch) {
  if (fetch.flow == nullptr) return;
  --std::exchange(fetch.flow, nullptr)->fetch_count;
  std::erase_if(fetches_, [&](const auto& other) { return other.get() == &fetch; });
}

void Fetcher::request_fragments() {
  if (std::exchange(is_requesting_, true)) return;
  while (const std::size_t fragment_size = window_.get_request_size()) {
    std::shared_ptr<Fetch> fetch = choose_fetch();
    if (!fetch) break;
    scope_.spawn(fetch_fragment(std::move(fetch), fragment_size));
  }
  is_requesting_ = false;
}

// A lottery. Each flow occupies the window in proportion to its weight, so a source with twice the latency supplies
// half the bytes, and a busy one leaves the chunks to the volume's other copy.
std::shared_ptr<Fetcher::Fetch> Fetcher::choose_fetch() const {
  const auto count_tickets = [&](const Fetch& fetch) {
    if (fetch.path.overdue_count > 0) return 0.0;
    const Duration latency = std::clamp(fetch.path.latency, typical_latency_ / 2, typical_latency_ * kMaxLatencyRatio);
    return fetch.flow->weight / fetch.flow->fetch_count / static_cast<double>(latency.count() + 1);
  };
  double ticket = 0;
  for (const auto& fetch : fetches_) ticket += count_tickets(*fetch);
  if (ticket == 0) return nullptr;
  ticket *= static_cast<double>(draw_random() >> 11) * 0x1p-53;
  const Flow* winner = nullptr;
  for (auto fetch = fetches_.begin(); fetch != fetches_.end() && ticket >= 0; ++fetch) {
    if ((*fetch)->path.overdue_count == 0) winner = (*fetch)->flow;
    ticket -= count_tickets(**fetch);
  }
  return *std::ranges::find(fetches_, winner, [](const auto& fetch) { return fetch->flow; });
}

Task<> Fetcher::fetch_fragment(std::shared_ptr<Fetch> fetch, std::size_t fragment_size) {
  const std::size_t unrequested_size = fetch->size - fetch->requested_size;
  const std::size_t length =
      unrequested_size / std::max<std::size_t>((unrequested_size + fragment_size / 2) / fragment_size, 1);
  // A source of version 0.2 raises its own rate for as long as it hears of deliveries without a delay.
  const FetchFragmentRequest request{fetch->staged_id, fetch->requested_size, length, {}, {length}};
  const std::size_t index = fetch->fragments.size();
  fetch->fragments.emplace_back();
  fetch->requested_size += length;
  if (fetch->requested_size == fetch->size) stop_requests(*fetch);

  Path& path = fetch->path;
  const Instant start = get_time();
  const PullWindow::Request slot = window_.start_request(length);
  const Future<Result<Bytes>> pending = transport_.start_request(fetch->source_name, request, kFragmentOptions);
  const bool is_overdue =
      !co_await pending.wait_for(kOverdueTime + kOverdueFactor * std::max(path.latency, typical_latency_));
  if (is_overdue) {
    ++path.overdue_count;
    window_.release_request(slot);
    request_fragments();
  }
  Result<FetchFragmentReply> reply = co_await Transport::decode_reply<FetchFragmentReply>(pending);
  if (reply && reply->data.size() != length) {
    reply = make_error(ErrorCode::corrupt, "a fragment has {} bytes, not {}", reply->data.size(), length);
  }
  if (reply) record_latency(path, slot, get_time() - start);
  if (is_overdue) {
    --path.overdue_count;
  } else {
    window_.release_request(slot);
  }

  if (!fetch->result.is_ready()) {
    if (reply && !fetch->observer(length)) reply = make_error(ErrorCode::busy, "the fetch was abandoned");
    if (reply) {
      fetch->fragments[index] = std::move(reply->data);
      fetch->received_size += length;
      if (fetch->received_size == fetch->size) fetch->result.set_value({});
    } else {
      stop_requests(*fetch);
      fetch->result.set_value(std::unexpected(std::move(reply.error())));
    }
  }
  request_fragments();
}

void Fetcher::record_latency(Path& path, const PullWindow::Request& request, Duration latency) {
  if (get_time() - typical_arrival_ > kBaseLifetime) {
    for (auto& [source_name, other] : paths_) other.base_latency = {};
    typical_delay_ = {};
    least_latency_ = latency;
  }
  least_latency_ = std::min(least_latency_, latency);
  // A new source's first reply has waited in the same queue as the others.
  if (path.base_latency == Duration()) path.base_latency = std::max(latency - typical_delay_, least_latency_);
  path.base_latency = std::min(path.base_latency, latency);
  path.latency = latency;
  if (!window_.record_reply(request, latency, latency - path.base_latency)) return;
  typical_arrival_ = get_time();
  typical_latency_ = latency;
  typical_delay_ = latency - path.base_latency;
}

}  // namespace fhv
