#pragma once

#include "lost_disk_fixture.h"

namespace fhv {

// The volume v0 with kBlockCount blocks, and the means to damage its copies.
class DamageFixture : public LostDiskFixture {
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

  void damage_keys(const Member& copy, std::size_t first_index, std::size_t stride) {
    SimulatedHost& host = cluster->get_host(copy.name);
    const ProcessContext context(host.get_process());
    const StampedContent content = host.get_image().get_copy(configuration.volume).content;
    std::size_t index = 0;
    for (const auto& [address, entry] : content.get_entries()) {
      if (address.space == Address::Space::keys && index++ % stride == first_index)
        host.get_store().inject_corruption(configuration.volume, address);
    }
    ASSERT_GT(index, first_index);
  }

  VolumeView get_view() { return scan().volumes.at(configuration.volume); }

  bool has_data(const Member& node) {
    return cluster->get_host(node.name).get_image().get_copy(configuration.volume).state.get_last_sequence() > 0;
  }

  void start_drain(const Member& node) {
    const std::vector<NodeEntry> entries = select_nodes(get_transport(), "", {node.name}).value();
    ASSERT_TRUE(require_answers(caller->run_task(set_intent(get_transport(), entries, {.is_draining = true}))));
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

}  // namespace fhv
