#pragma once

#include <map>
#include <memory>

#include "protocol/status.h"
#include "rpc/transport.h"

namespace fhv {

// Finds volumes by asking the nodes of the inventory in turn. All searches share one cyclic sweep: a search joins at
// the current node and leaves after one cycle, so any number of concurrent searches costs one request per node.
class Locator {
 public:
  explicit Locator(Transport& transport) : transport_(transport) {}

  // Yields the status of the first owner that confirms its role, or else the highest generation that a node reports.
  // A nonzero `volume` restricts the search to that id, and the result may then be its deletion. Fails with
  // `not_found` only if the silent nodes cannot include all three members (F27), and with `unreachable` otherwise.
  Task<Result<VolumeStatus>> locate_volume(std::string name, VolumeId volume = {});

 private:
  struct Search;
  using Searches = std::vector<std::shared_ptr<Search>>;

  Task<> run_sweep();
  void reload_inventory();
  Task<> hold_window_slot(NodeEntry node, Searches searches);
  Task<Done> query_node(NodeEntry node, Searches searches);
  Task<> query_single(std::string node_name, std::shared_ptr<Search> search, VolumeId volume);
  void record_status(const std::shared_ptr<Search>& search, const VolumeStatus& status);
  bool can_hide_volume(const Search& search) const;
  Result<VolumeStatus> conclude_search(const Search& search) const;

  Transport& transport_;
  std::vector<NodeEntry> nodes_;
  std::size_t rack_count_ = 0;
  Searches sweeping_;  // Searches that have nodes left to ask.
  bool is_sweep_running_ = false;
  bool may_batch_ = true;  // FindNamesRequest needs the administrator role.
  std::size_t window_used_ = 0;
  Signal window_freed_;
  TaskScope scope_;
};

}  // namespace fhv
