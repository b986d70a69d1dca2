#pragma once

#include "node/metadata.h"

namespace fhv {

struct NodeContext;

// Stores, serves and applies the published inventory and the revocations, and votes on the inventory's versions. It
// compares both with another node at its start and periodically, which repairs what a broadcast has missed.
class FleetState {
 public:
  FleetState(NodeContext& node, FleetRecord record, InventoryVote vote);
  // `dispatcher` must outlive the handlers that this adds.
  void start(Dispatcher& dispatcher);

 private:
  Task<Result<FleetStateReply>> handle_sync(SyncFleetStateRequest request);
  Task<Result<FleetStateReply>> handle_edit(ApplyInventoryEditRequest request);
  Task<Result<InventoryVoteReply>> handle_vote(VoteOnInventoryRequest request);
  Task<Result<std::string>> handle_join(JoinClusterRequest request, const Identity& identity);
  Task<Result<std::optional<PublishedInventory>>> find_later_inventory(std::uint64_t known_version) const;
  void merge_state(std::optional<PublishedInventory> inventory, const Revocations& revocations);
  void apply_record();
  Task<> run_comparisons();
  Task<bool> compare_with(std::string node_name);

  NodeContext& node_;
  Dispatcher* dispatcher_ = nullptr;
  FleetRecord record_;
  std::string revocations_digest_;
  InventoryVote vote_;
  std::vector<std::string> partner_names_;
  TaskScope scope_;
};

}  // namespace fhv
