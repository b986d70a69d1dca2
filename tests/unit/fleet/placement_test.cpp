#include "placement/placement.h"

#include <gtest/gtest.h>

#include <random>

#include "support/fake_fleet.h"

namespace fhv {
namespace {

std::array<Candidate*, 3> place_volume(Placement& placement, VolumeId volume, std::uint64_t size_bytes = 0) {
  PlacementRequest request{.volume = volume, .copy = CopyLoad::from_volume({.size_bytes = size_bytes}, 0)};
  Candidate* owner = placement.choose_node(request);
  request.copy_name = owner->get_name();
  Candidate* mirror = placement.choose_node(request);
  request.other_member_name = mirror->get_name();
  request.purpose = Purpose::witness;
  Candidate* witness = placement.choose_node(request);
  placement.assign_new_volume(*owner, *mirror, request.copy);
  ++witness->witness_count;
  return {owner, mirror, witness};
}

TEST(Placement, UsesThreeNodesInAsManyRacksAsExist) {
  for (const auto& [node_count, rack_count] : {std::pair(3UL, 1UL), {3, 3}, {4, 2}, {6, 3}, {20, 5}}) {
    const FleetView view = FakeFleet(node_count, rack_count).scan();
    Placement placement(view.nodes);
    for (std::uint64_t id = 1; id <= 100; ++id) {
      const auto [owner, mirror, witness] = place_volume(placement, VolumeId{id});
      EXPECT_EQ(std::set({owner, mirror, witness}).size(), 3);
      EXPECT_EQ(std::set({owner->location.rack_index, mirror->location.rack_index}).size(), std::min(rack_count, 2UL));
      EXPECT_EQ(
          std::set({owner->location.rack_index, mirror->location.rack_index, witness->location.rack_index}).size(),
          std::min(rack_count, 3UL));
    }
  }
}

TEST(Placement, OmitsANodeBelowTheLevelThatAllNodesOnceHad) {
  FleetView view = FakeFleet(4, 4).scan();
  for (const char* name : {"n0", "n1", "n2"}) view.nodes.find_node(name)->status->feature_level = kFeatureLevel;
  view.nodes.find_node("n3")->status->feature_level = kMinFeatureLevel;
  EXPECT_NE(Placement(view.nodes).find_candidate("n3"), nullptr);
  view.nodes.find_node("n1")->status->intent.common_node_level = kFeatureLevel;
  EXPECT_EQ(Placement(view.nodes).find_candidate("n3"), nullptr);
  EXPECT_EQ(Placement(view.nodes).get_candidates().size(), 3);
}

TEST(Placement, SpreadsEmptyVolumesOverNodesAndNodePairs) {
  const FleetView view = FakeFleet(20, 5).scan();
  Placement placement(view.nodes);
  std::set<std::set<Candidate*>> pairs;
  for (std::uint64_t id = 1; id <= 2000; ++id) {
    const auto [owner, mirror, witness] = place_volume(placement, VolumeId{id});
    pairs.insert({owner, mirror});
  }
  EXPECT_EQ(pairs.size(), 20 * 16 / 2);
  for (const Candidate& candidate : placement.get_candidates()) {
    EXPECT_NEAR(candidate.load.copy_count, 200, 2);
    EXPECT_NEAR(candidate.witness_count, 100, 3);
  }
}

// Each volume gets its data, of log-normal size, before the next one is placed.
TEST(Placement, EvensTheBytesThatEachNodeSharesWithEachRack) {
  const FleetView view = FakeFleet(100, 10).scan();
  Placement placement(view.nodes);
  std::mt19937_64 random(1);
  std::lognormal_distribution<double> size_distribution(15, 1.5);
  std::map<std::pair<Candidate*, std::size_t>, double> shares;
  double total_bytes = 0;
  for (std::uint64_t id = 1; id <= 4000; ++id) {
    const auto [owner, mirror, witness] = place_volume(placement, VolumeId{id});
    const auto size = std::min(static_cast<std::uint64_t>(size_distribution(random)), 64 * kMiB);
    for (const auto& [copy, other] : {std::pair(owner, mirror), std::pair(mirror, owner)}) {
      copy->load.allocated_bytes += size;
      copy->host->add_rack_share(other->location.rack_index, {.allocated_bytes = size});
      shares[{copy, other->location.rack_index}] += static_cast<double>(size);
      total_bytes += static_cast<double>(size);
    }
  }
  EXPECT_EQ(shares.size(), 100 * 9);
  const double mean_bytes = total_bytes / 900;
  double excess_bytes = 0;
  for (const auto& [key, bytes] : shares) excess_bytes += std::max(0.0, bytes - mean_bytes);
  // A rack of a tenth of the nodes can send a ninth of its data while the others receive it.
  EXPECT_LT(excess_bytes / total_bytes, 1.0 / 9);
}

TEST(Placement, PutsTheShardsOfAVolumeOnDifferentHosts) {
  FakeFleet fleet(24, 4);
  for (std::size_t index = 0; index < 24; ++index) fleet.nodes[index].entry.host = fmt::format("h{}", index % 12);
  fleet.add_volume(0, 1, 2, 100 * kGiB);
  const FleetView view = fleet.scan();
  for (const Purpose purpose : {Purpose::new_copy, Purpose::moved_copy}) {
    Placement placement(view.nodes);
    std::set<const Host*> hosts;
    for (std::uint64_t id = 1; id <= 12; ++id) {
      Candidate* node = placement.choose_node({.purpose = purpose, .volume = VolumeId{id}, .root = VolumeId{1}});
      placement.count_shard_copy(VolumeId{1}, node->get_name());
      hosts.insert(node->host);
    }
    EXPECT_EQ(hosts.size(), 12);
  }
}

TEST(Placement, UsesThreeHostsInOneRack) {
  FakeFleet fleet(12, 1);
  for (std::size_t index = 0; index < 12; ++index)
    fleet.nodes[index].entry.address = fmt::format("host{}:{}", index / 4, index);
  const FleetView view = fleet.scan();
  Placement placement(view.nodes);
  for (std::uint64_t id = 1; id <= 100; ++id) {
    std::set<char> hosts;
    for (const Candidate* member : place_volume(placement, VolumeId{id})) hosts.insert(member->node->entry.address[4]);
    EXPECT_EQ(hosts.size(), 3);
  }
}

TEST(Placement, AvoidsFullerCordonedAndUnresponsiveNodes) {
  FakeFleet fleet(7, 7);
  fleet.add_volume(0, 1, 2, kGiB);
  fleet.nodes[2].status.intent.is_cordoned = true;
  fleet.nodes[3].is_unresponsive = true;
  fleet.nodes[4].status.free_bytes = 0;
  const FleetView view = fleet.scan();
  Placement placement(view.nodes);
  const auto [owner, mirror, witness] = place_volume(placement, VolumeId{9});
  EXPECT_EQ(std::set({owner->get_name(), mirror->get_name()}), (std::set<std::string>{"n5", "n6"}));
  EXPECT_EQ(placement.find_candidate("n2"), nullptr);
  EXPECT_EQ(placement.find_candidate("n3"), nullptr);
}

}  // namespace
}  // namespace fhv
