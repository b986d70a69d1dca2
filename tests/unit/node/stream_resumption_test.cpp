// An owner whose connections to its mirror fail.

#include "continuous_writer_fixture.h"

namespace fhv {
namespace {

class StreamResumption : public ContinuousWriterFixture {
 protected:
  Task<> write_and_read_continuously(std::uint64_t offset) {
    for (std::uint64_t version = 0;; ++version, ++read_count_) {
      const std::string content = fmt::format("{:08}", version);
      EXPECT_TRUE(co_await disk_->write_range(offset, Bytes::copy_from(content)));
      EXPECT_EQ((co_await disk_->read_range(offset, content.size())).value().view(), content);
    }
  }

  Task<> write_block(std::uint64_t offset) {
    EXPECT_TRUE(co_await disk_->write_range(offset, Bytes::copy_from(std::string(4096, 'x'))));
  }

  void disconnect_mirror() {
    SimulatedHost& owner = cluster_.get_host("n0");
    const ProcessContext context(owner.get_process());
    owner.get_transport().disconnect("n1");
  }

  std::uint64_t read_count_ = 0;
};

TEST_F(StreamResumption, ClosedConnectionsCostNoGeneration) {
  for (std::uint64_t index = 1; index <= 4; ++index) caller_->spawn(write_and_read_continuously(index * 4096));
  for (int index = 0; index < 500; ++index) {
    cluster_.simulator.run_for(2ms + index * 40us);
    disconnect_mirror();
  }
  EXPECT_GT(read_count_, 1000);
  EXPECT_TRUE(wait_for_writes(100ms));
  EXPECT_EQ(get_configuration("n0").generation, 1);
}

TEST_F(StreamResumption, CrashedMirrorIsReplacedAtOnce) {
  cluster_.get_host("n1").crash(false);
  EXPECT_TRUE(wait_for_writes(100ms));
}

TEST_F(StreamResumption, RestartedMirrorDoesNotResumeItsGeneration) {
  cluster_.get_host("n1").crash(false);
  cluster_.get_host("n1").start();
  EXPECT_TRUE(wait_for_writes(500ms));
  EXPECT_GT(get_configuration("n0").generation, 1);
}

TEST_F(StreamResumption, StalledStreamEndsTheGenerationAlthoughReadsSucceed) {
  cluster_.network.limit_message_size("n0", "n1", 4096);
  caller_->spawn(write_block(8192));
  for (int second = 0; second < 25; ++second) {
    EXPECT_TRUE(caller_->run_task(disk_->read_range(4096, 1)));
    cluster_.simulator.run_for(1s);
  }
  EXPECT_EQ(get_configuration("n0").generation, 1);
  cluster_.simulator.run_for(10s);
  EXPECT_GT(get_configuration("n0").generation, 1);
}

}  // namespace
}  // namespace fhv
