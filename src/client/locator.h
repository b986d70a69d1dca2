#pragma once

#include <map>
#include <memory>

#include "protocol/status.h"
#include "rpc/transport.h"

namespace fhv {

// True if the reporter is the owner, and its mirror has confirmed the generation.
bool is_confirmed_owner(const VolumeStatus& status);

// Finds volumes by asking the nodes of the inventory in turn. All searches share one cyclic sweep: a search joins at
// the current node and leaves after one cycle, so any number of concurrent searches costs one request per node.
class Locator {
 public:
  explicit Locator(Transport& transport) : transport_(transport) {}

  // Yields the status of the first owner that confirms its role, or else the highest generation that a node reports.
  // A nonzero `volume` restricts the search to that id, and the result may then be its deletion. `root` is its root, if
  // it is a further shard. Fails with `not_found` only if the name index, or without one the count of the unresponsive
  // nodes, excludes the volume, and with `unreachable` otherwise.
  Task<Result<VolumeStatus>> locate_volume(std::string name, VolumeId volume = {}, VolumeId root = {});
  // Searches for a volume whose members in `cached` do not lead to it. If that finds no later generation, the next turn
  // follows a pause that grows with the fleet, and with each further failure.
  Task<Result<VolumeStatus>> sweep_for_successor(Configuration cached);
  // All callers resume together, so their searches share one sweep.
  Task<> wait_for_sweep_turn() const;

  // Adopts the bans that `reporter` knows. Returns false if it is banned itself, so that its report is void (R21).
  bool admit_report(const Member& reporter, const std::vector<NodeId>& banned_nodes);
  bool is_banned(NodeId node) const { return std::ranges::count(banned_nodes_, node) > 0; }
  std::size_t get_ban_count() const { return banned_nodes_.size(); }

 private:
  struct Search;
  using Searches = std::vector<std::shared_ptr<Search>>;

  Task<> run_search(std::shared_ptr<Search> search);
  Task<> run_sweep();
  void reload_inventory();
  Task<> hold_window_slot(NodeEntry node, Searches searches);
  Task<Done> query_node(NodeEntry node, Searches searches);
  Task<> query_single(std::string node_name, std::shared_ptr<Search> search, VolumeId volume);
  Task<> query_name_index(Search& search);
  void record_status(const std::shared_ptr<Search>& search, const VolumeStatus& status);
  void discard_banned_reports(Search& search) const;
  bool can_hide_volume(const Search& search) const;
  Result<VolumeStatus> conclude_search(const Search& search) const;

  Transport& transport_;
  std::vector<NodeEntry> nodes_;
  std::size_t rack_count_ = 0;
  std::vector<NodeId> banned_nodes_;
  Searches sweeping_;  // Searches that have nodes left to ask.
  bool is_sweep_running_ = false;
  Instant next_sweep_time_;
  Duration sweep_pause_per_node_{};
  bool may_batch_ = true;  // FindNamesRequest needs the administrator role.
  std::size_t window_used_ = 0;
  Signal window_freed_;
  TaskScope scope_;
};

}  // namespace fhv
