// Errors that say nothing about the stored data must not cost any.

#include <sys/resource.h>

#include <thread>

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

TEST_F(BadRangeWorker, DISABLED_ReadsSlowBlock) {
  open_store();
  commit({make_write(0, make_random_bytes(64 * kKiB))});
  sync_store();
  history_->phase = History::Phase::verifying;
  EXPECT_EQ(read_extent({0, 0, 64 * kKiB}).error().code, ErrorCode::corrupt);
}

TEST_F(BadRangeWorker, DISABLED_FindsSlowBlock) {
  open_store();
  const Bytes data = make_random_bytes(200 * kKiB);
  commit({make_write(0, data)});
  sync_store();
  history_->phase = History::Phase::verifying;
  std::uint64_t lost_bytes = 0;
  for (ChangeRange range; range.start < range.end;) {
    const ChangeBatch batch = loop_.run(read_intact_changes(*store_, kVolume, range, kMiB)).value();
    for (const auto& [stamp, operation] : batch.changes) {
      EXPECT_TRUE(operation.data == data.slice(operation.offset, operation.data.size()));
      lost_bytes += operation.length;
    }
    range.start = batch.next;
  }
  EXPECT_NEAR(lost_bytes, 4 * kKiB, kSectorSize);
}

class SlowErrorTest : public DiskErrorTest {
 protected:
  // Runs the worker with one block whose reads fail after `delay`, and returns the number of those reads.
  int count_failed_reads(std::string_view worker_name, Duration delay) {
    int failure_count = 0;
    file_system_.set_read_policy([&](std::string_view name, std::uint64_t offset, std::uint64_t size) {
      const bool is_hit = is_segment(name) && offset < 44 * kKiB && offset + size > 40 * kKiB;
      if (history_.phase != History::Phase::verifying || !is_hit) return 0;
      ++failure_count;
      std::this_thread::sleep_for(delay);
      return EIO;
    });
    EXPECT_EQ(run_worker(worker_name, [](const Request&) { return Response(); }), EXIT_SUCCESS) << read_worker_log();
    return failure_count;
  }
};

TEST_F(SlowErrorTest, ATenantsReadIsNotRepeated) { EXPECT_EQ(count_failed_reads("ReadsSlowBlock", 1500ms), 1); }

// The background job, up to four attempts on the event loop, and each of the block's four frames.
TEST_F(SlowErrorTest, TheSearchForLostSectorsReadsEachOfThemOnce) {
  EXPECT_LE(count_failed_reads("FindsSlowBlock", 300ms), 9);
}

constexpr std::string_view kUnopenableSegment = "000000001";

class BadInodeWorker : public CrashWorker {
 protected:
  // Fills eight segments. From then on, the test fails its opens.
  void write_content() {
    open_store();
    commit({make_write(0, data_)});
    wait_for_result(store_->take_checkpoint());
    open_store();
    history_->phase = History::Phase::verifying;
  }

  const Bytes data_ = make_random_bytes(2 * kMiB);
};

TEST_F(BadInodeWorker, DISABLED_ReadsUnopenableSegment) {
  write_content();
  EXPECT_EQ(read_extent({0, 300 * kKiB, kKiB}).error().code, ErrorCode::corrupt);
  const ChangeRange range{.start = {Address::Space::extents, {}, 0, 300 * kKiB},
                          .end = {Address::Space::extents, {}, 0, 304 * kKiB}};
  const ChangeBatch batch = loop_.run(read_intact_changes(*store_, kVolume, range, kMiB)).value();
  EXPECT_EQ(list_lost_ranges(batch.changes).size(), 1);
}

TEST_F(BadInodeWorker, DISABLED_CollectsBesideUnopenableSegment) {
  write_content();
  std::vector<ExtentRange> damaged_ranges;
  store_->set_damage_observer([&](VolumeId, ExtentRange range) { damaged_ranges.push_back(range); });
  // Keeps 4 KiB in that segment, which makes it the first victim, and 16 KiB in each later one.
  std::vector<Operation> punches{make_punch({0, 0, 300 * kKiB}), make_punch({0, 304 * kKiB, 336 * kKiB})};
  for (std::uint64_t offset = 640 * kKiB; offset < data_.size(); offset += 256 * kKiB)
    punches.push_back(make_punch({0, offset + 16 * kKiB, 240 * kKiB}));
  commit(std::move(punches));
  ASSERT_TRUE(
      wait_until([&] { return !damaged_ranges.empty() && !fs::exists(get_segment_directory() / "000000005"); }));
  EXPECT_EQ(damaged_ranges.front().offset, 300 * kKiB);
  EXPECT_EQ(damaged_ranges.front().length, 4 * kKiB);
  store_->set_damage_observer({});
  history_->phase = History::Phase::modifying;
  open_store();
  EXPECT_TRUE(read_extent({0, 300 * kKiB, 4 * kKiB}).value() == data_.slice(300 * kKiB, 4 * kKiB));
}

TEST_F(DiskErrorTest, AnUnopenableSegmentIsDamage) {
  file_system_.set_open_policy([&](std::string_view name) {
    return history_.phase == History::Phase::verifying && name == kUnopenableSegment ? EIO : 0;
  });
  EXPECT_EQ(run_worker("ReadsUnopenableSegment", [](const Request&) { return Response(); }), EXIT_SUCCESS)
      << read_worker_log();
}

TEST_F(DiskErrorTest, AnUnopenableSegmentKeepsItsDataAndBlocksNoCollection) {
  file_system_.set_open_policy([&](std::string_view name) {
    return history_.phase == History::Phase::verifying && name == kUnopenableSegment ? EIO : 0;
  });
  EXPECT_EQ(run_worker("CollectsBesideUnopenableSegment", [](const Request&) { return Response(); }), EXIT_SUCCESS)
      << read_worker_log();
}

TEST_F(BadInodeWorker, DISABLED_StoresKeys) {
  open_store();
  commit({make_put("key", data_.slice(0, 64 * kKiB))});
  wait_for_result(store_->take_checkpoint());
}

TEST_F(BadInodeWorker, DISABLED_SalvagesUnopenableTable) {
  open_store();
  EXPECT_FALSE(store_->get_copy(kVolume).gaps.empty());
}

TEST_F(DiskErrorTest, AnUnopenableTableIsSalvaged) {
  ASSERT_EQ(run_worker("StoresKeys", [](const Request&) { return Response(); }), EXIT_SUCCESS) << read_worker_log();
  CrashInode* largest_table = nullptr;
  for (auto& [number, inode] : file_system_.get_inodes()) {
    if (inode.name.ends_with(".sst") && (!largest_table || inode.data.size() > largest_table->data.size()))
      largest_table = &inode;
  }
  ASSERT_NE(largest_table, nullptr);
  largest_table->name = "unreadable";  // The directory keeps its name, which the new index can use too.
  file_system_.set_open_policy([](std::string_view name) { return name == "unreadable" ? EIO : 0; });
  EXPECT_EQ(run_worker("SalvagesUnopenableTable", [](const Request&) { return Response(); }), EXIT_SUCCESS)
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
