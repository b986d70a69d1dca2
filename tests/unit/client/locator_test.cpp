// The fleet-wide search, against 1,000 scripted nodes.

#include "client/locator.h"

#include <gtest/gtest.h>

#include <set>

#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/name_index_messages.h"
#include "support/manual_scheduler.h"

namespace fhv {
namespace {

constexpr std::size_t kNodeCount = 1000, kRackCount = 20;

Member make_member(std::size_t index) { return {NodeId{index + 1}, BootId{1}, fmt::format("n{}", index)}; }

class ScriptedFleet final : public Transport {
 public:
  // Gives each of `holders` a record of a volume whose owner is `owner_index`.
  void add_records(const std::string& name, VolumeId volume, Generation generation, std::size_t owner_index,
                   std::initializer_list<std::size_t> holders, LocalState state = LocalState::attached) {
    const Configuration configuration{.volume = volume,
                                      .generation = generation,
                                      .properties = {.name = name},
                                      .owner = make_member(owner_index),
                                      .is_deleted = state == LocalState::deleted};
    for (const std::size_t index : holders) {
      records_[make_member(index).name].emplace(name, VolumeStatus{configuration, make_member(index), state});
    }
  }

  Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                   CallOptions options) override {
    if (method == std::to_underlying(Method::query_hints))
      return Future<Result<Bytes>>::make_ready(make_error(ErrorCode::unreachable, "no hints"));
    ++request_count;
    peak_pending_count = std::max(peak_pending_count, ++pending_count_);
    return start_task(scope_, answer_request(node_name, method, Bytes::concatenate(body), options.timeout));
  }
  void disconnect(const std::string&) override {}
  std::vector<NodeEntry> list_nodes() override {
    std::vector<NodeEntry> nodes(kNodeCount);
    for (std::size_t index = 0; index < kNodeCount; ++index) {
      nodes[index] = {make_member(index).name, "", fmt::format("r{}", index % kRackCount)};
    }
    return nodes;
  }

  std::set<std::string> unresponsive_nodes;
  std::map<std::string, std::vector<NodeId>> bans;  // In each node's refusal, which then arrives last.
  bool is_tenant = false;
  std::size_t request_count = 0;
  std::size_t peak_pending_count = 0;

 private:
  Task<Result<Bytes>> answer_request(std::string node_name, std::uint16_t method, Bytes body, Duration timeout) {
    const bool is_unresponsive = unresponsive_nodes.contains(node_name);
    co_await sleep_for(is_unresponsive ? timeout : 1ms);
    if (!bans[node_name].empty()) co_await sleep_for(100ms);
    --pending_count_;
    if (is_unresponsive) co_return make_error(ErrorCode::timeout, "no answer");
    const auto& records = records_[node_name];
    if (method == std::to_underlying(Method::locate)) {
      const auto record = records.find(decode<LocateRequest>(body)->name);
      if (record != records.end()) co_return encode(record->second);
      const VolumeStatus refusal{.banned_nodes = bans[node_name]};
      co_return std::unexpected(Error{ErrorCode::not_found, "no record", encode(refusal)});
    }
    if (method == std::to_underlying(Method::query_names)) co_return encode(NameIndexReply{});
    if (is_tenant) co_return make_error(ErrorCode::permission_denied, "not an administrator");
    ScanReply reply;
    const Result<FindNamesRequest> request = decode<FindNamesRequest>(body);
    for (const std::string& name : request->names) {
      if (records.contains(name)) reply.volumes.push_back(records.at(name));
    }
    co_return encode(reply);
  }

  std::map<std::string, std::map<std::string, VolumeStatus>> records_;
  std::size_t pending_count_ = 0;
  TaskScope scope_;
};

class LocatorTest : public testing::Test {
 protected:
  Result<VolumeStatus> locate_volume(const std::string& name) {
    return scheduler_.run_task(locator_.locate_volume(name));
  }

  void expect_concurrent_searches_to_succeed(std::size_t volume_count) {
    std::vector<Task<Result<VolumeStatus>>> searches;
    for (std::size_t index = 0; index < volume_count; ++index) {
      const std::size_t owner_index = index * 37 % kNodeCount;
      fleet_.add_records(fmt::format("v{}", index), VolumeId{index + 1}, 1, owner_index, {owner_index});
      searches.push_back(locator_.locate_volume(fmt::format("v{}", index)));
    }
    const auto results = scheduler_.run_task(await_all(std::move(searches)));
    for (std::size_t index = 0; index < volume_count; ++index) {
      ASSERT_TRUE(results[index]) << results[index].error().message;
      EXPECT_EQ(results[index]->configuration.volume, VolumeId{index + 1});
    }
  }

  ManualScheduler scheduler_;
  ScriptedFleet fleet_;
  Locator locator_{fleet_};
};

TEST_F(LocatorTest, ThousandsOfSearchesShareOneBoundedSweep) {
  expect_concurrent_searches_to_succeed(2000);
  EXPECT_LE(fleet_.request_count, kNodeCount + 32);  // The last searches join one window later.
  EXPECT_LE(fleet_.peak_pending_count, 32);
}

TEST_F(LocatorTest, TenantCredentialFallsBackToSingleRequests) {
  fleet_.is_tenant = true;
  expect_concurrent_searches_to_succeed(20);
}

TEST_F(LocatorTest, ReportsOfNodesThatProveToBeRetiredLeaveTheNameUndecided) {
  fleet_.add_records("v", VolumeId{1}, 5, 1, {0}, LocalState::recovering);
  fleet_.add_records("v", VolumeId{1}, 6, 1, {1, 2}, LocalState::recovering);
  fleet_.bans["n500"] = {make_member(1).id, make_member(2).id};
  const Result<VolumeStatus> status = locate_volume("v");
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::unreachable) << status.error().message;
  // The next search knows the bans from its start.
  EXPECT_EQ(locate_volume("v").value().configuration.generation, 5);
}

TEST_F(LocatorTest, FollowsAResidualRecordWithoutFinishingTheSweep) {
  fleet_.add_records("v", VolumeId{1}, 2, 900, {3, 103, 203, 303, 403, 503, 603, 703, 803, 903},
                     LocalState::superseded);
  fleet_.add_records("v", VolumeId{1}, 3, 950, {900}, LocalState::superseded);
  fleet_.add_records("v", VolumeId{1}, 3, 950, {950});
  EXPECT_EQ(locate_volume("v")->node.name, "n950");
  EXPECT_LT(fleet_.request_count, 200);
}

TEST_F(LocatorTest, SkipsOutdatedRecordsOfADeletedVolumeWithTheSameName) {
  fleet_.add_records("v", VolumeId{1}, 1, 500, {0});
  fleet_.add_records("v", VolumeId{1}, 2, 500, {500}, LocalState::deleted);
  EXPECT_EQ(locate_volume("v").error().code, ErrorCode::not_found);
  fleet_.add_records("v", VolumeId{2}, 1, 990, {990});
  EXPECT_EQ(locate_volume("v")->configuration.volume, VolumeId{2});
}

TEST_F(LocatorTest, DoesNotWaitForTheTimeoutOfUnresponsiveNodesOrOfAnUnresponsiveOwner) {
  for (std::size_t index = 0; index < kNodeCount; index += 19)
    fleet_.unresponsive_nodes.insert(make_member(index).name);
  fleet_.add_records("v", VolumeId{1}, 4, 19, {19, 998});
  const Instant start_time = get_time();
  EXPECT_EQ(locate_volume("v")->configuration.generation, 4);
  EXPECT_LT(get_time() - start_time, CallOptions{}.timeout / 4);
}

TEST_F(LocatorTest, TimeoutIsAbsenceOnlyIfItCannotHideAllThreeMembers) {
  const std::vector<std::pair<std::set<std::string>, ErrorCode>> test_cases = {
      {{}, ErrorCode::not_found},
      {{"n1", "n2"}, ErrorCode::not_found},
      {{"n1", "n21", "n41", "n61"}, ErrorCode::unreachable},  // One rack.
      {{"n1", "n2", "n3"}, ErrorCode::unreachable},
  };
  for (const auto& [unresponsive_nodes, expected_code] : test_cases) {
    fleet_.unresponsive_nodes = unresponsive_nodes;
    EXPECT_EQ(locate_volume("v").error().code, expected_code) << unresponsive_nodes.size() << " unresponsive nodes";
  }
}

TEST_F(LocatorTest, ClaimWhoseOwnerIsUnresponsiveMayHaveBeenActivated) {
  fleet_.add_records("v", VolumeId{1}, 0, 1, {3}, LocalState::claimed);
  fleet_.unresponsive_nodes = {"n1", "n2"};
  EXPECT_EQ(locate_volume("v").error().code, ErrorCode::unreachable);
}

}  // namespace
}  // namespace fhv
