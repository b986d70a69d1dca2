#include "replication/transfer/receiver.h"

#include <ranges>

#include "io/threads.h"

namespace fhv {
namespace {

// A lane receives 1 to 2 GiB/s.
constexpr std::size_t kMaxLaneCount = 8;  // Per host.
constexpr std::size_t kCpusPerLane = 4;
constexpr Duration kLoadInterval = 20ms;
// A lane is added above the first mean load, and removed if the others would stay below the second.
constexpr double kMaxLaneLoad = 0.75, kMinLaneLoad = 0.6;

}  // namespace

class Receiver::Lane {
 public:
  using Completion = std::move_only_function<void(Result<FetchedPayload>, Duration latency)>;

  explicit Lane(std::unique_ptr<TransportThread> thread) : thread_(std::move(thread)) {
    thread_->post([this](Transport& transport) { state_.emplace(transport); });
  }
  ~Lane() {
    thread_->post([this](Transport&) { state_.reset(); });
    thread_.reset();
  }

  // Calls `complete` on the event loop. `source` is the entry of the order's source, if that is known.
  void start_fetch(std::shared_ptr<FetchOrder> order, std::optional<NodeEntry> source, Completion complete) {
    pending_bytes_ += order->size;
    thread_->post([this, order = std::move(order), source = std::move(source),
                   complete = std::move(complete)](Transport& transport) mutable {
      if (source) transport.supply_nodes({*source}, source->name);
      state_->scope.spawn(run_fetch(std::move(order), std::move(complete)));
    });
  }
  void change_window(std::move_only_function<void(PullWindow&)> change) {
    thread_->post([this, change = std::move(change)](Transport&) mutable {
      change(state_->window);
      rate_ = state_->window.get_rate();
    });
  }

  std::uint64_t get_pending_bytes() const { return pending_bytes_; }
  std::uint64_t get_rate() const { return rate_; }
  // The thread's recent load; see compute_thread_load.
  double get_load() const { return load_; }

 private:
  // Only for the thread.
  struct State {
    explicit State(Transport& transport) : fetcher(transport, window) {}
    PullWindow window;
    Fetcher fetcher;
    Instant load_time;
    TaskScope scope;
  };

  Task<> run_fetch(std::shared_ptr<FetchOrder> order, Completion complete) {
    Result<FetchedPayload> result = co_await state_->fetcher.fetch_payload(order);
    rate_ = state_->window.get_rate();
    pending_bytes_ -= order->size;
    measure_load();
    replier_.post_reply([complete = std::move(complete), result = std::move(result),
                         latency = state_->fetcher.get_latency(order->source_name)]() mutable {
      complete(std::move(result), latency);
    });
  }

  void measure_load() {
    const Instant now = get_time();
    if (now < state_->load_time + kLoadInterval) return;
    state_->load_time = now;
    load_ = replier_.measure_load(now);
  }

  std::unique_ptr<TransportThread> thread_;
  TransportThread& replier_ = *thread_;
  std::optional<State> state_;
  std::atomic<double> load_ = 0;
  std::atomic<std::uint64_t> pending_bytes_ = 0;
  std::atomic<std::uint64_t> rate_ = PullWindow().get_rate();
};

Receiver::Receiver(Transport& transport) : transport_(transport) {}
Receiver::~Receiver() = default;

Future<Result<FetchedPayload>> Receiver::start_fetch(const std::shared_ptr<FetchOrder>& order) {
  Future<Result<FetchedPayload>> result;
  Lane* lane = choose_lane();
  if (lane == nullptr) {
    result.set_value(make_error(ErrorCode::unreachable, "the process has no descriptors for a transfer's thread"));
    return result;
  }
  const Future<std::optional<NodeEntry>> source = transport_.look_up_node(order->source_name);
  lane->start_fetch(order, source.is_ready() ? source.get_value() : std::nullopt,
                    [result, order, latencies = latencies_](Result<FetchedPayload> payload, Duration latency) {
                      latencies->typical = latencies->by_source[order->source_name] = latency;
                      result.set_value(std::move(payload));
                    });
  return result;
}

Receiver::Lane* Receiver::choose_lane() {
  if (get_time() >= load_time_ + kLoadInterval) adjust_lane_count();
  if (lanes_.size() < active_count_) {
    if (std::unique_ptr<TransportThread> thread = transport_.start_thread()) {
      lanes_.push_back(std::make_unique<Lane>(std::move(thread)));
    } else if (lanes_.empty()) {
      return nullptr;
    }
    active_count_ = lanes_.size();
    divide_share();
  }
  return std::ranges::min_element(lanes_ | std::views::take(active_count_), {}, &Lane::get_pending_bytes)->get();
}

// The nodes of a host share its lanes as they share the link, so the one with a huge volume does not end last.
void Receiver::adjust_lane_count() {
  static const std::size_t host_count = std::min(count_available_cpus() / kCpusPerLane, kMaxLaneCount);
  const std::size_t max_count =
      std::max(static_cast<std::size_t>(share_ * (static_cast<double>(host_count) + 0.5)), 1UZ);
  load_time_ = get_time();
  double load = 0;
  for (const auto& lane : lanes_ | std::views::take(active_count_)) load += lane->get_load();
  const auto count = static_cast<double>(active_count_);
  if (load > kMaxLaneLoad * count && active_count_ < max_count) {
    ++active_count_;
  } else if (load < kMinLaneLoad * (count - 1) || active_count_ > max_count) {
    --active_count_;
  } else {
    return;
  }
  divide_share();
}

void Receiver::set_share(double share, std::uint64_t sibling_rate, TenantLoad tenant_load) {
  share_ = share;
  sibling_rate_ = sibling_rate;
  tenant_load_ = tenant_load;
  divide_share();
}

// To each other, the lanes are like the nodes of a host.
void Receiver::divide_share() {
  const std::uint64_t host_rate = get_host_rate();
  for (const auto& lane : lanes_ | std::views::take(active_count_)) {
    lane->change_window([share = share_ / static_cast<double>(active_count_), tenant_load = tenant_load_,
                         other_rate = host_rate - std::min(host_rate, lane->get_rate())](PullWindow& window) {
      window.set_share(share, other_rate, tenant_load);
    });
  }
}

void Receiver::restart() {
  sibling_rate_ = 0;
  active_count_ = 1;
  for (const auto& lane : lanes_) lane->change_window([](PullWindow& window) { window.restart(); });
}

std::uint64_t Receiver::get_rate() const {
  std::uint64_t rate = lanes_.empty() ? PullWindow().get_rate() : 0;
  for (const auto& lane : lanes_ | std::views::take(active_count_)) rate += lane->get_rate();
  return rate;
}

Duration Receiver::get_latency(const std::string& source_name) const {
  const auto found = latencies_->by_source.find(source_name);
  return found == latencies_->by_source.end() ? latencies_->typical : found->second;
}

}  // namespace fhv
