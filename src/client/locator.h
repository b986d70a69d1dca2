#pragma once

#include <map>
#include <memory>

#include "client/hint_reader.h"
#include "client/shared_backoff.h"
#include "naming/hint_holders.h"
#include "protocol/status.h"
#include "rpc/transport.h"

namespace fhv {

// True if the reporter is the owner, and its mirror has confirmed the generation.
bool is_confirmed_owner(const VolumeStatus& status);

// Finds volumes through location hints and the name index, or else by asking the nodes of the inventory in turn. All
// such searches share one cyclic sweep: a search joins at the current node and leaves after one cycle, so any number of
// concurrent searches costs one request per node.
class Locator {
 public:
  explicit Locator(Transport& transport) : transport_(transport) {}

  // Yields the status of the first owner that confirms its role, or else the highest generation that a node reports.
  // A nonzero `volume` restricts the search to that id, and the result may then be its deletion. `root` is its root, if
  // it is a further shard. Fails with `not_found` only if the name index, or without one the count of the unresponsive
  // nodes, excludes the volume, and with `unreachable` otherwise.
  Task<Result<VolumeStatus>> locate_volume(std::string name, VolumeId volume = {}, VolumeId root = {});

  struct HintedSuccessor {
    std::optional<VolumeStatus> status;  // From a node that a later hint names.
    bool is_cache_current = false;       // There is a hint, and no later one.
    bool is_fleet_unreachable = false;   // The fleet has hint holders, and none of the volume's has answered.
  };
  Task<HintedSuccessor> look_up_successor(Configuration cached);
  // Searches for a volume whose members in `cached` do not lead to it. If that finds no later generation, the next turn
  // follows a pause that grows with the fleet, and with each further failure.
  Task<Result<VolumeStatus>> sweep_for_successor(Configuration cached);
  // Yields false at `deadline`. All callers resume together, so their searches share one sweep.
  Task<bool> wait_for_sweep_turn(Instant deadline) const { return successor_sweep_backoff_.wait_for_turn(deadline); }

  Duration get_sweep_delay() const { return compute_sweep_delay(nodes_.size()); }

  // Adopts the bans that `reporter` knows. Returns false if it is banned itself, so that its report is void (R21).
  bool admit_report(const Member& reporter, const std::vector<NodeId>& banned_nodes);
  bool is_banned(NodeId node) const { return std::ranges::count(banned_nodes_, node) > 0; }
  std::size_t get_ban_count() const { return banned_nodes_.size(); }

 private:
  struct Search;
  using Searches = std::vector<std::shared_ptr<Search>>;

  struct HintedSearch {
    std::optional<Result<VolumeStatus>> result;
    bool lacks_answers = false;  // Of the holders, the members or the registrars. Otherwise only a sweep can decide.
  };

  Task<HintedSearch> locate_by_hints(const std::string& name, VolumeId volume, VolumeId root);
  // Yields the latest hint of each matching volume, or nullopt if no holder has answered.
  Task<std::optional<std::map<VolumeId, LocationHint>>> fetch_hints(std::string name, VolumeId volume);
  Task<> query_hinted_members(std::shared_ptr<Search> search, std::map<VolumeId, LocationHint> hints);
  Task<Result<VolumeStatus>> locate_by_sweep(std::string name, VolumeId volume, VolumeId root);
  Task<> run_search(std::shared_ptr<Search> search);
  Task<> await_answers(Search& search);
  Task<> run_sweep();
  void reload_inventory();
  bool has_hint_holders();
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
  Instant next_reload_time_;
  HintHolders hint_holders_;
  HintReader hint_reader_{transport_};
  Instant holder_timeout_time_ = Instant::min();
  std::vector<NodeId> banned_nodes_;
  Searches sweeping_;  // Searches that have nodes left to ask.
  bool is_sweep_running_ = false;
  SharedBackoff opening_sweep_backoff_;
  SharedBackoff successor_sweep_backoff_;
  SharedBackoff successor_lookup_backoff_;
  bool may_batch_ = true;  // FindNamesRequest needs the administrator role.
  std::size_t window_used_ = 0;
  Signal window_freed_;
  TaskScope scope_;
};

}  // namespace fhv
