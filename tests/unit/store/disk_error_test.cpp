// Errors that say nothing about the stored data must not cost any.

#include <sys/resource.h>

#include "crash_fixture.h"
#include "replication/intact_changes.h"

namespace fhv {
namespace {

bool is_segment(std::string_view name) { return name.size() == 9 && !name.contains('.'); }

class DiskErrorTest : public CrashTest {
 protected:
  int run_round(
      std::uint64_t modification_count, CrashFileSystem::Policy policy = [](const Request&) { return Response(); }) {
    history_.modification_count = modification_count;
    return run_worker("ModifiesStore", std::move(policy));
  }
};

class MediaErrorTest : public DiskErrorTest, public testing::WithParamInterface<int> {};

TEST_P(MediaErrorTest, ABadSectorWithoutDataDoesNotStopAStart) {
  ASSERT_EQ(run_round(10), EXIT_SUCCESS) << read_worker_log();
  int failure_count = 0;
  file_system_.set_read_policy([&](std::string_view name, std::uint64_t offset, std::uint64_t size) {
    const bool is_hit = name == "000000000" && offset + size > options_.segment_bytes - CrashFileSystem::kBlockSize;
    failure_count += is_hit;
    return is_hit ? GetParam() : 0;
  });
  expect_recovery();
  EXPECT_GT(failure_count, 0);
}

TEST_P(MediaErrorTest, ReadsThatFailTwiceAreRepeated) {
  ASSERT_EQ(run_round(60), EXIT_SUCCESS) << read_worker_log();
  std::map<std::pair<std::string, std::uint64_t>, int> attempt_counts;
  file_system_.set_read_policy([&](std::string_view name, std::uint64_t offset, std::uint64_t) {
    return ++attempt_counts[{std::string(name), offset}] <= 2 ? GetParam() : 0;
  });
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(Errors, MediaErrorTest, testing::Values(EIO, ENODATA, EILSEQ));

TEST_F(DiskErrorTest, AnOutageDuringTheReplayFailsTheStartAndDiscardsNothing) {
  ASSERT_EQ(run_round(60), EXIT_SUCCESS) << read_worker_log();
  file_system_.set_read_policy(
      [](std::string_view name, std::uint64_t, std::uint64_t) { return is_segment(name) ? EIO : 0; });
  EXPECT_EQ(run_round(0), kOpenFailed) << read_worker_log();
  file_system_.set_read_policy({});
  expect_recovery();
}

TEST_F(DiskErrorTest, AnOutageDuringCollectionLosesNothing) {
  // Only garbage collection reads while the worker modifies the store.
  file_system_.set_read_policy([&](std::string_view name, std::uint64_t, std::uint64_t) {
    return history_.phase == History::Phase::modifying && is_segment(name) ? EIO : 0;
  });
  for (std::size_t round = 0; !read_worker_log().contains("garbage collection found"); ++round) {
    ASSERT_LT(round, kCrashCount);
    ASSERT_EQ(run_round(2000), EXIT_SUCCESS) << read_worker_log();
  }
  expect_recovery();
}

class BadRangeWorker : public CrashWorker {};

TEST_F(BadRangeWorker, DISABLED_FindsUnreadableSectors) {
  open_store();
  const Bytes data = make_random_bytes(64 * kKiB);
  commit({make_write(0, data)});
  sync_store();
  history_->phase = History::Phase::verifying;
  std::uint64_t position = 0, lost_bytes = 0, batch_count = 0;
  for (ChangeRange range; position < data.size(); ++batch_count) {
    const ChangeBatch batch = loop_.run(read_intact_changes(*store_, kVolume, range, kMiB)).value();
    for (const auto& [stamp, operation] : batch.changes) {
      ASSERT_EQ(operation.offset, position);
      EXPECT_TRUE(operation.data == data.slice(position, operation.data.size()));
      position += operation.data.size() + operation.length;
      lost_bytes += operation.length;
    }
    range.start = batch.next;
  }
  EXPECT_NEAR(lost_bytes, 16 * kKiB, kKiB);
  // The retries of four blocks take longer than one batch may.
  EXPECT_GT(batch_count, 1);
}

TEST_F(DiskErrorTest, AnUnreadableRangeIsReportedInBatchesOfBoundedTime) {
  file_system_.set_read_policy([&](std::string_view name, std::uint64_t offset, std::uint64_t size) {
    const bool is_hit = is_segment(name) && offset < 32 * kKiB && offset + size > 16 * kKiB;
    return history_.phase == History::Phase::verifying && is_hit ? EIO : 0;
  });
  EXPECT_EQ(run_worker("FindsUnreadableSectors", [](const Request&) { return Response(); }), EXIT_SUCCESS)
      << read_worker_log();
}

TEST_F(DiskErrorTest, ShortAndInterruptedWritesAreContinued) {
  for (const bool is_blocking : {false, true}) {
    SCOPED_TRACE(is_blocking);
    history_.has_blocking_writes = is_blocking;
    const std::array responses{Response{.is_short = is_blocking}, Response{EINTR}, Response{EAGAIN}, Response{}};
    std::size_t write_count = 0;
    const auto disturb_writes = [&](const Request& request) {
      return request.kind == Request::Kind::write ? responses[write_count++ % responses.size()] : Response();
    };
    ASSERT_EQ(run_round(200, disturb_writes), EXIT_SUCCESS) << read_worker_log();
    EXPECT_FALSE(read_worker_log().contains("the file system is full")) << read_worker_log();
    file_system_.lose_power(KeptState::nothing);
  }
  expect_recovery();
}

class DescriptorLimitTest : public DiskStoreTest {
 protected:
  DescriptorLimitTest() {
    ::getrlimit(RLIMIT_NOFILE, &original_limit_);
    const rlimit limit{std::min<rlim_t>(original_limit_.rlim_cur, 256), original_limit_.rlim_max};
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  ~DescriptorLimitTest() override { ::setrlimit(RLIMIT_NOFILE, &original_limit_); }

  void take_all_descriptors() {
    while (UniqueDescriptor descriptor{::open("/dev/null", O_RDONLY)}) descriptors_.push_back(std::move(descriptor));
  }

  rlimit original_limit_{};
  std::vector<UniqueDescriptor> descriptors_;
};

TEST_F(DescriptorLimitTest, AStartFailsWithoutReportingCorruption) {
  open_store();
  const Bytes data = make_random_bytes(300 * kKiB);
  commit({make_write(0, data), make_put("key", data)});
  sync_store();
  store_.reset();
  const std::int64_t damage_before = get_counter("fhv_store_log_damage_total");
  for (take_all_descriptors(); !store_; descriptors_.pop_back()) {
    ASSERT_FALSE(descriptors_.empty());
    auto opened = open_disk_store(options_);
    if (opened) store_ = std::move(*opened);
    ASSERT_TRUE(opened || opened.error().code != ErrorCode::corrupt) << opened.error().message;
  }
  descriptors_.clear();
  EXPECT_EQ(get_counter("fhv_store_log_damage_total"), damage_before);
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
}

TEST_F(DescriptorLimitTest, AReadIsRefusedAsBusy) {
  options_.maintenance_interval = 1h;
  open_store();
  const Bytes data = make_random_bytes(100);
  commit({make_write(0, data)});
  wait_for_result(store_->take_checkpoint());
  // UBSan needs a pipe for its first check of each dynamic type, so one read precedes the exhaustion.
  open_store();
  ASSERT_TRUE(read_extent({0, 0, data.size()}).value() == data);
  ASSERT_TRUE(wait_until([&] {
    open_store();  // Closes the segment, which an attempt has opened if a background job freed a descriptor.
    take_all_descriptors();
    const Result<Bytes> result = read_extent({0, 0, data.size()});
    descriptors_.clear();
    EXPECT_TRUE(result || result.error().code == ErrorCode::busy);
    return !result;
  }));
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
}

TEST_F(DescriptorLimitTest, WritesAndCheckpointsContinue) {
  open_store();
  const Bytes data = make_random_bytes(300 * kKiB);
  commit({make_write(0, data)});
  sync_store();
  const std::int64_t checkpoints_before = get_counter("fhv_store_checkpoints_total");
  ASSERT_TRUE(wait_until([&] {
    take_all_descriptors();
    commit({make_write(0, data), make_put("key", data)});
    sync_store();
    return get_counter("fhv_store_checkpoints_total") > checkpoints_before + 1;
  }));
  descriptors_.clear();
  open_store();
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
}

}  // namespace
}  // namespace fhv
