#pragma once

// Operations on volumes by name. They need no orchestrator. `transport` must outlive each task.

#include <functional>
#include <set>

#include "fleet/creation_tag.h"
#include "fleet/view.h"
#include "protocol/admin_messages.h"

namespace fhv {

// An empty name selects the node by placement.
struct RequestedNodes {
  std::string owner_name;
  std::string mirror_name;
};

struct VolumeSpec {
  VolumeProperties properties;  // Creation sets created_unix_ms.
  std::string owner_name;       // Empty selects the node by placement. Otherwise the volume is kept whole.
  std::string mirror_name;
  // Shard i, the root included, takes element i modulo the size. If this is empty, all take the names above.
  std::vector<RequestedNodes> shard_nodes;
  std::uint64_t min_root_size = 0;    // The root of a disk holds at least this range, as after growth from that size.
  std::uint64_t min_shard_count = 1;  // Lets a disk have shards at a size at which it would otherwise be whole.
  CreationTag creation_tag = 0;
  bool displaces_bucket = true;  // Otherwise a tenant's bucket with the name fails the creation (R25).
};

Status validate_spec(const VolumeSpec& spec);

// Creates the volumes under unique names (R16), and yields one result per element of `specs`. Success means that the
// volume serves. Fails with `exists` if the name is in use, and with `unreachable` if unresponsive nodes may hide the
// name.
Task<std::vector<Status>> create_volumes(Transport& transport, std::vector<VolumeSpec> specs, std::string initiator);
Task<Status> create_volume(Transport& transport, VolumeSpec spec, std::string initiator);

// Creates and activates the shards of the last group in the map of `root`, which has not adopted them yet. `view` is
// the result of a query for the root's name, with rack shares. After a failure, the group's seed must not be reused.
Task<Status> create_shards(Transport& transport, const FleetView& view, const Configuration& root,
                           const std::vector<RequestedNodes>& shard_nodes, std::string initiator);

// Reads all records of the fleet. Fails with `unreachable` if unresponsive nodes may hide a volume.
Task<Result<FleetView>> scan_all_volumes(Transport& transport);
// Yields the configuration of every live root in such a scan, sorted by name, without history.
Task<Result<std::vector<Configuration>>> list_volumes(Transport& transport);

// One volume or shard, with the nodes that answered the query for it. The view has the other shards too.
struct LocatedVolume {
  FleetView view;
  VolumeId id;
  const VolumeView& get_volume() const { return view.volumes.at(id); }
  const Configuration& get_configuration() const { return get_volume().configuration; }
};

// Waits only for the nodes that the result depends on, and for `required_node` if that is not empty. The state may be
// `unknown`. Fails with `not_found` only if the unresponsive nodes cannot hide the volume, and otherwise with
// `unreachable`.
Task<Result<LocatedVolume>> find_volume(Transport& transport, std::string name, std::string required_node = {});

// Like find_volume, for a caller that needs no status of other nodes than the members. It seldom asks every node.
Task<Result<LocatedVolume>> find_volume_members(Transport& transport, std::string name);

// Like find_volume_members, for an operation that destroys data. Fails with `wrong_state` if several volumes have the
// name. With `id`, it selects that one instead, and fails with `not_found` if only others have the name.
Task<Result<LocatedVolume>> find_unique_volume(Transport& transport, std::string name, VolumeId id = {});

// Returns shard `index` of the root `located`, with a view of its own. Fails with `not_found` if the map has no such
// index, and with `unreachable` if no node reported the shard.
Result<LocatedVolume> select_shard(const LocatedVolume& located, std::uint64_t index);

// Combines find_volume and select_shard.
Task<Result<LocatedVolume>> find_shard(Transport& transport, std::string name, std::uint64_t index,
                                       std::string required_node = {});

// Like find_volume, and also asks each shard for the progress of its move and for its authority.
Task<Result<LocatedVolume>> inspect_volume(Transport& transport, std::string name);

// Yields the current configuration with its history, from any member that holds it.
Task<Result<Configuration>> fetch_history(Transport& transport, const VolumeView& volume);

enum class DeletionMode : std::uint8_t {
  plain,           // Fails with `busy` if the volume has a client, or a snapshot other than a backup's unused base.
  with_snapshots,  // Fails with `busy` if it has a client.
  forced,          // Fails with `busy` if it is a bucket that may have a retention in compliance mode.
  unconditional,
};

// The following operations are sent to the owner, and retried for up to 10 s while the generation changes.
// A volume whose copies are both retired can be deleted too, if every node other than its copies answers.
// So can the shards of a root of which no record is left, if every node answers.
// In both cases, a range shard that may have object lock needs `DeletionMode::unconditional`.
// The root is deleted first, and an orchestrator deletes the shards that this call does not reach.
// It selects the volume as find_unique_volume does.
Task<Status> delete_volume(Transport& transport, std::string name, std::string initiator, VolumeId expected_id = {},
                           DeletionMode mode = DeletionMode::plain);
// The part of that for a name that find_volume did not find. Yields `absence` if there is nothing to delete.
Task<Status> delete_unreported_volume(Transport& transport, std::string name, std::string initiator, DeletionMode mode,
                                      Error absence);
// True if both copies are retired.
bool is_lost(const LocatedVolume& located);

struct PropertyChange {
  std::optional<std::uint64_t> size_bytes;
  std::optional<std::uint64_t> iops_limit;
  std::optional<std::uint64_t> bandwidth_limit;
  std::optional<std::uint64_t> shard_size;  // Only before the first further shard. 0 keeps the volume whole.
  std::uint32_t min_shard_count = 1;        // The root included. A disk's count follows from its size.
  std::vector<RequestedNodes> shard_nodes;  // For the new shards, as in VolumeSpec.
  VolumeId expected_id;                     // As for delete_volume.
  ShardType shard_type = ShardType::data;   // Of the new shards.
  std::optional<std::string> tenant;        // Like the next, it needs FeatureLevel::release_0_5.
  std::optional<bool> is_suspended;
  std::optional<std::uint64_t> max_growth_bytes;  // Fails with `busy` if the size would grow by more.
};
// Creates the shards that the change needs, which the root then adopts together with it (R22).
Task<Result<VolumeStatus>> update_volume(Transport& transport, std::string name, PropertyChange change,
                                         std::string initiator);

// Applies `edit` to the current properties of one root or shard. It must keep the shard map.
Task<Result<VolumeStatus>> update_properties(Transport& transport, LocatedVolume located, std::string initiator,
                                             std::function<void(VolumeProperties&)> edit);

// Deletes the orphans with the root's `name`, and gives each other shard its share of the limits. Yields the first
// failure.
Task<Status> correct_shards(Transport& transport, std::string name, std::string initiator,
                            std::set<VolumeId> abandoned_ids = {});

// Gives the bucket `id` of `view` and its shards the displaced name, unless they have it (R25). Sets `has_renamed`
// once it has renamed the root.
Task<Status> displace_bucket(Transport& transport, const FleetView& view, VolumeId id, std::string initiator,
                             bool& has_renamed);

// Calls correct_shards for each of `names`, and logs the failures.
Task<> correct_volumes(Transport& transport, std::set<std::string> names, std::string initiator,
                       std::set<VolumeId> abandoned_ids);

// Lets a volume resume without the writes that both of its copies lost (R18), in each shard that has lost some. Fails
// with `wrong_state` if none is lost.
Task<Result<VolumeStatus>> accept_volume_loss(Transport& transport, std::string name, std::string initiator);

// Compares the two copies in full. The result's `difference` is empty if they are equal.
Task<Result<VerifyReply>> verify_volume(Transport& transport, Configuration configuration);

// Decides whether to resend a request that was refused without effect because the generation was changing.
class GenerationRetry {
 public:
  // If `error` is such a refusal and less than 10 s have passed, waits briefly, refreshes `located` and yields true.
  Task<bool> prepare_retry(Transport& transport, LocatedVolume& located, const Error& error);

 private:
  Instant deadline_ = get_time() + 10s;
  Duration backoff_ = 2ms;
};

// Locates the volume again, starting from its known members. Fails with `not_found` if it has been deleted.
Task<Status> refresh_volume(Transport& transport, LocatedVolume& located);

// Returns a refusal that carries the generation and the state of `volume`, as a node's does (R5).
std::unexpected<Error> make_refusal(ErrorCode code, const VolumeView& volume, std::string message);

// Returns the target that names the owner of `configuration`.
Target get_owner_target(const Configuration& configuration);

}  // namespace fhv
