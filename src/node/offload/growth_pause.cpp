#include "node/offload/growth_pause.h"

#include "node/roles/owner_role.h"
#include "volume/file/data_shard.h"

namespace fhv {

bool is_paused_for_growth(Volume& volume) {
  OwnerRole* owner = volume.get_owner();
  if (owner == nullptr || owner->is_serving() || volume.get_state() != LocalState::moving) return false;
  if (owner->get_tree_offload().is_adding_shards()) return owner->get_moves().get_move() == nullptr;
  // The generation with the new shards has yet to start.
  const Configuration& configuration = volume.get_configuration();
  if (configuration.history.empty()) return false;
  const HistoryEntry& start = configuration.history.back();
  return file::has_data_shards(configuration.properties) && !owner->is_active() && !is_sealed(volume.get_record()) &&
         start.cause == Cause::update && start.initiator == configuration.owner.name;
}

}  // namespace fhv
