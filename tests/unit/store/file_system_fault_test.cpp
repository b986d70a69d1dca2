// Power loss, a failing disk and a full disk, on a loop-mounted file system.

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <algorithm>

#include "io/descriptor.h"
#include "random_workload.h"

namespace fhv {
namespace {

namespace fs = std::filesystem;

// FS_IOC_SHUTDOWN with the flag that flushes neither data nor the journal. ext4 and XFS share the values.
constexpr unsigned long kShutdownRequest = _IOR('X', 125, std::uint32_t);
constexpr std::uint32_t kShutdownWithoutFlush = 2;

class FileSystemFaultTest : public RandomWorkloadTest {
 protected:
  void SetUp() override {
    require_mount_namespace();
    if (IsSkipped() || HasFatalFailure()) return;

    fs::create_directory(mount_point_);
    options_.directory = mount_point_ / "data";
  }

  void TearDown() override {
    store_.reset();
    ::umount2(mount_point_.c_str(), MNT_DETACH);
  }

  void run_command(const std::string& command) {
    if (std::system(fmt::format("cd '{}' && {}", root_.string(), command).c_str()) != 0) {
      throw std::runtime_error("command failed: " + command);
    }
  }

  void create_file_system(std::string_view type, std::uint64_t size) {
    run_command(fmt::format("truncate -s {} image && /usr/sbin/mkfs.{} -q {} image && mount -o loop image mount", size,
                            type, type == "ext4" ? "-m 0 -b 4096" : ""));
  }

  void cut_power() {
    const UniqueDescriptor directory(::open(mount_point_.c_str(), O_RDONLY));
    ASSERT_EQ(::ioctl(directory.get(), kShutdownRequest, &kShutdownWithoutFlush), 0);
  }

  void remount() {
    store_.reset();
    ASSERT_TRUE(wait_until([&] { return ::umount(mount_point_.c_str()) == 0; }));
    run_command("mount -o loop image mount");
  }

  // Takes all free space, as another program on the same file system might.
  void fill_file_system() {
    const UniqueDescriptor file(::open((mount_point_ / "filler").c_str(), O_WRONLY | O_CREAT, 0600));
    for (off_t size = 0, step = kMiB; step >= 4096;) {
      ::fallocate(file.get(), 0, size, step) == 0 ? size += step : step /= 2;
    }
  }

  fs::path mount_point_ = root_ / "mount";
};

TEST_F(FileSystemFaultTest, AStoreWithoutFreeInodesStartsAndCountsAsFull) {
  run_command("truncate -s 64M image && /usr/sbin/mkfs.ext4 -q -m 0 -N 512 image && mount -o loop image mount");
  open_store();
  const Bytes data = make_random_bytes(64 * kKiB);
  commit({make_write(0, data)});
  sync_store();
  store_.reset();
  for (int index = 0; UniqueDescriptor(::creat((mount_point_ / std::to_string(index)).c_str(), 0600));) ++index;
  open_store();
  EXPECT_TRUE(read_extent({0, 0, data.size()}).value() == data);
  EXPECT_EQ(store_->get_usage().free_bytes, 0);
  store_->put_metadata("vote", Bytes::copy_from("value"));
  sync_store();
}

class PowerLossTest : public FileSystemFaultTest, public testing::WithParamInterface<const char*> {
 protected:
  // Leaves syncs in progress. Returns the states from the last one that was acknowledged on.
  std::deque<StoreImage> run_workload(std::uint64_t step_count) {
    std::deque<StoreImage> states{reference_->get_image()};
    std::deque<Future<Done>> syncs;
    for (std::uint64_t step = 0; step < step_count; ++step) {
      modify_stores();
      states.push_back(reference_->get_image());
      if (states.size() == 1 + kStepsPerSync * (syncs.size() + 1)) syncs.push_back(store_->sync());
      if (syncs.size() > 3) wait_for_result(syncs.front());
      run_for(0s);
      for (; !syncs.empty() && syncs.front().is_ready(); syncs.pop_front()) {
        states.erase(states.begin(), states.begin() + kStepsPerSync);
      }
    }
    return states;
  }

  static constexpr std::size_t kStepsPerSync = 7;
};

TEST_P(PowerLossTest, RecoversAPrefixThatHoldsEveryAcknowledgedModification) {
  create_file_system(GetParam(), 320 * kMiB);
  options_.checkpoint_log_bytes = 512 * kKiB;
  open_store();
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    const std::deque<StoreImage> states = run_workload(draw_below(round % 2 == 0 ? 800 : 40));
    cut_power();
    remount();
    open_store();
    const std::size_t recovered = hash_state(*store_);
    ASSERT_TRUE(std::ranges::any_of(states, [&](const StoreImage& state) {
      return hash_state(reference_.emplace(MemoryStoreOptions{}, state)) == recovered;
    }));
  }
}

INSTANTIATE_TEST_SUITE_P(FileSystems, PowerLossTest, testing::Values("ext4", "xfs"));

TEST_F(FileSystemFaultTest, KeepsWhatARestartReturnedThroughPowerLoss) {
  create_file_system("ext4", 64 * kMiB);
  open_store();
  const Bytes data = make_random_bytes(2 * kMiB);
  commit({make_write(0, data)});
  // A batch of this size is written without a sync.
  ASSERT_TRUE(wait_until([&] { return get_disk_bytes(get_segment_directory()) > data.size(); }));
  run_for(100ms);
  open_store();
  const std::size_t expected = hash_state(*store_);
  cut_power();
  remount();
  open_store();
  EXPECT_EQ(hash_state(*store_), expected);
}

TEST_F(FileSystemFaultTest, TerminatesInsteadOfAcknowledgingAFailedWrite) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  // The child process creates its directory within this one, so that it is removed.
  const std::string temporary_directory = fs::temp_directory_path();
  ::setenv("TMPDIR", root_.c_str(), 1);
  const auto write_to_failed_disk = [&] {
    create_file_system("ext4", 64 * kMiB);
    options_.maintenance_interval = 1h;
    open_store();
    cut_power();
    store_->put_metadata("key", {});
    sync_store();
  };
  EXPECT_EXIT(write_to_failed_disk(), testing::ExitedWithCode(EXIT_FAILURE), "write .*: Input/output error");
  ::setenv("TMPDIR", temporary_directory.c_str(), 1);
}

class FullDiskTest : public FileSystemFaultTest {
 protected:
  void write_block() {
    blocks_.push_back(make_random_bytes(64 * kKiB));
    commit({make_write((blocks_.size() - 1) * 64 * kKiB, blocks_.back())});
    sync_store();
  }

  // Does what a node does when it is drained: it records votes, serves its data, and deletes the copy.
  void check_drain(bool should_restart) {
    ASSERT_TRUE(wait_until([&] { return store_->get_usage().free_bytes == 0; }));
    for (int index = 0; index < 300; ++index) {
      store_->put_metadata(std::to_string(index), make_random_bytes(300));
      sync_store();
    }
    if (should_restart) open_store();
    EXPECT_EQ(store_->load_metadata().size(), 300U);
    const Bytes expected = Bytes::concatenate(blocks_);
    EXPECT_TRUE(read_extent({0, 0, expected.size()}).value() == expected);
    store_->drop(kVolume);
    EXPECT_TRUE(wait_until([&] { return store_->get_usage().free_bytes > expected.size() / 2; }));
  }

  std::vector<Bytes> blocks_;
};

TEST_F(FullDiskTest, CanBeDrainedAfterItsOwnContentFillsTheDisk) {
  create_file_system("ext4", 64 * kMiB);
  open_store();
  while (store_->get_usage().free_bytes > 0) write_block();
  EXPECT_GT(blocks_.size() * 64 * kKiB, 32 * kMiB);
  check_drain(/*should_restart=*/true);
}

TEST_F(FullDiskTest, CanBeDrainedAfterAnotherProgramFillsTheDisk) {
  create_file_system("ext4", 64 * kMiB);
  open_store();
  while (blocks_.size() < 300) write_block();
  run_for(10 * options_.maintenance_interval);
  fill_file_system();
  check_drain(/*should_restart=*/true);
}

// The votes take twice the reserve in the log, and never complete its segment.
TEST_F(FullDiskTest, KeepsVotingAndStartingWhileAnotherProgramKeepsTheDiskFull) {
  create_file_system("ext4", 128 * kMiB);
  options_.segment_bytes = 32 * kMiB;
  options_.checkpoint_log_bytes = 256 * kMiB;
  open_store();
  run_for(10 * options_.maintenance_interval);
  for (int index = 0; index < 400; ++index) {
    if (index % 100 == 0) {
      run_for(10 * options_.maintenance_interval);
      fill_file_system();
    }
    const Bytes vote = make_random_bytes(10 * kKiB);
    store_->put_metadata("vote", vote);
    const Future<Done> synced = store_->sync();
    ASSERT_TRUE(wait_until([&] { return synced.is_ready(); })) << "vote " << index;
    if (index < 399) continue;
    open_store();
    EXPECT_TRUE(store_->find_metadata("vote") == vote);
  }
}

TEST_F(FullDiskTest, RepeatsACheckpointThatMeetsAFullDisk) {
  create_file_system("ext4", 64 * kMiB);
  open_store();
  while (blocks_.size() < 300) write_block();
  store_->put_metadata("0", {});
  commit({make_put("key", {})}, VolumeId{2});
  run_for(10 * options_.maintenance_interval);
  // The drop causes a checkpoint, and its record fits into the allocated part of the log.
  fill_file_system();
  const std::int64_t checkpoint_count = get_counter("fhv_store_checkpoints_total");
  store_->drop(VolumeId{2});
  ASSERT_TRUE(wait_until([&] { return get_counter("fhv_store_checkpoints_total") > checkpoint_count; }));
  check_drain(/*should_restart=*/false);
}

TEST_F(FileSystemFaultTest, WorksWithoutDirectIo) {
  ASSERT_EQ(::mount("ramfs", mount_point_.c_str(), "ramfs", 0, nullptr), 0);
  open_store();
  for (int step = 0; step < 500; ++step) modify_stores();
  sync_store();
  open_store();
  EXPECT_EQ(hash_state(*store_), hash_state(*reference_));
}

}  // namespace
}  // namespace fhv
