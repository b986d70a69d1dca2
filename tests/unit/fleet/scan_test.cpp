#include "fleet/scan.h"

#include <gtest/gtest.h>

#include "fleet/move.h"
#include "support/fake_fleet.h"
#include "support/manual_scheduler.h"

namespace fhv {
namespace {

using Names = std::vector<std::string>;

TEST(Scan, DerivesStateFromMembersThatAnswer) {
  constexpr std::optional<LocalState> kUnresponsive;
  using enum LocalState;
  struct TestCase {
    const char* name;
    std::array<std::optional<LocalState>, 3> member_states;
    VolumeState expected_state;
    Names expected_needed_nodes;
  };
  const TestCase test_cases[] = {
      {"healthy", {attached, attached, attached}, VolumeState::attached, {}},
      {"unresponsive witness", {attached, attached, kUnresponsive}, VolumeState::attached, {}},
      {"unresponsive owner", {kUnresponsive, attached, attached}, VolumeState::degraded, {}},
      {"detached", {detached, detached, attached}, VolumeState::detached, {}},
      {"handoff", {moving, moving, attached}, VolumeState::moving, {}},
      {"all restarted", {catching_up, catching_up, catching_up}, VolumeState::degraded, {}},
      {"owner alone", {attached, kUnresponsive, kUnresponsive}, VolumeState::unknown, {"n1", "n2"}},
      {"witness alone", {kUnresponsive, kUnresponsive, attached}, VolumeState::unknown, {"n0", "n1"}},
      {"released owner, unresponsive mirror", {moving, kUnresponsive, attached}, VolumeState::unknown, {"n1"}},
      {"sealed witness, unresponsive mirror", {attached, kUnresponsive, recovering}, VolumeState::unknown, {"n1"}},
      {"possibly old disk, unresponsive witness", {attached, catching_up, kUnresponsive}, VolumeState::unknown, {"n2"}},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    FakeFleet fleet(3, 3);
    const Configuration configuration = fleet.add_volume(0, 1, 2);
    for (std::size_t index = 0; index < 3; ++index) {
      fleet.nodes[index].is_unresponsive = !test_case.member_states[index];
      fleet.get_record(index, configuration).state = test_case.member_states[index].value_or(attached);
    }
    const VolumeView volume = fleet.scan().volumes.at(configuration.volume);
    EXPECT_EQ(volume.state, test_case.expected_state);
    EXPECT_EQ(volume.needed_nodes, test_case.expected_needed_nodes);
  }
}

TEST(Scan, ReportsUnknownWhenOnlyResidualRecordsAnswer) {
  FakeFleet fleet(6, 6);
  const Configuration first = fleet.add_volume(0, 1, 2);
  const Configuration second = fleet.make_successor(first, 3, 4, 5);
  fleet.store_records(second);
  fleet.get_record(0, first) = {.configuration = second, .node = first.owner};
  for (const std::size_t index : {3, 4, 5}) fleet.nodes[index].is_unresponsive = true;
  const VolumeView volume = fleet.scan().volumes.at(first.volume);
  EXPECT_EQ(volume.state, VolumeState::unknown);
  EXPECT_EQ(volume.needed_nodes, (Names{"n3", "n4", "n5"}));
  EXPECT_TRUE(volume.complete_copies.empty());
}

TEST(Scan, TreatsEmptyDiskUnderSameNameAsUnresponsiveMember) {
  FakeFleet fleet(3, 3);
  const Configuration configuration = fleet.add_volume(0, 1, 2);
  for (const std::size_t index : {1, 2}) {
    fleet.nodes[index].status.node.id = NodeId{100 + index};
    fleet.nodes[index].records.clear();
  }
  EXPECT_EQ(fleet.scan().volumes.at(configuration.volume).needed_nodes, (Names{"n1", "n2"}));
}

TEST(Scan, RejectsAnotherNodeAtTheAddress) {
  FakeFleet fleet(3, 3);
  fleet.nodes[1].status.node.name = "n7";
  EXPECT_EQ(fleet.scan().nodes.list_unreachable(), Names{"n1"});
}

TEST(Scan, AsksAgainWhenMoveCompletesBetweenTwoReplies) {
  FakeFleet fleet(4, 4);
  const Configuration first = fleet.add_volume(0, 1, 2);
  const Configuration second = fleet.make_successor(first, 3, 1, 2);
  fleet.get_record(0, first).is_authoritative = true;
  fleet.nodes[0].reply_observer = [&] {
    fleet.store_records(second);
    fleet.get_record(0, first) = {.configuration = second, .node = first.owner};
    fleet.get_record(3, first).is_authoritative = true;
  };
  EXPECT_EQ(fleet.scan().volumes.at(first.volume).authoritative, Names{"n3"});
  EXPECT_EQ(fleet.nodes[0].request_count, 2);
}

TEST(Scan, ListsEveryNodeThatKeepsClaimingAuthority) {
  FakeFleet fleet(4, 4);
  const Configuration first = fleet.add_volume(0, 1, 2);
  fleet.store_records(fleet.make_successor(first, 3, 1, 2));
  for (const std::size_t index : {0, 3}) fleet.get_record(index, first).is_authoritative = true;
  EXPECT_EQ(fleet.scan().volumes.at(first.volume).authoritative, (Names{"n0", "n3"}));
}

TEST(Scan, TakesMirrorReportAsConfirmationOfAuthority) {
  FakeFleet fleet(3, 3);
  const Configuration configuration = fleet.add_volume(0, 1, 2);
  ManualScheduler scheduler;
  const auto list_authoritative = [&] {
    const FleetView view = scheduler.run_task(scan_fleet(fleet, {.confirms_authority = true}));
    return view.volumes.at(configuration.volume).authoritative;
  };
  EXPECT_EQ(list_authoritative(), Names{"n0"});
  EXPECT_EQ(fleet.nodes[0].request_count, 1);
  for (const LocalState state : {LocalState::moving, LocalState::recovering, LocalState::catching_up}) {
    fleet.get_record(1, configuration).state = state;
    EXPECT_EQ(list_authoritative(), Names{});
  }
  fleet.get_record(1, configuration).state = LocalState::attached;
  fleet.get_record(1, configuration).node.boot = BootId{configuration.mirror.boot.value + 1};
  EXPECT_EQ(list_authoritative(), Names{});
}

TEST(Scan, AsksOwnerForAuthorityWhileItWaitsForUnresponsiveMirror) {
  FakeFleet fleet(3, 3);
  const Configuration configuration = fleet.add_volume(0, 1, 2);
  fleet.nodes[1].is_unresponsive = true;
  fleet.nodes[0].reply_observer = [&] { fleet.get_record(0, configuration).is_authoritative = true; };
  ManualScheduler scheduler;
  const Instant start_time = get_time();
  const FleetView view = scheduler.run_task(scan_fleet(fleet, {.confirms_authority = true}));
  EXPECT_EQ(view.volumes.at(configuration.volume).authoritative, Names{"n0"});
  EXPECT_EQ(get_time() - start_time, ScanOptions().timeout);
}

TEST(Scan, OmitsDeletedVolumeDespiteOutdatedRecord) {
  FakeFleet fleet(4, 4);
  Configuration deletion = fleet.make_successor(fleet.add_volume(0, 1, 2), 3, 1, 2);
  deletion.is_deleted = true;
  fleet.store_records(deletion);
  EXPECT_TRUE(list_live_volumes(fleet.scan()).empty());
}

TEST(Scan, WaitsOneTimeoutForAllUnresponsiveNodes) {
  FakeFleet fleet(200, 10);
  for (std::size_t index = 0; index < 200; ++index) {
    fleet.add_volume(index, (index + 1) % 200, (index + 2) % 200);
    fleet.nodes[index].is_unresponsive = index % 20 == 0;
  }
  ManualScheduler scheduler;
  const Instant start_time = get_time();
  const FleetView view = scheduler.run_task(scan_fleet(fleet));
  EXPECT_EQ(get_time() - start_time, ScanOptions().timeout);
  EXPECT_EQ(view.nodes.list_unreachable().size(), 10);
  EXPECT_EQ(list_live_volumes(view).size(), 200);
  for (const FakeFleet::FakeNode& node : fleet.nodes) EXPECT_EQ(node.request_count, 1);
}

TEST(FindVolume, DoesNotWaitForUnrelatedUnresponsiveNodes) {
  FakeFleet fleet(9, 3);
  const Configuration configuration = fleet.add_volume(0, 1, 2);
  for (const std::size_t index : {3, 4, 5}) fleet.nodes[index].is_unresponsive = true;
  ManualScheduler scheduler;
  const Instant start_time = get_time();
  EXPECT_EQ(scheduler.run_task(find_volume(fleet, "v1")).value().id, configuration.volume);
  EXPECT_EQ(get_time(), start_time);
}

TEST(FindVolume, ReportsAbsenceOnlyIfUnresponsiveNodesCannotHideVolume) {
  struct TestCase {
    std::size_t rack_count;
    std::vector<std::size_t> unresponsive_indexes;
    ErrorCode expected_code;
  };
  const TestCase test_cases[] = {
      {3, {}, ErrorCode::not_found},          {1, {0, 1}, ErrorCode::not_found},
      {3, {0, 3, 6}, ErrorCode::not_found},   {3, {0, 1, 3, 4}, ErrorCode::unreachable},
      {3, {0, 1, 2}, ErrorCode::unreachable}, {1, {0, 1, 2}, ErrorCode::unreachable},
      {2, {0, 1, 2}, ErrorCode::unreachable},
  };
  for (const TestCase& test_case : test_cases) {
    FakeFleet fleet(9, test_case.rack_count);
    for (const std::size_t index : test_case.unresponsive_indexes) fleet.nodes[index].is_unresponsive = true;
    ManualScheduler scheduler;
    EXPECT_EQ(scheduler.run_task(find_volume(fleet, "absent")).error().code, test_case.expected_code)
        << test_case.rack_count << " racks, " << test_case.unresponsive_indexes.size() << " unresponsive nodes";
  }
}

TEST(MoveId, RoundTripsPrintedIdsAndHashesOtherText) {
  for (const std::string text : {"m1", "0", "1", "0000000000000000", "00000000000000FF", "a b\n"}) {
    const MoveId id = parse_move_id(text);
    EXPECT_TRUE(id) << text;
    EXPECT_EQ(parse_move_id(format_id(id.value)), id) << text;
    EXPECT_NE(parse_move_id(text + "x"), id) << text;
  }
}

}  // namespace
}  // namespace fhv
