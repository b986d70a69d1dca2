// How long a split and a move delay a put, in simulated time, which counts round trips and durable writes.

#include "fleet/move.h"
#include "gateway_fixture.h"

namespace fhv::s3 {
namespace {

constexpr std::uint64_t kObjectCount = 2000;
constexpr std::uint64_t kSeedCount = 10;

// One client puts random keys continuously. The bucket splits after about a third more than kObjectCount of them.
class GrowingBucket {
 public:
  explicit GrowingBucket(std::uint64_t seed) : cluster_({.seed = seed, .node_count = 6, .rack_count = 6}) {
    cluster_.start_hosts();
    const VolumeSpec spec{{.name = "data", .kind = VolumeKind::bucket, .shard_size = kObjectCount * 256}};
    EXPECT_TRUE(operator_->run_task(create_volume(operator_->get_transport(), spec, "test")));
    root_ = process_.caller->run_task(process_.client->open_volume("data")).value();
    const bucket::PutKey put{access_key_.id, format_access_key(access_key_)};
    EXPECT_TRUE(process_.caller->run_task(bucket::execute_operation(*root_, put)));
    process_.caller->spawn(put_continuously());
    cluster_.simulator.run_until([&] { return put_count_ >= kObjectCount; }, 1min);
  }
  ~GrowingBucket() {
    const ProcessContext context(process_.caller->get_process());
    process_.caller->cancel_tasks();
    root_.reset();
  }

  // Both return the longest put.
  Duration measure_move() {
    longest_put_ = {};
    const Configuration configuration = root_->get_configuration();
    const auto spare = std::ranges::find_if(cluster_.hosts, [&](const SimulatedHost& host) {
      return !has_copy_on(configuration, host.get_name()) && configuration.witness.name != host.get_name();
    });
    const MoveRequest request{.volume_name = "data", .destination_name = spare->get_name(), .initiator = "test"};
    EXPECT_TRUE(operator_->run_task(move_volume(operator_->get_transport(), request)));
    cluster_.simulator.run_for(10ms);
    EXPECT_FALSE(has_range_shards(root_->get_configuration().properties));
    return longest_put_;
  }
  Duration measure_split() {
    longest_put_ = {};
    cluster_.simulator.run_until([&] { return has_range_shards(root_->get_configuration().properties); }, 1min);
    cluster_.simulator.run_for(200ms);
    const auto ranges = process_.caller->run_task(bucket::describe_ranges(*root_)).value();
    EXPECT_GT(ranges.at(1).object_count, kObjectCount / 2);
    EXPECT_FALSE(ranges.at(0).state.is_splitting);
    return longest_put_;
  }

 private:
  Task<> put_continuously() {
    const Bytes data = Bytes::copy_from(std::string(100, 'x'));
    for (;; ++put_count_) {
      BucketHandle handle(*process_.gateway, access_key_, "data");
      const Instant start_time = get_time();
      const bucket::PutObject put{fmt::format("{:016x}", draw_random())};
      EXPECT_TRUE(co_await handle.execute(put, data));
      longest_put_ = std::max(longest_put_, get_time() - start_time);
    }
  }

  const AccessKey access_key_{.id = {1}, .name = "data"};
  SimulatedCluster cluster_;
  const std::unique_ptr<SimulatedCaller> operator_ = cluster_.create_caller("operator");
  GatewayProcess process_{cluster_, "client"};
  std::shared_ptr<VolumeClient> root_;
  std::uint64_t put_count_ = 0;
  Duration longest_put_{};
};

TEST(SplitInterruption, IsOnAverageShorterThanThatOfAMove) {
  Duration move_total{}, split_total{};
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    GrowingBucket bucket(seed);
    move_total += bucket.measure_move();
    split_total += bucket.measure_split();
  }
  RecordProperty("move_us", static_cast<int>(move_total / kSeedCount / 1us));
  RecordProperty("split_us", static_cast<int>(split_total / kSeedCount / 1us));
  EXPECT_LT(split_total, move_total);
}

}  // namespace
}  // namespace fhv::s3
