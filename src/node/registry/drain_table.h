#pragma once

#include <map>
#include <set>

#include "protocol/peer_drain.h"
#include "rpc/transport.h"

namespace fhv {

struct NodeContext;

struct DrainRecord {
  std::vector<PeerDrain> drains;
  bool has_uncopied_entries = false;  // As in NodeStatus.
};

// The latest known drain of every node name. It forgets no end, so an outdated node cannot revive a drain. Nodes
// compare their tables by digest. A change is logged at once, and is durable after the next sync of the store.
class DrainTable {
 public:
  // `save_record` logs the result of make_record.
  DrainTable(NodeContext& node, std::function<void()> save_record)
      : node_(node), save_record_(std::move(save_record)) {}
  // Call it first, and once. `has_new_id` if this boot has drawn the node's id. The table must outlive `dispatcher`.
  void start(Dispatcher& dispatcher, const DrainRecord& record, bool has_new_id);

  // Returns nullptr if no version is known.
  const PeerDrain* find_drain(const std::string& node_name) const;
  bool is_drained(const std::string& node_name) const { return is_latest_open(find_drain(node_name), nullptr); }
  // The same by the latest version in this table, the status of `peer`, and `reported_drains` from a third node.
  bool is_drained(const NodeStatus& peer, const std::vector<PeerDrain>& reported_drains = {}) const;
  // True if the fleet must be able to lose the disk of this node.
  bool is_self_leaving() const;
  std::uint64_t get_digest() const { return digest_; }
  DrainRecord make_record() const { return {list_drains(), has_uncopied_entries()}; }

  // Each of `drains` replaces an earlier version.
  void merge_drains(const std::vector<PeerDrain>& drains);
  // The same for versions that a peer has stored, and that can thus predate this disk.
  void adopt_drains(std::vector<PeerDrain> drains);
  // Exchanges tables with `node_name` in the background, unless both have `peer_digest` or a comparison with such a
  // table is running.
  void start_comparison(std::string node_name, std::uint64_t peer_digest);
  // Call it after an operator has set NodeIntent::is_draining, and before the intent is saved.
  void record_own_drain(bool was_draining);

  // Grows with each change after which other nodes' copies of administrative entries may be gone.
  std::uint64_t get_departure_count() const { return departure_count_; }
  bool has_uncopied_entries() const { return copied_departure_count_ != departure_count_; }
  // Every entry has been copied since get_departure_count returned `departure_count`.
  void confirm_copies(std::uint64_t departure_count);

 private:
  std::vector<PeerDrain> list_drains() const;
  bool merge_drain(const PeerDrain& drain);
  Task<Result<SyncDrainsReply>> handle_sync(SyncDrainsRequest request);
  Task<> compare_with(std::string node_name, std::uint64_t peer_digest);

  NodeContext& node_;
  std::function<void()> save_record_;
  std::map<std::string, PeerDrain> drains_;
  std::uint64_t digest_ = 0;
  std::uint64_t departure_count_ = 0;
  std::uint64_t copied_departure_count_ = 0;
  Instant new_disk_end_time_ = Instant::min();
  std::set<std::uint64_t> compared_digests_;
  TaskScope scope_;
};

}  // namespace fhv
