#pragma once

// Relates the roots and the shards in a FleetView, where each shard is a volume of its own. Pure.

#include <memory>
#include <set>

#include "fleet/view.h"
#include "ownership/shards.h"
#include "protocol/admin_messages.h"

namespace fhv {

// One named volume, as operators see it. It points into the view that it was made from.
class ShardSet {
 public:
  // A shard that no node reported has the state `unknown` and no members.
  ShardSet(const FleetView& view, const VolumeView& root);
  // For the shards of a root that no node reported. Precondition: `shards` is not empty, and is sorted by index.
  ShardSet(const FleetView& view, const std::vector<const VolumeView*>& shards);

  const VolumeView& get_root() const { return *shards_.front(); }
  // In the order of their indexes, from the root on.
  const std::vector<const VolumeView*>& get_shards() const { return shards_; }
  VolumeState get_worst_state() const;
  // Returns the root with the worst state, the totals of bytes and of lost writes, all needed nodes, and the first move
  // and damage of any shard.
  VolumeView merge_shards() const;

 private:
  void add_unreported_shard(const FleetView& view, Configuration configuration);

  std::vector<const VolumeView*> shards_;
  std::vector<std::shared_ptr<const VolumeView>> unreported_shards_;
};

inline bool is_reported(const VolumeView& shard) { return !shard.configuration.owner.name.empty(); }

// Returns the live volumes, sorted by name. Shards that their root has not adopted belong to none.
std::vector<ShardSet> list_shard_sets(const FleetView& view);
// Also returns the claims that lack a member. One more lost disk would block their names, so operators must see them.
std::vector<ShardSet> list_shard_sets_and_degraded_claims(const FleetView& view);

// The adoption is pending while `view` lacks the root, since an unresponsive root proves nothing.
Adoption find_adoption(const FleetView& view, const Configuration& shard);

// Returns the roots of live shards, and the shards of live roots, that `view` lacks.
std::vector<VolumeId> list_missing_relatives(const FleetView& view);

// Returns the verb that a live shard needs from its owner, if any: the deletion of an orphan, or an update to its share
// of the root's limits. If its creator has abandoned it before `unix_ms`, or it is in `abandoned_ids`, the verb is for
// the root instead, and changes nothing but the generation, which makes the shard an orphan.
std::optional<VerbRequest> find_shard_correction(const FleetView& view, const VolumeView& shard, std::uint64_t unix_ms,
                                                 const std::set<VolumeId>& abandoned_ids);

// Returns the names of the volumes with a shard that needs a correction.
std::set<std::string> list_uncorrected_names(const FleetView& view, std::uint64_t unix_ms,
                                             const std::set<VolumeId>& abandoned_ids);

// Finds abandoned shards in a series of scans, whatever their creators' wall clocks showed.
class PendingShards {
 public:
  std::set<VolumeId> find_abandoned_ids(const FleetView& view, Instant now);

 private:
  std::map<VolumeId, Instant> first_seen_times_;
};

}  // namespace fhv
