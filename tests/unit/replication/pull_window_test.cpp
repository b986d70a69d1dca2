// Runs the fetchers of one host against sources with endless data, on simulated links.

#include <gtest/gtest.h>

#include "replication/transfer/fetcher.h"
#include "replication/transfer/host_share.h"
#include "support/simulated_network.h"

namespace fhv {
namespace {

constexpr std::uint64_t kMegabit = 1'000'000 / 8;
constexpr std::size_t kSourceCount = 6;

struct CountedOrder {
  std::size_t source_index = 0;
  std::shared_ptr<FetchOrder> order;
  std::size_t counted_size = 0;
};

struct TestNode {
  TestNode(Simulator& simulator, SimulatedNetwork& network, const NodeEntry& entry)
      : process(simulator, entry.name), transport(network, process) {
    network.add_node(entry);
    dispatcher.add_handler<FetchFragmentRequest>(
        Identity::Role::administrator,
        [this](FetchFragmentRequest request, const Identity&) { return serve_zeros(request); });
    dispatcher.add_handler<GetWindowRequest>(Identity::Role::administrator,
                                             [this](GetWindowRequest, const Identity&) { return serve_state(); });
    transport.start_serving(dispatcher);
  }
  ~TestNode() {
    const ProcessContext context(process);
    scope.cancel();
  }

  Task<Result<FetchFragmentReply>> serve_zeros(FetchFragmentRequest request) const {
    if (max_thread_delay > 0s) co_await sleep_for(Duration(draw_random() % max_thread_delay.count()));
    static const Bytes zeros = Bytes::allocate_zeroed(kMiB);
    co_return FetchFragmentReply{zeros.slice(0, request.length)};
  }
  WindowState get_state() {
    const std::uint64_t foreground_bytes = transport.get_foreground_traffic().received_bytes;
    if (flows.empty()) return {.foreground_bytes = foreground_bytes};
    return {window.get_rate(), remaining_bytes, has_repair, foreground_bytes};
  }
  Task<Result<WindowState>> serve_state() { co_return get_state(); }

  void start_flow(std::size_t source_index, double weight = 1) {
    const ProcessContext context(process);
    flows.push_back(std::make_shared<Flow>(weight));
    if (flows.size() == 1)
      scope.spawn(run_host_share(
          transport, process.get_name(), [this] { return get_state(); },
          std::bind_front(&PullWindow::set_share, &window)));
    for (int index = 0; index < 4; ++index) scope.spawn(fetch_chunks(source_index, flows.back()));
  }
  Task<> fetch_chunks(std::size_t source_index, std::shared_ptr<Flow> flow) {
    while (true) {
      const auto order = std::make_shared<FetchOrder>(fmt::format("s{}", source_index), 1, kMiB, false, flow);
      orders.emplace_back(source_index, order);
      std::ignore = co_await fetcher.fetch_payload(order);
    }
  }
  // Moves the bytes that have arrived since the last call to received_bytes.
  void count_received_bytes() {
    for (CountedOrder& entry : orders) {
      const std::size_t size = entry.order->received_size;
      received_bytes[entry.source_index] += static_cast<double>(size - std::exchange(entry.counted_size, size));
    }
    std::erase_if(orders, [](const CountedOrder& entry) { return entry.counted_size == kMiB; });
  }
  double get_received_bytes() const { return std::reduce(received_bytes.begin(), received_bytes.end()); }

  SimulatedProcess process;
  Dispatcher dispatcher;
  SimulatedTransport transport;
  PullWindow window;
  std::vector<std::shared_ptr<Flow>> flows;
  std::vector<CountedOrder> orders;
  Fetcher fetcher{transport, window};
  std::uint64_t remaining_bytes = kGiB;
  bool has_repair = false;
  Duration max_thread_delay{};
  std::array<double, kSourceCount> received_bytes{};
  TaskScope scope;
};

class PullWindowTest : public testing::Test {
 protected:
  void create_nodes(std::uint64_t rate, Duration round_trip, std::size_t receiver_count, Duration jitter = 50us,
                    bool carries_datagrams = true) {
    rate_ = rate;
    network_.emplace(simulator_, NetworkOptions{.min_latency = round_trip / 2,
                                                .max_latency = round_trip / 2 + jitter,
                                                .carries_datagrams = carries_datagrams,
                                                .link_rate = rate});
    const auto add_node = [&](std::deque<TestNode>& nodes, const std::string& name, const std::string& host) {
      nodes.emplace_back(simulator_, *network_, NodeEntry{name, name, "r0", host});
    };
    for (std::size_t index = 0; index < kSourceCount; ++index)
      add_node(sources_, fmt::format("s{}", index), fmt::format("h{}", index));
    for (std::size_t index = 0; index < receiver_count; ++index) {
      const std::string host = are_receivers_sources_ ? fmt::format("h{}", index % kSourceCount) : "d";
      add_node(receivers_, fmt::format("d{}", index), host);
    }
    add_node(tenants_, "tenant", "tenant");
  }

  void start_all_flows() {
    for (TestNode& receiver : receivers_) {
      for (std::size_t index = 0; index < kSourceCount; ++index) receiver.start_flow(index);
    }
  }

  // Sends requests of `size` bytes to a receiver, one at a time.
  void start_tenant(std::size_t size, Duration pause, std::size_t receiver_index = 0) {
    start_requests(tenants_.front(), fmt::format("d{}", receiver_index), size, pause);
  }
  void start_requests(TestNode& sender, const std::string& name, std::size_t size, Duration pause) {
    const ProcessContext context(sender.process);
    sender.scope.spawn(send_requests(sender, name, size, pause));
  }
  Task<> send_requests(TestNode& sender, std::string name, std::size_t size, Duration pause) {
    constexpr std::uint16_t kUnknownMethod = 999;
    while (true) {
      const Instant start = get_time();
      std::ignore =
          co_await sender.transport.start_call(name, kUnknownMethod, {Bytes::allocate_zeroed(size)}, {Channel::data});
      latencies_.push_back(get_time() - start);
      co_await sleep_for(draw_jitter(pause));
    }
  }

  // Returns the part of the link that the transfers use in the next `duration`.
  double measure_utilization(Duration duration) {
    latencies_.clear();
    for (TestNode& receiver : receivers_) {
      receiver.count_received_bytes();
      receiver.received_bytes = {};
    }
    simulator_.run_for(duration);
    for (TestNode& receiver : receivers_) receiver.count_received_bytes();
    double total = 0;
    for (const TestNode& receiver : receivers_) total += receiver.get_received_bytes();
    return total / static_cast<double>(rate_) / std::chrono::duration<double>(duration).count();
  }
  Duration get_p99_latency() {
    std::ranges::sort(latencies_);
    return latencies_.at(latencies_.size() * 99 / 100);
  }

  Simulator simulator_{1};
  std::optional<SimulatedNetwork> network_;
  bool are_receivers_sources_ = false;  // They are then divided among the sources' hosts.
  std::uint64_t rate_ = 0;
  std::vector<Duration> latencies_;
  std::deque<TestNode> sources_;
  std::deque<TestNode> receivers_;
  std::deque<TestNode> tenants_;
};

struct LinkCase {
  std::uint64_t megabits = 0;
  Duration round_trip;
  std::size_t receiver_count = 0;
  Duration max_queue_delay;
};

class PullWindowOnLink : public PullWindowTest, public testing::WithParamInterface<LinkCase> {};

TEST_P(PullWindowOnLink, FillsTheLinkWithin200MillisecondsAndKeepsItsQueueShort) {
  const LinkCase& link = GetParam();
  create_nodes(link.megabits * kMegabit, link.round_trip, link.receiver_count);
  start_tenant(100, 1ms);
  start_all_flows();
  simulator_.run_for(200ms);
  EXPECT_GT(measure_utilization(200ms), 0.85);
  EXPECT_GT(measure_utilization(500ms), 0.95);
  EXPECT_LT(get_p99_latency() / 1us, (link.round_trip + link.max_queue_delay) / 1us);
}

INSTANTIATE_TEST_SUITE_P(Links, PullWindowOnLink,
                         testing::Values(LinkCase{35, 200us, 1, 15ms}, LinkCase{200, 3ms, 4, 7ms},
                                         LinkCase{1000, 200us, 4, 3ms}, LinkCase{10'000, 200us, 4, 2ms},
                                         LinkCase{10'000, 3ms, 1, 2ms}, LinkCase{25'000, 100us, 8, 1500us}));

TEST_F(PullWindowTest, QueueDoesNotGrowOverMinutes) {
  create_nodes(100 * kMegabit, 1ms, 2);
  start_tenant(100, 20ms);
  start_all_flows();
  simulator_.run_for(1s);
  measure_utilization(5s);
  const Duration initial_latency = get_p99_latency();
  simulator_.run_for(150s);
  EXPECT_GT(measure_utilization(5s), 0.95);
  EXPECT_LT(get_p99_latency() / 1us, 3 * initial_latency / 2us);
}

TEST_F(PullWindowTest, DelaysOfTheSourcesThreadsDoNotCloseTheWindow) {
  create_nodes(10'000 * kMegabit, 200us, 1);
  for (TestNode& source : sources_) source.max_thread_delay = 2ms;
  start_tenant(100, 1ms);
  start_all_flows();
  simulator_.run_for(300ms);
  EXPECT_GT(measure_utilization(500ms), 0.85);
  EXPECT_LT(get_p99_latency() / 1us, 2500);
}

TEST_F(PullWindowTest, SourcesThatWaitLongForACpuDoNotCloseTheWindow) {
  create_nodes(10'000 * kMegabit, 200us, 1);
  for (TestNode& source : sources_) source.max_thread_delay = 12ms;
  start_tenant(100, 1ms);
  start_all_flows();
  simulator_.run_for(500ms);
  EXPECT_GT(measure_utilization(1s), 0.6);
  EXPECT_LT(get_p99_latency() / 1us, 3000);
}

TEST_F(PullWindowTest, JitterAboveTheTargetDoesNotCloseTheWindow) {
  create_nodes(1000 * kMegabit, 3ms, 1, 2ms);
  start_all_flows();
  simulator_.run_for(1s);
  EXPECT_GT(measure_utilization(2s), 0.8);
}

TEST_F(PullWindowTest, JitterAboveTheRoundTripDoesNotCloseTheWindow) {
  create_nodes(400 * kMegabit, 2ms, 4, 8ms);
  start_all_flows();
  simulator_.run_for(2s);
  EXPECT_GT(measure_utilization(5s), 0.75);
}

// As in the drain of a large fleet, every link carries as much in one direction as in the other.
TEST_F(PullWindowTest, FillsTheLinksOfHostsThatAlsoSend) {
  are_receivers_sources_ = true;
  create_nodes(80 * kMegabit, 2ms, 3 * kSourceCount, 6ms);
  for (std::size_t index = 0; index < receivers_.size(); ++index) {
    for (std::size_t offset = 1; offset < kSourceCount; ++offset)
      receivers_[index].start_flow((index + offset) % kSourceCount);
  }
  for (std::size_t index = 0; index < kSourceCount; ++index) start_tenant(128 * kKiB, 100ms, index);
  simulator_.run_for(3s);
  EXPECT_GT(measure_utilization(10s) / kSourceCount, 0.785);
  EXPECT_LT(get_p99_latency() / 1ms, 60);
}

TEST_F(PullWindowTest, FillsTheLinkWithoutDatagrams) {
  create_nodes(1000 * kMegabit, 200us, 2, 50us, false);
  start_tenant(100, 1ms);
  start_all_flows();
  simulator_.run_for(300ms);
  EXPECT_GT(measure_utilization(1s), 0.85);
  EXPECT_LT(get_p99_latency() / 1us, 5000);
}

TEST_F(PullWindowTest, ProbesLeaveAVerySlowLinkToTheFragments) {
  create_nodes(kMegabit / 2, 200us, 1);
  start_tenant(100, 500ms);
  start_all_flows();
  simulator_.run_for(5s);
  EXPECT_GT(measure_utilization(60s), 0.86);
  EXPECT_LT(get_p99_latency() / 1ms, 150);
}

TEST_F(PullWindowTest, FlowsShareByWeight) {
  create_nodes(1000 * kMegabit, 200us, 1);
  receivers_[0].start_flow(0, 3);
  receivers_[0].start_flow(1, 1);
  measure_utilization(2s);
  EXPECT_NEAR(receivers_[0].received_bytes[0] / receivers_[0].get_received_bytes(), 0.75, 0.05);
}

TEST_F(PullWindowTest, NodesOfAHostShareByRemainingBytesAndRepairsGoFirst) {
  create_nodes(1000 * kMegabit, 200us, 2);
  receivers_[0].remaining_bytes = 3 * kGiB;
  start_all_flows();
  const auto measure_first_share = [&] {
    simulator_.run_for(300ms);
    EXPECT_GT(measure_utilization(1s), 0.9);
    return receivers_[0].get_received_bytes() /
           (receivers_[0].get_received_bytes() + receivers_[1].get_received_bytes());
  };
  EXPECT_NEAR(measure_first_share(), 0.75, 0.1);
  receivers_[1].has_repair = true;
  EXPECT_LT(measure_first_share(), 0.15);
}

TEST_F(PullWindowTest, SlowAndFrozenSourcesLeaveTheLinkToTheOthers) {
  create_nodes(1000 * kMegabit, 200us, 1);
  network_->set_link_rate("s0", 10 * kMegabit);
  start_all_flows();
  simulator_.run_for(300ms);
  sources_[1].process.freeze(false);
  EXPECT_GT(measure_utilization(1s), 0.9);
  sources_[1].process.resume();
  measure_utilization(1s);
  EXPECT_GT(receivers_[0].received_bytes[1], receivers_[0].received_bytes[2] / 2);
}

TEST_F(PullWindowTest, YieldsToATenantThatFillsTheLinkButIsNotStarved) {
  create_nodes(100 * kMegabit, 200us, 2);
  for (int index = 0; index < 16; ++index) start_tenant(32 * kKiB, 1us);
  start_all_flows();
  simulator_.run_for(2s);
  EXPECT_NEAR(measure_utilization(5s), 0.25, 0.1);
}

TEST_F(PullWindowTest, ReservedBytesKeepAShareOfASourceLinkThatTenantsFill) {
  create_nodes(16 * kMegabit, 200us, 1);
  receivers_[0].start_flow(0);
  simulator_.run_for(1s);
  for (int index = 0; index < 3; ++index) start_requests(sources_[0], "tenant", 256 * kKiB, 1us);
  simulator_.run_for(5s);
  const double unreserved_share = measure_utilization(20s);
  receivers_[0].flows[0]->reserved_bytes = 512 * kKiB;
  simulator_.run_for(5s);
  EXPECT_GT(measure_utilization(20s), 3 * unreserved_share);
}

TEST_F(PullWindowTest, ReservedBytesDoNotDelayCallsOnASlowLink) {
  create_nodes(16 * kMegabit, 200us, 1);
  rate_ = 50 * kKiB;
  network_->set_link_rate("d0", rate_);
  start_tenant(100, 100ms);
  receivers_[0].start_flow(0);
  receivers_[0].flows[0]->reserved_bytes = 512 * kKiB;
  EXPECT_GT(measure_utilization(1min), 0.85);
  EXPECT_LT(std::ranges::max(latencies_) / 1ms, 250);
}

TEST(PullWindowAllowance, IsBoundedInTimeOnASlowLink) {
  PullWindow window;
  const Duration initial_target = window.get_queue_target();
  for (int index = 0; index < 100; ++index)
    window.record_probe(PullWindow::Probe{.queue_delay = 0ms, .outbound_delay = 200ms, .base_round_trip = 200us});
  EXPECT_GT(window.get_queue_target(), initial_target);
  EXPECT_LT(window.get_queue_target(), initial_target + 10ms);
}

TEST_F(PullWindowTest, FollowsALinkThatBecomesSlower) {
  create_nodes(1000 * kMegabit, 200us, 1);
  start_tenant(100, 5ms);
  start_all_flows();
  simulator_.run_for(500ms);
  rate_ = 35 * kMegabit;
  network_->set_link_rate("d0", rate_);
  simulator_.run_for(2s);
  EXPECT_GT(measure_utilization(1s), 0.85);
  EXPECT_LT(get_p99_latency() / 1ms, 10);
}

}  // namespace
}  // namespace fhv
