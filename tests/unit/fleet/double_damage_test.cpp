// Both copies of a volume are damaged within one chunk of a transfer (R14).

#include "lost_disk_fixture.h"

namespace fhv {
namespace {

class DoubleDamage : public LostDiskFixture {
 protected:
  static constexpr std::uint64_t kBlockSize = 4 * kKiB;
  static constexpr std::uint64_t kBlockCount = 80;  // More than one chunk.

  void SetUp() override {
    LostDiskFixture::SetUp();
    for (std::uint64_t index = 0; index < kBlockCount; ++index) write_block(index);
    cluster->simulator.run_for(10s);
  }

  void write_block(std::uint64_t index) {
    const Bytes data = Bytes::copy_from(std::string(kBlockSize, static_cast<char>('a' + index)));
    ASSERT_TRUE(caller->run_task(execute_command(block::Write{.offset = index * kBlockSize}, data)));
  }

  void damage_block(const Member& copy, std::uint64_t index) {
    SimulatedHost& host = cluster->get_host(copy.name);
    const ProcessContext context(host.get_process());
    for (const auto& [address, entry] : host.get_image().get_copy(configuration.volume).content.get_entries()) {
      if (address.space == Address::Space::extents && address.offset == index * kBlockSize)
        return host.get_store().inject_corruption(configuration.volume, Address(address));
    }
    FAIL() << "no extent starts at block " << index;
  }

  std::vector<std::uint64_t> list_damaged_blocks(const Member& copy) {
    std::vector<std::uint64_t> indexes;
    const MemoryCopy& stored = cluster->get_host(copy.name).get_image().get_copy(configuration.volume);
    for (const auto& [address, entry] : stored.content.get_entries()) {
      if (entry.is_corrupt) indexes.push_back(address.offset / kBlockSize);
    }
    return indexes;
  }

  Result<IoReply> read_blocks(std::uint64_t first_index, std::uint64_t count) {
    return caller->run_task(
        execute_command(block::Read{.offset = first_index * kBlockSize, .length = count * kBlockSize}, {}));
  }

  void replace_mirror() {
    const VerbRequest failover{.target = get_owner_target(configuration), .verb = Verb::failover};
    ASSERT_TRUE(caller->call_node(configuration.owner.name, failover));
  }

  void expect_original_copies() {
    cluster->simulator.run_for(2min);
    EXPECT_EQ(scan().volumes.at(configuration.volume).configuration.generation, configuration.generation);
    EXPECT_TRUE(is_redundant(scan().volumes.at(configuration.volume)));
  }

  void expect_original_content() {
    cluster->simulator.run_for(5min);
    const Result<IoReply> reply = read_blocks(0, kBlockCount);
    ASSERT_TRUE(reply) << reply.error().message;
    const Bytes data = Bytes::concatenate(reply->data);
    for (std::uint64_t index = 0; index < kBlockCount; ++index)
      EXPECT_EQ(data.view().substr(index * kBlockSize, kBlockSize),
                std::string(kBlockSize, static_cast<char>('a' + index)));
    EXPECT_TRUE(is_redundant(scan().volumes.at(configuration.volume)));
  }
};

TEST_F(DoubleDamage, ReadSucceedsAndBothCopiesAreRepairedIfAdjacentBlocksAreDamaged) {
  damage_block(configuration.owner, 5);
  damage_block(configuration.mirror, 6);
  const Result<IoReply> reply = read_blocks(5, 2);
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(Bytes::concatenate(reply->data).view(), std::string(kBlockSize, 'f') + std::string(kBlockSize, 'g'));
  cluster->simulator.run_for(10s);
  EXPECT_EQ(caller->run_task(verify_volume(get_transport(), configuration)).value().difference, "");
  EXPECT_EQ(scan().volumes.at(configuration.volume).configuration.generation, configuration.generation);
}

TEST_F(DoubleDamage, BlockThatBothCopiesLostDoesNotBlockTheRepairOfOthers) {
  for (const std::uint64_t index : {1, 3, 9, 70}) damage_block(configuration.owner, index);
  for (const std::uint64_t index : {2, 3, 12}) damage_block(configuration.mirror, index);
  EXPECT_NE(caller->run_task(verify_volume(get_transport(), configuration)).value().difference, "");
  cluster->simulator.run_for(60s);
  for (const Member& copy : {configuration.owner, configuration.mirror})
    EXPECT_EQ(list_damaged_blocks(copy), std::vector<std::uint64_t>{3}) << copy.name;
  EXPECT_TRUE(read_blocks(4, 12));
  EXPECT_FALSE(read_blocks(3, 1));
}

TEST_F(DoubleDamage, ReadOfABlockThatBothCopiesLostFailsWithoutAFailover) {
  damage_block(configuration.owner, 3);
  for (const std::uint64_t index : {3, 70}) damage_block(configuration.mirror, index);
  const Result<IoReply> reply = read_blocks(3, 1);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::corrupt);
  expect_original_copies();
  EXPECT_TRUE(read_blocks(4, kBlockCount - 4));
  write_block(3);
  expect_original_content();
}

TEST_F(DoubleDamage, ReadRepairsABlockAdjacentToOneThatBothCopiesLost) {
  for (const std::uint64_t index : {3, 4}) damage_block(configuration.owner, index);
  damage_block(configuration.mirror, 3);
  const Result<IoReply> reply = read_blocks(4, 1);
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(Bytes::concatenate(reply->data).view(), std::string(kBlockSize, 'e'));
  expect_original_copies();
}

TEST_F(DoubleDamage, CrashedOwnerResumesItsRoleDespiteABlockThatBothCopiesLost) {
  damage_block(configuration.owner, 3);
  for (const std::uint64_t index : {3, 70}) damage_block(configuration.mirror, index);
  stop_node(configuration.owner);
  write_block(0);
  cluster->simulator.run_for(2min);
  start_node(configuration.owner);
  cluster->simulator.run_for(1min);
  EXPECT_FALSE(read_blocks(3, 1));
  cluster->simulator.run_for(1min);
  EXPECT_TRUE(is_redundant(scan().volumes.at(configuration.volume)));
  EXPECT_TRUE(read_blocks(4, kBlockCount - 4));
}

TEST_F(DoubleDamage, NewMirrorIsFilledFromADamagedOwnerAndADamagedSupersededCopy) {
  for (const std::uint64_t index : {1, 3, 5}) damage_block(configuration.owner, index);
  for (const std::uint64_t index : {2, 4, 6}) damage_block(configuration.mirror, index);
  replace_mirror();
  expect_original_content();
}

TEST_F(DoubleDamage, NewMirrorIsFilledIfTheSupersededCopyIsDamagedInOverwrittenData) {
  damage_block(configuration.mirror, 2);
  damage_block(configuration.owner, 3);
  stop_node(configuration.mirror);
  replace_mirror();
  write_block(2);
  start_node(configuration.mirror);
  expect_original_content();
}

}  // namespace
}  // namespace fhv
